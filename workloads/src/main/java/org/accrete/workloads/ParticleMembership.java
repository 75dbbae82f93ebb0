package org.accrete.workloads;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.workloads.direct.OutputDigest;

/**
 * Raw particle membership for a {@link MergerHistory}. A third of the particles fall in late, and
 * at any time a few are visiting another halo, so that descent cannot be read off single particles.
 */
final class ParticleMembership {
  static final int NO_HALO = -1;

  private static final int PARTICLES_PER_CELL = 24;
  private static final int FOUNDERS_PER_CELL = 16;
  private static final int VISITORS_ONE_IN = 50;
  private static final int SNAPSHOTS_PER_VISIT = 8;
  private static final int FARTHEST_VISIT = 256;

  static final double ROWS_PER_CELL = 0.98 * (PARTICLES_PER_CELL + FOUNDERS_PER_CELL) / 2;

  private final MergerHistory history;
  private final StatelessRandom infalls;
  private final StatelessRandom visits;
  private final StatelessRandom ids;

  /** Snapshots that would be empty lose no halo, since `lineage` would take them for missing. */
  private final BitSet spared = new BitSet();

  ParticleMembership(GeneratorSpec spec) {
    history = new MergerHistory(spec, ROWS_PER_CELL);
    infalls = spec.random("infalls");
    visits = spec.random("visits");
    ids = spec.random("particles");
    IntStream.range(0, history.snapshots).filter(history::losesAll).forEach(spared::set);
  }

  List<RowSource> sources() {
    return List.of(
        history.bySnapshot(
            RelationSchema.ofNumbers("member", "particle", "snapshot", "halo"),
            PARTICLES_PER_CELL,
            this::members),
        history.galaxies(RelationSchema.ofNumbers("galaxy", "halo")));
  }

  Map<String, OutputDigest> lineage() {
    return new LineageSweep(this, history).outputs();
  }

  long id(long particle) {
    return ids.bits(particle);
  }

  /** For each particle, the first cell of its halo, or {@link #NO_HALO}. */
  int[] haloesOfParticles(int snapshot) {
    int[] found = new int[history.cells * PARTICLES_PER_CELL];
    int[] haloes = foundHaloes(snapshot, 0, history.cells);
    Arrays.parallelSetAll(
        found, particle -> snapshot < 0 ? NO_HALO : haloOf(particle, snapshot, haloes, 0));
    return found;
  }

  private void members(int snapshot, int fromCell, int toCell, GeneratedRelation.RowAppender rows) {
    boolean wraps = fromCell < FARTHEST_VISIT || toCell > history.cells - FARTHEST_VISIT;
    int firstCell = wraps ? 0 : fromCell - FARTHEST_VISIT;
    int[] haloes =
        foundHaloes(snapshot, firstCell, wraps ? history.cells : toCell + FARTHEST_VISIT);
    long end = (long) toCell * PARTICLES_PER_CELL;
    for (long particle = (long) fromCell * PARTICLES_PER_CELL; particle < end; particle++) {
      int halo = haloOf(particle, snapshot, haloes, firstCell);
      if (halo != NO_HALO) {
        rows.add(id(particle), snapshot, history.id(snapshot, halo));
      }
    }
  }

  /** For each cell of a range, its halo, or {@link #NO_HALO} if the halo finder has missed that. */
  private int[] foundHaloes(int snapshot, int fromCell, int toCell) {
    int[] haloes = history.haloes(snapshot, fromCell, toCell);
    Arrays.setAll(
        haloes,
        i -> history.lost(snapshot, haloes[i]) && !spared.get(snapshot) ? NO_HALO : haloes[i]);
    return haloes;
  }

  private int haloOf(long particle, int snapshot, int[] haloes, int firstCell) {
    if (particle % PARTICLES_PER_CELL >= FOUNDERS_PER_CELL
        && infalls.below(particle, history.snapshots) > snapshot) {
      return NO_HALO;
    }
    return haloes[cellOf(particle, (int) (particle / PARTICLES_PER_CELL), snapshot) - firstCell];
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
