package org.accrete.workloads.direct;

import java.util.Arrays;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.RowSource;

/**
 * Who was where, both ways round. Relies on what a halo finder guarantees, and rules cannot assume:
 * snapshots count from 0, a halo is in one snapshot, and a particle is in one halo at a time.
 */
final class HaloMembership {
  static final int NO_HALO = -1;

  /** By snapshot, then particle. */
  final int[][] haloOf;

  /** By halo. */
  final int[] snapshotOf;

  /** By snapshot, its particles in order of halo. Halo h has {@code starts[h]..ends[h]} of them. */
  final int[][] members;

  final int[] starts;
  final int[] ends;

  /** Numbers the relation's particles and haloes as it goes. */
  HaloMembership(RowSource member, DenseIds particles, DenseIds haloes) {
    LongAccumulator last = new LongAccumulator(Math::max, 0);
    InputRelations.scan(
        member,
        block -> {
          particles.number(block, 0);
          haloes.number(block, 2);
          last.accumulate(Arrays.stream(block.columns()[1], 0, block.rows()).max().orElse(0));
        });
    haloOf = new int[Math.toIntExact(last.get() + 1)][particles.size()];
    Arrays.stream(haloOf).parallel().forEach(snapshot -> Arrays.fill(snapshot, NO_HALO));
    snapshotOf = new int[haloes.size()];
    InputRelations.scan(
        member, block -> place(block, particles.number(block, 0), haloes.number(block, 2)));
    starts = new int[haloes.size()];
    ends = new int[haloes.size()];
    members =
        IntStream.range(0, haloOf.length).parallel().mapToObj(this::group).toArray(int[][]::new);
  }

  private void place(RowBlock block, int[] particles, int[] haloes) {
    for (int row = 0; row < particles.length; row++) {
      int snapshot = (int) block.columns()[1][row];
      haloOf[snapshot][particles[row]] = haloes[row];
      snapshotOf[haloes[row]] = snapshot;
    }
  }

  /** A counting sort of one snapshot's particles. */
  private int[] group(int snapshot) {
    int[] haloes = haloOf[snapshot];
    IntList present = new IntList();
    for (int halo : haloes) {
      if (halo != NO_HALO && ends[halo]++ == 0) {
        present.add(halo);
      }
    }
    int total = 0;
    for (int i = 0; i < present.size(); i++) {
      int halo = present.get(i);
      starts[halo] = total;
      total += ends[halo];
      ends[halo] = starts[halo];
    }
    int[] grouped = new int[total];
    for (int particle = 0; particle < haloes.length; particle++) {
      if (haloes[particle] != NO_HALO) {
        grouped[ends[haloes[particle]]++] = particle;
      }
    }
    return grouped;
  }
}
