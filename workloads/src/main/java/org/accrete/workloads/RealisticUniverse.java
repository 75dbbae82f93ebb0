package org.accrete.workloads;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;

/**
 * Particle membership with the statistics of a GADGET-4 run. Rows come by snapshot, then by halo,
 * and within a halo in a new order each time. Five haloes hold most of them, and nine particles in
 * a hundred are unbound a snapshot later. Ids are as a simulation's: particles count from 1, and a
 * halo's id holds its snapshot.
 *
 * <p>Particles come in <i>clumps</i> of 32, so that one word says which of them are bound. A clump
 * lies in its own cell of the {@link HaloCatalogue}, except when it has changed places with a
 * neighbour for a while. Everything is a function of the seed, so any rows can be made by
 * themselves.
 */
final class RealisticUniverse {
  static final GeneratorOption SNAPSHOTS =
      new GeneratorOption(
          MergerHistory.SNAPSHOTS.name(), "100", MergerHistory.SNAPSHOTS.description());
  static final GeneratorOption ONLY =
      new GeneratorOption("only", "all", "the snapshots to make, such as 7 or 0-49");

  static final int CLUMP = Integer.SIZE;

  private static final long HALO_IDS_PER_SNAPSHOT = 1_000_000_000_000L;
  private static final long MOST_ROWS_PER_SNAPSHOT = 4_000_000_000L;
  private static final int FEWEST_CELLS = 32;

  /** Of the particles that have fallen in, a quarter are away for a spell and 1 in 32 just now. */
  private static final double BOUND_SHARE = 3.0 / 4 * 31 / 32;

  private static final int SNAPSHOTS_PER_SPELL = 4;

  /** The halo finder sees a halo once it should have so many particles, but misses a few. */
  private static final int SMALLEST_HALO = 14;

  private static final int LOST_ONE_IN = 100;
  private static final int MOST_CELLS_LOST = 32;

  /** The most bound particles of a halo keep their order. */
  private static final int SLOTS_PER_CORE_SLOT = 48;

  private static final int NEIGHBOURHOOD = 32;
  private static final int VISITORS_ONE_IN = 6;

  /** What haloes that are too small to be seen take from the number of rows. */
  private static final double SEEN_SHARE = 0.92;

  final int snapshots;
  final int cells;
  private final GeneratorSpec spec;
  private final long galaxyPercent;
  private final HaloCatalogue catalogue;
  private final Permutation ids;
  private final StatelessRandom infalls;
  private final StatelessRandom spells;
  private final StatelessRandom escapes;
  private final StatelessRandom visits;
  private final StatelessRandom losses;
  private final StatelessRandom ranks;
  private final StatelessRandom galaxies;

  RealisticUniverse(GeneratorSpec spec) {
    this.spec = spec;
    snapshots =
        (int)
            spec.number(
                SNAPSHOTS, Math.max(2, spec.rows() / MOST_ROWS_PER_SNAPSHOT), Short.MAX_VALUE);
    galaxyPercent = spec.number(MergerHistory.GALAXIES, 1, 100);
    double rowsPerCell = CLUMP * BOUND_SHARE * SEEN_SHARE * (snapshots + 1) / 2;
    cells = (int) Math.max(FEWEST_CELLS, spec.rows() / rowsPerCell);
    catalogue = new HaloCatalogue(spec, cells, snapshots);
    ids = new Permutation((long) cells * CLUMP, spec.random("particles"));
    infalls = spec.random("infalls");
    spells = spec.random("spells");
    escapes = spec.random("escapes");
    visits = spec.random("visits");
    losses = spec.random("losses");
    ranks = spec.random("ranks");
    galaxies = spec.random("galaxies");
  }

  /** The galaxies come with the last snapshot, so the parts of a universe add up to the whole. */
  List<RowSource> sources() {
    GeneratorSpec.Range only = spec.range(ONLY, snapshots - 1);
    List<RowSource> sources = new ArrayList<>(List.of(members(only.first(), only.last())));
    if (only.last() == snapshots - 1) {
      sources.add(
          new GeneratedRelation(
              RelationSchema.ofNumbers("galaxy", "halo"), cells, 1, this::galaxies));
    }
    return sources;
  }

  /** Hands over the haloes that the halo finder sees, if they overlap these cells. */
  void forEachHalo(int snapshot, int fromCell, int toCell, HaloCatalogue.RangeConsumer haloes) {
    double particlesPerCell = CLUMP * BOUND_SHARE * (snapshot + 1) / snapshots;
    catalogue.forEach(
        snapshot,
        fromCell,
        toCell,
        (first, end) -> {
          // Without the largest halo, an early snapshot of a tiny universe could be empty.
          boolean lost =
              first > 0
                  && end - first <= MOST_CELLS_LOST
                  && snapshot < snapshots - 1
                  && losses.below(place(snapshot, first), LOST_ONE_IN) == 0;
          if (!lost && (end - first) * particlesPerCell >= SMALLEST_HALO) {
            haloes.accept(first, end);
          }
        });
  }

