package org.accrete.workloads;

import static org.accrete.workloads.RealisticUniverse.CLUMP;
import static org.accrete.workloads.RealisticUniverse.haloId;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.accrete.workloads.direct.OutputDigest;

/**
 * The answer of {@code rules/lineage.dl} on a {@link RealisticUniverse}. It sweeps from the last
 * snapshot to the first, and counts a clump's shared particles in one step. It holds three
 * snapshots, and two bytes for each particle.
 */
final class ClumpLineage {
  private static final int NONE = -1;

  private final RealisticUniverse universe;
  private final int last;
  private final Snapshot today;

  /** By a particle's number in its clump, then by clump: when it was first in an ancestor. */
  private final short[][] arrivals;

  private final OutputDigest.Accumulator ancestors = new OutputDigest.Accumulator();

  private final class Snapshot {
    final int number;

    /** By clump: its halo, and which of its particles are there. */
    final int[] haloes = new int[universe.cells];

    final int[] members = new int[universe.cells];

    /** By halo, the galaxies whose ancestor it is, in order, or null. */
    final int[][] galaxies = new int[universe.cells][];

    Snapshot(int number) {
      this.number = number;
      Arrays.fill(haloes, NONE);
      if (number >= 0) {
        universe.forEachHalo(number, 0, universe.cells, this::add);
      }
    }

    private void add(int first, int end) {
      for (int cell = first; cell < end; cell++) {
        int clump = universe.partner(number, cell);
        haloes[clump] = first;
        members[clump] = universe.bound(number, clump);
      }
    }

    boolean isTraced(int clump) {
      return members[clump] != 0 && galaxies[haloes[clump]] != null;
    }
  }

  ClumpLineage(RealisticUniverse universe) {
    this.universe = universe;
    last = universe.snapshots - 1;
    today = new Snapshot(last);
    arrivals = new short[CLUMP][universe.cells];
  }

  Map<String, OutputDigest> outputs() {
    universe.forEachHalo(
        last,
        0,
        universe.cells,
        (halo, _) -> today.galaxies[halo] = universe.isGalaxy(halo) ? new int[] {halo} : null);
    Snapshot now = today;
    Snapshot before = new Snapshot(last - 1);
    while (now.number >= 0) {
      Snapshot beforeThat = new Snapshot(now.number - 2);
      noteAncestors(now);
      findParents(now, before, beforeThat);
      now = before;
      before = beforeThat;
    }
    OutputDigest.Accumulator origins = new OutputDigest.Accumulator();
    IntStream.rangeClosed(0, last).forEach(number -> addOrigins(new Snapshot(number), origins));
    return Map.of("ancestor", ancestors.answer(), "origin", origins.answer());
  }

  private void noteAncestors(Snapshot now) {
    for (int cell = 0; cell < universe.cells; cell++) {
      for (int i = 0; now.galaxies[cell] != null && i < now.galaxies[cell].length; i++) {
        ancestors.add(haloId(last, now.galaxies[cell][i]), haloId(now.number, cell));
      }
    }
    for (int clump = 0; clump < universe.cells; clump++) {
      if (now.isTraced(clump)
          && Arrays.binarySearch(now.galaxies[now.haloes[clump]], today.haloes[clump]) >= 0) {
        for (int left = now.members[clump]; left != 0; left &= left - 1) {
          arrivals[Integer.numberOfTrailingZeros(left)][clump] = (short) now.number;
        }
      }
    }
  }

  private void findParents(Snapshot now, Snapshot before, Snapshot beforeThat) {
    record Link(int later, int earlier) {}
    for (Snapshot earlier : new Snapshot[] {before, beforeThat}) {
      Map<Link, Integer> shared = new HashMap<>();
      for (int clump = 0; clump < universe.cells; clump++) {
        int counted = earlier.number == before.number ? 0 : before.members[clump];
        int common = now.members[clump] & earlier.members[clump] & ~counted;
        if (common != 0 && now.isTraced(clump)) {
          shared.merge(
              new Link(now.haloes[clump], earlier.haloes[clump]),
              Integer.bitCount(common),
              Integer::sum);
        }
      }
      shared.forEach((link, count) -> {
        if (count >= LineageSweep.FEWEST_SHARED) {
          int[] known = earlier.galaxies[link.earlier()];
          int[] added = now.galaxies[link.later()];
          earlier.galaxies[link.earlier()] =
              known == null ? added : LineageSweep.union(known, added);
        }
      });
    }
  }

  private void addOrigins(Snapshot then, OutputDigest.Accumulator origins) {
    for (int clump = 0; clump < universe.cells; clump++) {
      int both = today.isTraced(clump) ? today.members[clump] & then.members[clump] : 0;
      for (int left = both; left != 0; left &= left - 1) {
        int particle = Integer.numberOfTrailingZeros(left);
        if (arrivals[particle][clump] == then.number) {
          origins.add(
              haloId(last, today.haloes[clump]),
              universe.particleId(clump, particle),
              then.number,
              haloId(then.number, then.haloes[clump]));
        }
      }
    }
  }
}
