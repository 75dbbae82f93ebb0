package org.accrete.core.table;

import java.util.List;
import java.util.function.ToLongFunction;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.memory.RowList;

/**
 * The rows of some runs less those of others, their tombstones, numbered in the {@link RowOrder}.
 * Each tombstone must cancel exactly one row. A row is then found by its number without reading
 * those before it, since the directories tell how many rows and tombstones precede any hash.
 */
public record LiveRows(List<TableFile> runs, List<TableFile> tombstones) {

  public RowBlock read(long from, int count) {
    TableFile first = runs.getFirst();
    int width = first.schema().width();
    RowOrder order = new RowOrder(first.schema(), first.symbols());
    long hash = lastHashUpTo(from);
    Reader rows = new Reader(runs, hash, order);
    Reader dead = new Reader(tombstones, hash, order);
    long[][] columns = new long[width][count];
    for (long at = rowsBefore(hash) - from; at < count; rows.at++) {
      if (!rows.hasRow()) {
        throw new IllegalStateException("a relation has fewer rows than its tombstones leave");
      } else if (dead.hasRow() && order.compare(0, rows.batch, rows.at, dead.batch, dead.at) == 0) {
        dead.at++;
        continue;
      }
      for (int column = 0; at >= 0 && column < width; column++) {
        columns[column][(int) at] = rows.batch.columns[column][rows.at];
      }
      at++;
    }
    return new RowBlock(first.types(), columns, count, first.symbols());
  }

  /** The greatest hash that no more than so many rows precede. */
  private long lastHashUpTo(long rows) {
    long hash = 0;
    for (long bit = Long.MIN_VALUE; bit != 0; bit >>>= 1) {
      hash |= rowsBefore(hash | bit) <= rows ? bit : 0;
    }
    return hash;
  }

  private long rowsBefore(long hash) {
    ToLongFunction<TableFile> before = run -> run.start(run.firstGroupFrom(hash));
    return runs.stream().mapToLong(before).sum() - tombstones.stream().mapToLong(before).sum();
  }

  /** Merges runs from a hash on, for one row at a time. */
  private static final class Reader {
    private final RowCursor cursor;
    private final RowOrder order;
    final RowBatch batch;
    private int size;
    int at;

    Reader(List<TableFile> runs, long hash, RowOrder order) {
      int width = runs.getFirst().schema().width();
      HashRange range = new HashRange(hash, HashRange.ALL.last());
      this.order = order;
      cursor =
          RunMerger.merge(
              runs.stream().map(run -> run.cursor(range)).toList(),
              order,
              width,
              RunLimits.DEFAULT);
      batch = new RowBatch(width, RowList.BLOCK_ROWS);
    }

    boolean hasRow() {
      if (at == size) {
        at = 0;
        size = cursor.fill(batch.columns, 0, batch.capacity());
        order.key.hashAll(batch.columns, size, batch.hashes);
      }
      return at < size;
    }
  }
}
