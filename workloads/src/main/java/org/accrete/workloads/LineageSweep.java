package org.accrete.workloads;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.accrete.workloads.direct.OutputDigest;

/**
 * The answer of {@code rules/lineage.dl} on a generated universe, in one pass from the last
 * snapshot to the first. It holds three snapshots at a time, so it can check a universe of any
 * size.
 */
final class LineageSweep {
  static final int FEWEST_SHARED = 10;
  private static final int NONE = ParticleMembership.NO_HALO;

  private final ParticleMembership universe;
  private final MergerHistory history;
  private final OutputDigest.Accumulator ancestors = new OutputDigest.Accumulator();

  /** For the snapshot in hand and the two before it: each particle's halo. */
  private final int[][] haloOf = new int[3][];

  /** For the same snapshots: by halo, the galaxies whose ancestor it is, in order, or null. */
  private final int[][][] galaxiesOf = new int[3][][];

  LineageSweep(ParticleMembership universe, MergerHistory history) {
    this.universe = universe;
    this.history = history;
  }

  Map<String, OutputDigest> outputs() {
    int last = history.snapshots - 1;
    IntStream.of(last, last - 1, last - 2).forEach(this::admit);
    for (int galaxy : history.galaxyCells()) {
      galaxiesOf[0][galaxy] = new int[] {galaxy};
    }
    int[] finalHalo = haloOf[0];
    int[] members =
        IntStream.range(0, finalHalo.length)
            .filter(particle -> finalHalo[particle] != NONE)
            .filter(particle -> galaxiesOf[0][finalHalo[particle]] != null)
            .toArray();
    int[] arrival = new int[members.length];
    int[] origin = new int[members.length];
    for (int snapshot = last; snapshot >= 0; admit(snapshot-- - 3)) {
      countAncestors(snapshot);
      for (int i = 0; i < members.length; i++) {
        int halo = haloOf[0][members[i]];
        if (isTraced(halo)
            && Arrays.binarySearch(galaxiesOf[0][halo], finalHalo[members[i]]) >= 0) {
          arrival[i] = snapshot;
          origin[i] = halo;
        }
      }
      findProgenitors();
    }
    OutputDigest.Accumulator origins = new OutputDigest.Accumulator();
    for (int i = 0; i < members.length; i++) {
      origins.add(
          history.id(last, finalHalo[members[i]]),
          universe.id(members[i]),
          arrival[i],
          history.id(arrival[i], origin[i]));
    }
    return Map.of("ancestor", ancestors.answer(), "origin", origins.answer());
  }

  /** Drops the latest of the three snapshots for an earlier one. */
  private void admit(int snapshot) {
    System.arraycopy(haloOf, 1, haloOf, 0, 2);
    System.arraycopy(galaxiesOf, 1, galaxiesOf, 0, 2);
    haloOf[2] = universe.haloesOfParticles(snapshot);
    galaxiesOf[2] = new int[history.cells][];
  }

  private void countAncestors(int snapshot) {
    for (int halo = 0; halo < history.cells; halo++) {
      for (int i = 0; isTraced(halo) && i < galaxiesOf[0][halo].length; i++) {
        ancestors.add(
            history.id(history.snapshots - 1, galaxiesOf[0][halo][i]), history.id(snapshot, halo));
      }
    }
  }

  private void findProgenitors() {
    record Link(int halo, int back, int earlier) {}
    Map<Link, int[]> shared = new HashMap<>();
    Link link = new Link(NONE, 0, NONE);
    int[] count = {0};
    for (int particle = 0; particle < haloOf[0].length; particle++) {
      int halo = haloOf[0][particle];
      int back = haloOf[1][particle] == NONE ? 2 : 1;
      int earlier = haloOf[back][particle];
      if (earlier == NONE || !isTraced(halo)) {
        continue;
      }
      if (halo != link.halo() || back != link.back() || earlier != link.earlier()) {
        link = new Link(halo, back, earlier);
        count = shared.computeIfAbsent(link, _ -> new int[1]);
      }
      if (++count[0] == FEWEST_SHARED) {
        int[] known = galaxiesOf[back][earlier];
        int[] added = galaxiesOf[0][halo];
        galaxiesOf[back][earlier] = known == null ? added : union(known, added);
      }
    }
  }

  private boolean isTraced(int halo) {
    return halo != NONE && galaxiesOf[0][halo] != null;
  }

  static int[] union(int[] left, int[] right) {
    return IntStream.concat(IntStream.of(left), IntStream.of(right)).sorted().distinct().toArray();
  }
}
