package org.accrete.workloads;

import java.util.List;
import org.accrete.core.rows.Heading;
import org.accrete.core.rows.RowSource;

/**
 * Raw particle membership for a {@link MergerHistory}. A third of the particles fall in late, and
 * at any time a few are visiting another halo, so that descent cannot be read off single particles.
 */
final class ParticleMembership {
  private static final int PARTICLES_PER_CELL = 24;
  private static final int FOUNDERS_PER_CELL = 16;
  private static final int VISITORS_ONE_IN = 50;
  private static final int SNAPSHOTS_PER_VISIT = 8;

  private final MergerHistory history;
  private final StatelessRandom infalls;
  private final StatelessRandom visits;
  private final StatelessRandom ids;

  ParticleMembership(GeneratorSpec spec) {
    history = new MergerHistory(spec, 0.98 * (PARTICLES_PER_CELL + FOUNDERS_PER_CELL) / 2);
    infalls = spec.random("infalls");
    visits = spec.random("visits");
    ids = spec.random("particles");
  }

  List<RowSource> sources() {
    return List.of(
        history.bySnapshot(
            Heading.ofNumbers("member", "particle", "snapshot", "halo"),
            PARTICLES_PER_CELL,
            this::members),
        history.galaxies(Heading.ofNumbers("galaxy", "halo")));
  }

  private void members(int snapshot, int fromCell, int toCell, GeneratedRelation.RowAppender rows) {
    int[] haloes = history.haloes(snapshot);
    for (int cell = fromCell; cell < toCell; cell++) {
      for (int rank = 0; rank < PARTICLES_PER_CELL; rank++) {
        long particle = (long) cell * PARTICLES_PER_CELL + rank;
        if (rank < FOUNDERS_PER_CELL || infalls.below(particle, history.snapshots) <= snapshot) {
          int halo = haloes[cellOf(particle, cell, snapshot)];
          if (!history.lost(snapshot, halo)) {
            rows.add(ids.bits(particle), snapshot, history.id(snapshot, halo));
          }
        }
      }
    }
  }

  /** The particle's own cell, or one up to 256 away, near ones more often. */
  private int cellOf(long particle, int home, int snapshot) {
    long spell = (snapshot + particle % SNAPSHOTS_PER_VISIT) / SNAPSHOTS_PER_VISIT;
    long draw = visits.bits(particle * history.snapshots + spell);
    if ((draw >>> Integer.SIZE) % VISITORS_ONE_IN != 0) {
      return home;
    }
    int distance = 1 + ((int) (draw & 0xFF) >> (int) (draw >> 8 & 7));
    return Math.floorMod((draw >> 11 & 1) == 0 ? home + distance : home - distance, history.cells);
  }
}
