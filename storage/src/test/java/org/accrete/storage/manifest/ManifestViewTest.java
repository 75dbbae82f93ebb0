package org.accrete.storage.manifest;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.Replicas;
import org.accrete.core.table.Part;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ManifestViewTest {
  private static final NodeId SELF = new NodeId("node:1");
  private static final int PARTITIONS = 24;

  /** Repair asks about every partition of every table, and a cluster may have many thousands. */
  @ParameterizedTest
  @CsvSource({"1, 0", "24, 0", "240, 24"})
  void onlyALongListOfPartsIsKeptByPartition(int count, int keptSets) {
    List<Part> parts = IntStream.range(0, count).mapToObj(i -> new Part(1, i, 0, 1, 8, 0)).toList();
    ManifestView view = viewOf(parts);
    Set<Set<Part>> kept = Collections.newSetFromMap(new IdentityHashMap<>());
    Set<Set<Part>> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    for (int asked = 0; asked < 2 * PARTITIONS; asked++) {
      int partition = asked % PARTITIONS;
      Set<Part> found = view.committed(1, partition);
      assertEquals(
          parts.stream().filter(part -> part.partitionAmong(PARTITIONS) == partition).toList(),
          List.copyOf(found));
      if (!seen.add(found)) {
        kept.add(found);
      }
    }
    kept.remove(Set.<Part>of());
    assertEquals(keptSets, kept.size());
  }

  private static ManifestView viewOf(List<Part> parts) {
    ManifestView view = new ManifestView(SELF);
    view.update(
        new Manifest(
            1,
            Collections.nCopies(PARTITIONS, new Replicas(SELF, List.of())),
            Map.of(SELF, "host"),
            Map.of(SELF, "host"),
            Set.of(),
            1,
            Map.of(1L, parts),
            Set.of(),
            Set.of(),
            Set.of(),
            2));
    return view;
  }
}
