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
 *
 * <p>Equal rows come from one scanned key, and keys come in order. So each group is stamped with
 * the number of the last key that it has had a row of, and a row of a later key must be new. Rows
 * are compared only from the first for which that fails.
 */
public final class PartialAggregates implements AutoCloseable {
  private static final int WINDOWS_COMPARED = 8;

  private final boolean reduces;
  private final int groupColumns;
  private final RecentRows recent;
  private final int[] fresh;
  private final long[][] distinct;
  private final GroupTotals counts;
  private final @Nullable Limbs limbs;

  private final long[] ones;

  /** The stamp of key number 0. */
  private long firstStamp = 1;

  /** For so many more windows, rows are compared without trying the stamps. */
  private int windowsToCompare;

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
    Arrays.fill(ones, reduces ? GroupTotals.STAMPED_ONE : 0);
    limbs = reduction.filter(Reduction::hasLimbs).map(sum -> new Limbs(sum, scratch)).orElse(null);
  }

  /**
   * Adds at most a vector of rows, but none that has come since {@link #forgetRows}. One more
   * column has the numbers of their scanned keys.
   */
  public void add(long[][] numbered, int count) {
    long[][] rows = Arrays.copyOf(numbered, distinct.length);
    int kept = count;
    if (!reduces) {
      counts.add(rows, ones, count);
    } else if (windowsToCompare > 0 || !countByStamps(rows, numbered[rows.length], count)) {
      kept = recent.add(rows, count, fresh);
      if (kept < count) {
        SelectionVectors.gather(rows, fresh, kept, distinct);
        rows = distinct;
      }
      counts.add(rows, ones, kept);
    }
    if (limbs != null) {
      limbs.addLastColumn(rows, kept);
    }
  }

  /** Counts all the rows if their stamps show them to be new, and otherwise none. */
  private boolean countByStamps(long[][] rows, long[] keyNumbers, int count) {
    boolean allNew = counts.countIfStampsRise(rows, keyNumbers, firstStamp, count);
    recent.addNew(rows, allNew ? count : 0);
    windowsToCompare = allNew ? 0 : WINDOWS_COMPARED;
    return allNew;
  }

  /**
   * No row that has been added can come again. Keys were numbered up to {@code keys}, and start
   * again.
   */
  public void forgetRows(int keys) {
    recent.clear();
    firstStamp += keys;
    windowsToCompare = Math.max(0, windowsToCompare - 1);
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
      long[] amounts = into[into.length - 1];
      totals.read(totals.width() - 1, row, count, amounts);
      for (int i = 0; row == rowsRead && i < count; i++) {
        amounts[i] /= GroupTotals.STAMPED_ONE;
      }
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
