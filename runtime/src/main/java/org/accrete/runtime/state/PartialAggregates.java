package org.accrete.runtime.state;

import java.util.Arrays;
import java.util.Optional;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.Reduction;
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
  private final @Nullable GroupSums sums;

  private final long[] ones;

  /** Present once the stamps have met a repeat. */
  private @Nullable AdjacentRepeats neighbours;

  /** The stamp of key number 0. */
  private long firstStamp = 1;

  /** For so many more windows, rows are compared without trying the stamps. */
  private int windowsToCompare;

  /** How many rows have been read, for this one of their {@link GroupSums#reports}. */
  private int rowsRead;

  private int report;

  /** For rows of so many columns. */
  public PartialAggregates(Optional<Reduction> reduction, int width, ScratchBuffers scratch) {
    reduces = reduction.isPresent();
    groupColumns = reduction.map(Reduction::groupColumns).orElse(width);
    recent = new RecentRows(width, scratch);
    fresh = new int[scratch.vectorRows];
    distinct = new long[width][scratch.vectorRows];
    sums =
        reduction
            .filter(Reduction::addsValues)
            .map(sum -> new GroupSums(sum, scratch.vectorRows))
            .orElse(null);
    counts =
        sums == null
            ? new GroupTotals(groupColumns, scratch)
            : new GroupTotals(groupColumns + 1, sums.words(), scratch);
    ones = new long[scratch.vectorRows];
    Arrays.fill(ones, reduces ? GroupTotals.STAMPED_ONE : 0);
  }

  /**
   * Adds at most a vector of rows, but none that has come since {@link #forgetRows}. One more
   * column has the numbers of their scanned keys.
   */
  public void add(long[][] numbered, int count) {
    if (neighbours != null && windowsToCompare == 0) {
      int kept = neighbours.drop(numbered, count);
      addRows(kept < count ? neighbours.kept() : numbered, kept);
    } else {
      addRows(numbered, count);
    }
  }

  private void addRows(long[][] numbered, int count) {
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
      counts.add(keysOf(rows, kept), ones, kept);
    }
    if (sums != null) {
      sums.add(counts.rows(), counts.lastGroups(), rows[rows.length - 1], kept);
    }
  }

  /** A sum has a row for each band of a group. Equal rows still meet in one. */
  private long[][] keysOf(long[][] rows, int count) {
    if (sums == null) {
      return rows;
    }
    long[][] keys = Arrays.copyOf(rows, groupColumns + 1);
    keys[groupColumns] = sums.bandsOf(rows[rows.length - 1], count);
    return keys;
  }

  /** Counts all the rows if their stamps show them to be new, and otherwise none. */
  private boolean countByStamps(long[][] rows, long[] keyNumbers, int count) {
    boolean allNew = counts.countIfStampsRise(keysOf(rows, count), keyNumbers, firstStamp, count);
    recent.addNew(rows, allNew ? count : 0);
    windowsToCompare = allNew ? 0 : WINDOWS_COMPARED;
    if (!allNew && neighbours == null) {
      neighbours = new AdjacentRepeats(rows.length + 1, fresh.length);
    }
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
    return counts.bytes();
  }

  /** What it takes besides, until {@link #forgetRows}. */
  public long recentBytes() {
    return recent.bytes();
  }

  /** Begins to read, from the first row. No rows may be added afterwards. */
  public void beginReading() {
    recent.close();
    counts.dropIndex();
    rowsRead = 0;
    report = 0;
  }

  /** Reads at most a vector, and says how many rows: 0 at the end. */
  public int read(long slice, long[][] into) {
    Rows totals = counts.rows();
    if (rowsRead == totals.size() && sums != null && report + 1 < sums.reports()) {
      report++;
      rowsRead = 0;
    }
    int count = Math.min(fresh.length, totals.size() - rowsRead);
    if (sums != null) {
      int part = groupColumns;
      Arrays.fill(into[part + 1], slice);
      sums.read(totals, report, rowsRead, count, into[part], into[part + 2], into[part + 3]);
    } else if (reduces) {
      Arrays.fill(into[groupColumns], slice);
      long[] amounts = into[groupColumns + 1];
      totals.read(groupColumns, rowsRead, count, amounts);
      for (int i = 0; i < count; i++) {
        amounts[i] /= GroupTotals.STAMPED_ONE;
      }
    }
    for (int column = 0; column < groupColumns; column++) {
      totals.read(column, rowsRead, count, into[column]);
    }
    rowsRead += count;
    return count;
  }

  @Override
  public void close() {
    recent.close();
    counts.close();
  }
}
