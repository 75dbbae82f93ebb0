package org.accrete.runtime.state;

import java.util.Arrays;
import java.util.Optional;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.memory.RowList;
import org.accrete.core.plan.Reduction;
import org.accrete.runtime.expression.ExactSum;
import org.jspecify.annotations.Nullable;

/**
 * The counts or exact sums of one {@link Slice}'s distinct rows, by group. They are read as the
 * rows of {@link Reduction.Phase#PARTIAL}. Without a reduction, it gives just the distinct rows.
 */
public final class PartialAggregates implements AutoCloseable {
  private final boolean reduces;
  private final int groupColumns;
  private final RecentRows recent;
  private final int[] fresh;
  private final long[][] distinct;
  private final GroupTotals counts;
  private final @Nullable Limbs limbs;

  private final long[] ones;

  /** How many rows have been read, first of the counts and then of the limbs. */
  private int rowsRead;

  /** The totals of each group's {@link ExactSum}, by group and limb. */
  private final class Limbs implements ExactSum.LimbSink {
    final ExactSum splitter;
    final GroupTotals totals;
    final long[][] additions = new long[groupColumns + 2][fresh.length];
    long[][] source = {};
    final long[] amounts;
    final boolean[] isTouched;
    final int[] touched;
    int touchedCount;
    int sourceRow;
    int size;

    Limbs(Reduction sum, ScratchBuffers scratch) {
      splitter = new ExactSum(sum.type(), sum.function());
      amounts = new long[splitter.limbs()];
      isTouched = new boolean[amounts.length];
      touched = new int[amounts.length];
      totals = new GroupTotals(groupColumns + 1, scratch);
    }

    void addLastColumn(long[][] columns, int count) {
      source = columns;
      long[] values = columns[columns.length - 1];
      for (sourceRow = 0; sourceRow < count; sourceRow++) {
        splitter.split(values[sourceRow], this);
        if (sourceRow + 1 == count || endsGroup()) {
          while (touchedCount > 0) {
            append(touched[--touchedCount]);
          }
        }
      }
      totals.add(additions, additions[groupColumns + 1], size);
      size = 0;
    }

    /** Adjacent rows of one group are added up before its totals are looked for. */
    @Override
    public void add(int limb, long amount) {
      if (!isTouched[limb]) {
        isTouched[limb] = true;
        touched[touchedCount++] = limb;
      }
      amounts[limb] += amount;
    }

    private boolean endsGroup() {
      for (int column = 0; column < groupColumns; column++) {
        if (source[column][sourceRow] != source[column][sourceRow + 1]) {
          return true;
        }
      }
      return false;
    }

    private void append(int limb) {
      for (int column = 0; column < groupColumns; column++) {
        additions[column][size] = source[column][sourceRow];
      }
      additions[groupColumns][size] = limb;
      additions[groupColumns + 1][size] = amounts[limb];
      amounts[limb] = 0;
      isTouched[limb] = false;
      if (++size == fresh.length) {
        totals.add(additions, additions[groupColumns + 1], size);
        size = 0;
      }
    }
  }

  /** For rows of so many columns. */
  public PartialAggregates(Optional<Reduction> reduction, int width, ScratchBuffers scratch) {
    reduces = reduction.isPresent();
    groupColumns = reduction.map(Reduction::groupColumns).orElse(width);
    recent = new RecentRows(width, scratch);
    fresh = new int[scratch.vectorRows];
    distinct = new long[width][scratch.vectorRows];
    counts = new GroupTotals(groupColumns, scratch);
    ones = new long[scratch.vectorRows];
    Arrays.fill(ones, 1);
    limbs = reduction.filter(Reduction::hasLimbs).map(sum -> new Limbs(sum, scratch)).orElse(null);
  }

  /** Adds at most a vector of rows, but none that has come since {@link #forgetRows}. */
  public void add(long[][] columns, int count) {
    int kept = reduces ? recent.add(columns, count, fresh) : count;
    if (kept < count) {
      SelectionVectors.gather(columns, fresh, kept, distinct);
    }
    long[][] rows = kept < count ? distinct : columns;
    counts.add(rows, ones, kept);
    if (limbs != null) {
      limbs.addLastColumn(rows, kept);
    }
  }

  /** No row that has been added can come again. */
  public void forgetRows() {
    recent.clear();
  }

  public long bytes() {
    return counts.bytes() + (limbs == null ? 0 : limbs.totals.bytes());
  }

  /** Begins to read, from the first row. */
  public void beginReading() {
    rowsRead = 0;
  }

  /**
   * Reads at most a vector, and says how many rows: 0 at the end. A limb that has come to 0 is
   * among them, since it must supersede what smaller slices may have reported.
   */
  public int read(long slice, long[][] into) {
    RowList totals = counts.rows();
    int row = rowsRead;
    if (row >= totals.size() && limbs != null) {
      row -= totals.size();
      totals = limbs.totals.rows();
    }
    int count = Math.min(fresh.length, totals.size() - row);
    if (reduces) {
      Arrays.fill(into[groupColumns], 0, count, ExactSum.COUNT);
      Arrays.fill(into[into.length - 2], 0, count, slice);
      totals.read(totals.width() - 1, row, count, into[into.length - 1]);
    }
    for (int column = 0; column < totals.width() - 1; column++) {
      totals.read(column, row, count, into[column]);
    }
    rowsRead += count;
    return count;
  }

  @Override
  public void close() {
    recent.close();
    counts.close();
    if (limbs != null) {
      limbs.totals.close();
    }
  }
}
