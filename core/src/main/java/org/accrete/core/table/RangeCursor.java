package org.accrete.core.table;

import java.util.List;
import org.accrete.core.memory.RowList;

/** Reads consecutive rows of anything that numbers its rows. */
final class RangeCursor implements RowCursor {
  /** Copies one column of at most {@link RowList#BLOCK_ROWS} rows to {@code out[at..]}. */
  interface Source {
    void read(int column, int from, int count, long[] out, int at);
  }

  private final int width;
  private final int end;
  private final Source source;
  private int next;

  RangeCursor(int width, int first, int end, Source source) {
    this.width = width;
    this.end = end;
    this.source = source;
    next = first;
  }

  /** Some columns of a file's rows whose keys' hashes are in a range. */
  static RangeCursor of(TableFile file, List<Integer> columns, HashRange range) {
    int[] chosen = columns.stream().mapToInt(Integer::intValue).toArray();
    return new RangeCursor(
        chosen.length,
        range.first() == HashRange.ALL.first() ? 0 : file.start(file.firstGroupFrom(range.first())),
        range.last() == HashRange.ALL.last()
            ? file.rows()
            : file.start(file.firstGroupFrom(range.last() + 1)),
        (column, from, count, out, at) -> file.read(chosen[column], from, count, out, at));
  }

  /** The number of the next row. */
  int position() {
    return next;
  }

  @Override
  public int width() {
    return width;
  }

  @Override
  public long remaining() {
    return (long) end - next;
  }

  @Override
  public int read(long[][] into, int at, int limit) {
    int count = Math.min(Math.min(limit, RowList.BLOCK_ROWS), end - next);
    for (int column = 0; count > 0 && column < width; column++) {
      source.read(column, next, count, into[column], at);
    }
    next += count;
    return count;
  }
}
