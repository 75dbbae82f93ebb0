package org.accrete.verification.library;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The real Millennium trees, and their answers without any search. The makers numbered the haloes
 * depth first: a halo's progenitors follow it without a gap, the main one first.
 */
final class Millennium {
  private record Halo(
      long tree, long id, long descendant, long host, long snapshot, double scale, double mass) {}

  private final TreeMap<Long, Halo> haloes = new TreeMap<>();

  Millennium() throws IOException {
    List<String[]> lines = RealData.lines("merger-trees/millenniumTestTrees.csv", ",");
    for (String[] fields : lines.subList(1, lines.size())) {
      long[] ids = Arrays.stream(fields, 0, 5).mapToLong(Long::parseLong).toArray();
      double scale = 1 / (1 + Double.parseDouble(fields[5]));
      haloes.put(
          ids[1],
          new Halo(ids[0], ids[1], ids[2], ids[3], ids[4], scale, Double.parseDouble(fields[7])));
    }
    assertEquals(12_920, haloes.size());
  }

  /** The galaxies are the haloes with no descendant, so their trees cover the whole file. */
  RelationRows given() {
    RelationRows rows = new RelationRows();
    for (Halo halo : haloes.values()) {
      rows.add("halo", halo.id, halo.descendant, halo.snapshot, halo.mass, halo.host);
      rows.add("scale", halo.snapshot, halo.scale);
      if (halo.descendant == -1) {
        rows.add("galaxy", halo.id);
      }
    }
    return rows;
  }

  RelationRows expected() {
    RelationRows rows = new RelationRows();
    long root = -1;
    for (Halo halo : haloes.values()) {
      root = halo.descendant == -1 ? halo.id : root;
      rows.add("forest", halo.id, halo.tree);
      rows.add("progenitor", root, halo.id);
      mainBranch(halo).stream()
          .skip(1)
          .limit(1)
          .forEach(main -> rows.add("main_progenitor", halo.id, main.id));
      if (halo.id == root) {
        addFormation(halo, rows);
        addInfall(halo, rows);
      }
    }
    return rows;
  }

  /** A halo's range of ids ends at the first whose descendant lies before the range. */
  RelationRows closure() {
    RelationRows rows = new RelationRows();
    for (long id : haloes.keySet()) {
      haloes.tailMap(id).values().stream()
          .takeWhile(halo -> halo.id == id || halo.descendant >= id)
          .forEach(halo -> rows.add("progenitor", id, halo.id));
    }
    return rows;
  }

  private void addFormation(Halo galaxy, RelationRows rows) {
    Halo after = galaxy;
    for (Halo before : mainBranch(galaxy)) {
      if (before.mass <= galaxy.mass / 2) {
        double part = (galaxy.mass / 2 - before.mass) / (after.mass - before.mass);
        rows.add("formation", galaxy.id, before.scale + part * (after.scale - before.scale));
        return;
      }
      after = before;
    }
  }

  private void addInfall(Halo galaxy, RelationRows rows) {
    List<Halo> hosts = mainBranch(Objects.requireNonNull(haloes.get(galaxy.host)));
    mainBranch(galaxy).stream()
        .filter(own ->
            hosts.stream().anyMatch(host -> host.snapshot == own.snapshot && host.host != own.host))
        .findFirst()
        .ifPresent(apart -> rows.add("infall", galaxy.id, apart.snapshot));
  }

  private List<Halo> mainBranch(Halo root) {
    return haloes.tailMap(root.id).values().stream()
        .takeWhile(halo -> halo.id == root.id || halo.descendant == halo.id - 1)
        .toList();
  }
}
