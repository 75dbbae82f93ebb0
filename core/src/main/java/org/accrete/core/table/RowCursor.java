package org.accrete.core.table;

import org.accrete.core.columns.RowBlock;
import org.accrete.core.memory.RowList;
import org.accrete.core.query.Cancellation;

/** Rows that are read once, from first to last. For one thread at a time. */
public interface RowCursor {
  int width();

  /** No fewer than the rows that are left. */
  long remaining();

  /**
   * Copies the next rows to {@code into[..][at..at + limit)}, and says how many. That may be fewer
   * than the limit, which must be positive, and is 0 only at the end.
   */
  int read(long[][] into, int at, int limit);

  /** As {@link #read}, but gives fewer rows than the limit only at the end. */
  default int fill(long[][] into, int at, int limit) {
    int done = 0;
    for (int count = -1; done < limit && count != 0; done += count) {
      count = read(into, at + done, limit - done);
    }
    return done;
  }

  /** Hands over all the rows that are left, in blocks of at most {@link RowList#BLOCK_ROWS}. */
  default void drainTo(RowList.Sink sink) {
    drainTo(sink, Long.MAX_VALUE);
  }

  /** The same for at most so many rows. */
  default void drainTo(RowList.Sink sink, long mostRows) {
    int blockRows = Math.clamp(remaining(), 1, RowList.BLOCK_ROWS);
    long[][] block = new long[width()][blockRows];
    for (long left = mostRows; left > 0; ) {
      Cancellation.check();
      int count = fill(block, 0, (int) Math.min(left, blockRows));
      if (count == 0) {
        return;
      }
      sink.add(block, count);
      left -= count;
    }
  }

  /** The rows must not change while they are read. */
  static RowCursor of(RowList rows) {
    long[] values = new long[Math.min(rows.size(), RowList.BLOCK_ROWS)];
    return new RangeCursor(
        rows.width(),
        0,
        rows.size(),
        (column, from, count, out, at) -> {
          rows.read(column, from, count, at == 0 ? out : values);
          System.arraycopy(values, 0, out, at, at == 0 ? 0 : count);
        });
  }

  static RowCursor of(RowBlock block) {
    return new RangeCursor(
        block.types().size(),
        0,
        block.rows(),
        (column, from, count, out, at) ->
            System.arraycopy(block.columns()[column], from, out, at, count));
  }
}
