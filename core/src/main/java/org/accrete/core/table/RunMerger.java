package org.accrete.core.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.accrete.core.memory.RowList;

/**
 * Merges cursors that are in the {@link RowOrder}, as a stream and in bounded memory.
 *
 * <p>It reads a little ahead in each. No unread row comes before the least of their last rows, so
 * all rows up to that one are taken and sorted as a batch. Unlike a heap's, that cost does not grow
 * with the number of cursors.
 */
public final class RunMerger implements RowCursor {
  private final RowOrder order;
  private final List<Input> inputs = new ArrayList<>();
  private final BatchSorter batch;

  /** A cursor, and the rows that have been read ahead in it. */
  private static final class Input {
    final RowCursor cursor;
    final RowBatch ahead;
    int size;
    boolean ended;

    Input(RowCursor cursor, int capacity) {
      this.cursor = cursor;
      ahead = new RowBatch(cursor.width(), capacity);
    }
  }

  /** Hashes are uniform, so reading ahead in proportion to size reaches equally far in each. */
  private RunMerger(List<RowCursor> cursors, RowOrder order, int width, int batchRows) {
    this.order = order;
    double total = Math.max(1, cursors.stream().mapToLong(RowCursor::remaining).sum());
    int fewest = Math.clamp(batchRows / 2 / Math.max(1, cursors.size()), 1, RowList.BLOCK_ROWS / 4);
    int capacity = 0;
    for (RowCursor cursor : cursors) {
      int share = fewest + (int) (cursor.remaining() / total * batchRows / 4);
      inputs.add(new Input(cursor, Math.clamp(cursor.remaining() + 1, 1, share)));
      capacity += inputs.getLast().ahead.capacity();
    }
    batch = new BatchSorter(order, width, capacity);
  }

  /** Merges one or more ordered runs of one schema, which read into the context's symbols. */
  public static RowCursor merge(List<TableFile> runs, RowMerge merge, RunContext context) {
    RunSchema schema = runs.getFirst().schema();
    if (!runs.stream().allMatch(run -> run.isOrdered() && run.schema().equals(schema))) {
      throw new IllegalArgumentException("only runs that are in one order can be merged");
    }
    return merge(cursorsOf(runs), schema, merge, context);
  }

  /** All the rows of each of some runs that will be read side by side. */
  public static List<RowCursor> cursorsOf(List<TableFile> runs) {
    runs.forEach(run -> run.shareReadAhead(runs.size()));
    return runs.stream().map(run -> run.cursor(HashRange.ALL)).toList();
  }

  public static RowCursor merge(
      List<RowCursor> cursors, RunSchema schema, RowMerge merge, RunContext context) {
    RowOrder order = new RowOrder(schema, context.symbols());
    return DistinctCursor.of(
        merge(cursors, order, schema.width(), context.limits()), schema, merge);
  }

  static RowCursor merge(List<RowCursor> cursors, RowOrder order, int width, RunLimits limits) {
    if (cursors.size() == 1) {
      return cursors.getFirst();
    } else if (cursors.size() <= limits.mergeWays()) {
      return new RunMerger(cursors, order, width, limits.batchRows(width));
    }
    List<RowCursor> fewer = new ArrayList<>();
    for (int first = 0; first < cursors.size(); first += limits.mergeWays()) {
      int end = Math.min(cursors.size(), first + limits.mergeWays());
      fewer.add(merge(cursors.subList(first, end), order, width, limits));
    }
    return merge(fewer, order, width, limits);
  }

  @Override
  public int width() {
    return batch.rows.columns.length;
  }

  @Override
  public long remaining() {
    return batch.remaining()
        + inputs.stream().mapToLong(input -> input.size + input.cursor.remaining()).sum();
  }

  @Override
  public int read(long[][] into, int at, int limit) {
    if (batch.remaining() == 0) {
      loadBatch();
    }
    return batch.read(into, at, limit);
  }

  private void loadBatch() {
    Input frontier = null;
    for (Input input : inputs) {
      readAhead(input);
      if (!input.ended && (frontier == null || compare(input, input.size - 1, frontier) < 0)) {
        frontier = input;
      }
    }
    inputs.removeIf(input -> input.size == 0);
    // If the cursors' values lie in separate ranges, this orders each key's rows.
    inputs.sort((left, right) -> order.compare(1, left.ahead, 0, right.ahead, 0));
    int[] counts = new int[inputs.size()];
    for (int i = 0; i < counts.length; i++) {
      counts[i] = frontier == null ? inputs.get(i).size : rowsUpTo(inputs.get(i), frontier);
    }
    int[] ends = new int[counts.length];
    int pieces = 0;
    for (int i = 0, rows = 0; i < counts.length; i++) {
      if (counts[i] > 0) {
        take(inputs.get(i), counts[i], rows);
        rows += counts[i];
        ends[pieces++] = rows;
      }
    }
    batch.merge(Arrays.copyOf(ends, pieces));
  }

  private void readAhead(Input input) {
    int room = input.ahead.capacity() - input.size;
    if (room > 0 && !input.ended) {
      input.size += input.cursor.fill(input.ahead.columns, input.size, room);
      input.ended = input.size < input.ahead.capacity();
      order.key.hashAll(input.ahead.columns, input.size, input.ahead.hashes);
    }
  }

  /** Compares a row with the last that the frontier has read. */
  private int compare(Input input, int row, Input frontier) {
    return order.compare(0, input.ahead, row, frontier.ahead, frontier.size - 1);
  }

  private int rowsUpTo(Input input, Input frontier) {
    return BinarySearch.first(0, input.size, row -> compare(input, row, frontier) > 0);
  }

  private void take(Input input, int count, int at) {
    input.ahead.copyTo(0, batch.rows, at, count);
    input.size -= count;
    input.ahead.copyTo(count, input.ahead, 0, input.size);
  }
}
