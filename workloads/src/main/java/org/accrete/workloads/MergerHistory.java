package org.accrete.workloads;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;

/**
 * Which haloes there are in each snapshot of a toy universe.
 *
 * <p>Matter is a line of equal <i>cells</i>, and a halo is a run of them, known by its first. Each
 * cell starts as a halo of its own, and at some snapshot its halo merges into the one on its left,
 * or never does. That one number a cell is the whole history, and is cheap enough (thousands of
 * times smaller than the data) for every machine to work out for itself. A very long line repeats
 * one <i>period</i> of those numbers, with different ids.
 */
final class MergerHistory {
  static final GeneratorOption SNAPSHOTS =
      new GeneratorOption("snapshots", "900", "how many snapshots there are");
  static final GeneratorOption GALAXIES =
      new GeneratorOption(
          "galaxies", "25", "the percentage of the last snapshot's haloes to start from");

  /** Haloes of more than m cells number about m to the minus this, as in simulations. */
  private static final double MASS_SLOPE = 0.9;

  private static final int LARGEST_HALO_SHARE = 20;
  private static final int FEWEST_CELLS = 4;
  private static final int LONGEST_PERIOD = 1 << 23;
  private static final int LOST_ONE_IN = 25;

  /** Adds the rows of some cells in one snapshot. */
  interface CellRangeGenerator {
    void make(int snapshot, int fromCell, int toCell, GeneratedRelation.RowAppender rows);
  }

  final int snapshots;
  final int cells;
  private final int[] mergesAt;
  private final long galaxyPercent;
  private final StatelessRandom sizes;
  private final StatelessRandom times;
  private final StatelessRandom losses;
  private final StatelessRandom ids;

  /** A history large enough for the spec, if a cell makes so many rows in each snapshot. */
  MergerHistory(GeneratorSpec spec, double rowsPerCell) {
    snapshots = (int) spec.number(SNAPSHOTS, Math.max(2, spec.rows() / 100_000_000), 100_000);
    galaxyPercent = spec.number(GALAXIES, 1, 100);
    int wanted = (int) Math.max(FEWEST_CELLS, spec.rows() / rowsPerCell / snapshots);
    int period = wanted / Math.ceilDiv(wanted, LONGEST_PERIOD);
    cells = wanted / period * period;
    sizes = spec.random("sizes");
    times = spec.random("times");
    losses = spec.random("losses");
    ids = spec.random("haloes");
    mergesAt = new int[period];
    int largest = Math.max(FEWEST_CELLS, period / LARGEST_HALO_SHARE);
    for (int first = 0; first < period; ) {
      double size = StrictMath.pow(sizes.fraction(-1L - first), -1 / MASS_SLOPE);
      int end = Math.min(period, first + (int) Math.min(size, largest));
      mergesAt[first] = snapshots;
      assemble(first, end, snapshots - 1);
      first = end;
    }
  }

  /** The most that a history for the spec keeps, if a cell makes at least so many rows. */
  static long heapBytes(GeneratorSpec spec, double rowsPerCell) {
    double cells = spec.rows() / rowsPerCell / spec.number(SNAPSHOTS, 2, 100_000);
    return Integer.BYTES * (long) Math.clamp(cells, FEWEST_CELLS, LONGEST_PERIOD);
  }

  /** The first snapshot in which this cell no longer begins a halo; {@link #snapshots} if none. */
  int mergesAt(int cell) {
    return mergesAt[cell % period()];
  }

  /** After this many cells the mergers repeat. */
  int period() {
    return mergesAt.length;
  }

  /** For each cell of a range, the first cell of its halo. */
  int[] haloes(int snapshot, int fromCell, int toCell) {
    int first = fromCell;
    while (mergesAt(first) <= snapshot) {
      first--;
    }
    int[] firsts = new int[toCell - fromCell];
    for (int cell = fromCell, inPeriod = fromCell % period(); cell < toCell; cell++) {
      first = mergesAt[inPeriod] > snapshot ? cell : first;
      firsts[cell - fromCell] = first;
      inPeriod = inPeriod + 1 == period() ? 0 : inPeriod + 1;
    }
    return firsts;
  }

  long id(int snapshot, int halo) {
    return ids.bits(position(snapshot, halo));
  }

  /**
   * Whether the halo finder misses a halo. It never does twice running, or in the last snapshot.
   */
  boolean lost(int snapshot, int halo) {
    return snapshot % 2 == 1
        && snapshot < snapshots - 1
        && losses.below(position(snapshot, halo), LOST_ONE_IN) == 0;
  }

  /** Whether the halo finder misses every halo, as it may in a universe of very few. */
  boolean losesAll(int snapshot) {
    return IntStream.range(0, cells)
        .filter(cell -> mergesAt(cell) > snapshot)
        .allMatch(halo -> lost(snapshot, halo));
  }

  long position(int snapshot, int cell) {
    return (long) snapshot * cells + cell;
  }

  /** The ids of the {@link #galaxyCells} of every period. */
  RowSource galaxies(RelationSchema schema) {
    int[] chosen = galaxyCells();
    return GeneratedRelation.rowByRow(
        schema,
        (long) chosen.length * (cells / period()),
        (index, rows) -> {
          int start = (int) (index / chosen.length) * period();
          rows.add(id(snapshots - 1, start + chosen[(int) (index % chosen.length)]));
        });
  }

  /**
   * Every so-manyth halo of the last snapshot by size, so that each seed gives a like sample. Only
   * those of the first period, which is all of any universe of particles.
   */
  int[] galaxyCells() {
    int[] firsts =
        IntStream.range(0, period()).filter(cell -> mergesAt[cell] == snapshots).toArray();
    long[] bySize = new long[firsts.length];
    for (int i = 0; i < firsts.length; i++) {
      long end = i + 1 < firsts.length ? firsts[i + 1] : period();
      long size = end - firsts[i];
      bySize[i] = -size << Integer.SIZE | firsts[i];
    }
    Arrays.sort(bySize);
    int[] chosen = new int[(int) Math.ceilDiv(firsts.length * galaxyPercent, 100)];
    Arrays.setAll(chosen, index -> (int) bySize[(int) (index * 100L / galaxyPercent)]);
    return chosen;
  }

  /** A relation that runs through the snapshots in order, as a simulation's files do. */
  RowSource bySnapshot(RelationSchema schema, int mostRowsPerCell, CellRangeGenerator cellRange) {
    return new GeneratedRelation(
        schema,
        position(snapshots, 0),
        mostRowsPerCell,
        (from, to, rows) -> {
          for (int snapshot = (int) (from / cells); position(snapshot, 0) < to; snapshot++) {
            long start = position(snapshot, 0);
            cellRange.make(
                snapshot, (int) Math.max(0, from - start), (int) Math.min(cells, to - start), rows);
          }
        });
  }

  /**
   * Takes a halo apart, backwards in time. Most mergers are minor, and the smaller the piece, the
   * shorter the wait since the merger before it.
   */
  private void assemble(int first, int end, double time) {
    while (end - first > 1) {
      int size = end - first;
      long draw = (long) first * period() + end;
      int piece = (int) StrictMath.pow((size + 1) / 2.0, sizes.fraction(draw));
      time *= StrictMath.pow(times.fraction(draw), (double) piece / size);
      int boundary = end - piece;
      mergesAt[boundary] = (int) Math.ceil(time);
      assemble(boundary, end, time);
      end = boundary;
    }
  }
}
