package org.accrete.runtime.state;

import java.util.Arrays;
import org.accrete.core.memory.Reservation;
import org.accrete.core.memory.RowList;
import org.jspecify.annotations.Nullable;

/**
 * Adds up partial counts as they come, so that far fewer are left to sort. Its rows in and out are
 * a group, a {@link Slice} and a count.
 *
 * <p>It does not look at the slices, so those of the rows that come must be disjoint, and no row
 * may come twice. Whenever its memory is full it hands its totals on, as those of a new slice.
 */
public final class CountTotals implements RowList.Sink, AutoCloseable {
  /** With more vectors of groups, the table could not grow in one short step. */
  private static final int MOST_VECTORS = 4096;

  /** However short memory is, it takes so many. */
  private static final int FEWEST_VECTORS = 16;

  private final int groupColumns;
  private final ScratchBuffers scratch;
  private final RowList.Sink out;
  private final Reservation room;
  private final long[][] vector;
  private @Nullable GroupTotals totals;
  private int slices;

  public CountTotals(int groupColumns, ScratchBuffers scratch, RowList.Sink out) {
    this.groupColumns = groupColumns;
    this.scratch = scratch;
    this.out = out;
    room = scratch.memory.reserve();
    vector = new long[groupColumns + 2][scratch.vectorRows];
  }

  @Override
  public void add(long[][] columns, int count) {
    GroupTotals table = totals == null ? new GroupTotals(groupColumns, scratch) : totals;
    totals = table;
    for (int first = 0; first < count; first += scratch.vectorRows) {
      int rows = Math.min(scratch.vectorRows, count - first);
      for (int column = 0; column < vector.length; column++) {
        System.arraycopy(columns[column], first, vector[column], 0, rows);
      }
      table.add(vector, vector[groupColumns + 1], rows);
    }
    int vectors = table.rows().size() / scratch.vectorRows;
    if (vectors >= MOST_VECTORS
        || (vectors >= FEWEST_VECTORS
            && table.bytes() > room.bytes()
            && !room.tryResize(2 * table.bytes()))) {
      flush();
    }
  }

  /** Hands on the totals so far. */
  public void flush() {
    if (totals == null) {
      return;
    }
    totals.dropIndex();
    long slice = Slice.ofRange(0, slices++, 1);
    RowList rows = totals.rows();
    for (int first = 0; first < rows.size(); first += scratch.vectorRows) {
      int count = Math.min(scratch.vectorRows, rows.size() - first);
      for (int column = 0; column < groupColumns; column++) {
        rows.read(column, first, count, vector[column]);
      }
      Arrays.fill(vector[groupColumns], slice);
      rows.read(groupColumns, first, count, vector[groupColumns + 1]);
      out.add(vector, count);
    }
    totals.close();
    totals = null;
    room.resize(0);
  }

  @Override
  public void close() {
    if (totals != null) {
      totals.close();
      totals = null;
    }
    room.close();
  }
}