  /** For a halo of the last snapshot. The giants are not left to chance, so that seeds compare. */
  boolean isGalaxy(int halo) {
    int giant = catalogue.giantAt(halo);
    return (giant < 0 ? galaxies.below(halo, 100) : giant * galaxyPercent % 100) < galaxyPercent;
  }

  /** The clump in a cell, and equally the cell of a clump, since clumps only change places. */
  int partner(int snapshot, int cell) {
    int neighbourhood = cell / NEIGHBOURHOOD;
    int spell = (snapshot + neighbourhood % SNAPSHOTS_PER_SPELL) / SNAPSHOTS_PER_SPELL;
    int other = cell ^ (int) visits.below(~place(spell, neighbourhood), NEIGHBOURHOOD);
    boolean visiting = visits.below(place(spell, Math.min(cell, other)), VISITORS_ONE_IN) == 0;
    return visiting && other < cells ? other : cell;
  }

  /** A bit for each particle of a clump that is bound. They fall in one by one, from the lowest. */
  int bound(int snapshot, int clump) {
    long fallen = (CLUMP * (snapshot + 1L) + infalls.below(clump, snapshots)) / snapshots;
    int spell = (snapshot + clump % SNAPSHOTS_PER_SPELL) / SNAPSHOTS_PER_SPELL;
    long away = spells.bits(place(spell, clump));
    long draw = 3 * place(snapshot, clump);
    long escaped = escapes.bits(draw) & escapes.bits(draw + 1);
    escaped &= (escaped >>> CLUMP) & escapes.bits(draw + 2);
    return (int) (((1L << fallen) - 1) & ~(away & (away >>> CLUMP)) & ~escaped);
  }

  long particleId(int clump, int particle) {
    return 1 + ids.at((long) clump * CLUMP + particle);
  }

  /** A halo is known by its first cell. */
  static long haloId(int snapshot, int halo) {
    return snapshot * HALO_IDS_PER_SNAPSHOT + halo;
  }

  private long place(int snapshot, int cell) {
    return (long) snapshot * cells + cell;
  }

  /** The most particles of a clump that can have fallen in. */
  private int slotsPerCell(int snapshot) {
    return Math.ceilDiv(CLUMP * (snapshot + 1), snapshots);
  }

  /** Positions run through the snapshots, and in each through the slots of all cells. */
  private RowSource members(int firstSnapshot, int lastSnapshot) {
    long[] starts = new long[lastSnapshot - firstSnapshot + 2];
    for (int i = 1; i < starts.length; i++) {
      starts[i] = starts[i - 1] + (long) cells * slotsPerCell(firstSnapshot + i - 1);
    }
    return new GeneratedRelation(
        RelationSchema.ofNumbers("member", "particle", "snapshot", "halo"),
        starts[starts.length - 1],
        1,
        (from, to, rows) -> {
          int found = Arrays.binarySearch(starts, from);
          for (int i = found < 0 ? -found - 2 : found; starts[i] < to; i++) {
            long end = Math.min(to, starts[i + 1]) - starts[i];
            members(firstSnapshot + i, Math.max(0, from - starts[i]), end, rows);
          }
        });
  }

  private void members(
      int snapshot, long fromSlot, long toSlot, GeneratedRelation.RowAppender rows) {
    long slots = slotsPerCell(snapshot);
    forEachHalo(
        snapshot,
        (int) (fromSlot / slots),
        (int) Math.ceilDiv(toSlot, slots),
        (first, end) -> {
          long core = (end - first) * slots / SLOTS_PER_CORE_SLOT;
          Permutation byBinding =
              new Permutation(
                  (end - first) * slots - core,
                  new StatelessRandom(ranks.bits(place(snapshot, first))));
          long stop = Math.min(toSlot, end * slots);
          for (long slot = Math.max(fromSlot, first * slots); slot < stop; slot++) {
            long rank = slot - first * slots;
            long chosen = rank < core ? rank : core + byBinding.at(rank - core);
            int clump = partner(snapshot, first + (int) (chosen / slots));
            int particle = (int) (chosen % slots);
            if ((bound(snapshot, clump) >>> particle & 1) != 0) {
              rows.add(particleId(clump, particle), snapshot, haloId(snapshot, first));
            }
          }
        });
  }

  private void galaxies(long fromCell, long toCell, GeneratedRelation.RowAppender rows) {
    forEachHalo(
        snapshots - 1,
        (int) fromCell,
        (int) toCell,
        (first, _) -> {
          if (first >= fromCell && isGalaxy(first)) {
            rows.add(haloId(snapshots - 1, first));
          }
        });
  }
}
