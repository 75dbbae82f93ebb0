package org.accrete.runtime.exchange;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.accrete.core.table.KeyColumns;

/**
 * Joins small batches for one store of one partition into whole vectors. Each hop of a deep
 * recursion brings a few rows from every sender, and a store can overlap its cache misses only
 * within a vector. For a store beside a large index it joins several vectors, and puts them in the
 * index's {@link HashOrder}.
 */
public final class BatchCoalescer {
  private static final int MOST_VECTORS_ORDERED = 8;
  private static final Comparator<Batch> BY_DESTINATION =
      Comparator.comparingLong(batch -> (long) batch.partition() << Integer.SIZE | batch.channel());

  /**
   * Takes at most a vector of rows, which all have the partition and channel of the given batch.
   */
  public interface Sink {
    void merge(Batch like, long[][] columns, int count);
  }

  private final int vectorRows;
  private final Map<Integer, KeyColumns> orderedChannels;
  private final HashOrder order;
  private final Function<Batch, long[][]> unpack;
  private final Sink sink;
  private final List<Batch> waiting = new ArrayList<>();
  private long[][] joined = {};

  /** The rows of the {@code orderedChannels} are ordered by these keys. */
  public BatchCoalescer(
      int vectorRows,
      Map<Integer, KeyColumns> orderedChannels,
      Function<Batch, long[][]> unpack,
      Sink sink) {
    this.vectorRows = vectorRows;
    this.orderedChannels = orderedChannels;
    this.unpack = unpack;
    this.sink = sink;
    order = new HashOrder(vectorRows);
  }

  /** The batch may wait for the next {@link #flush}. */
  public void add(Batch batch) {
    if (batch.rows() > vectorRows / 4 && !orderedChannels.containsKey(batch.channel())) {
      sink.merge(batch, unpack.apply(batch), batch.rows());
    } else {
      waiting.add(batch);
    }
  }

  public void flush() {
    waiting.sort(BY_DESTINATION);
    for (int first = 0, end = 0; first < waiting.size(); first = end) {
      Batch like = waiting.get(first);
      KeyColumns key = orderedChannels.get(like.channel());
      int mostRows = key == null ? vectorRows : MOST_VECTORS_ORDERED * vectorRows;
      int rows = 0;
      while (end < waiting.size()
          && BY_DESTINATION.compare(like, waiting.get(end)) == 0
          && rows + waiting.get(end).rows() <= mostRows) {
        rows += waiting.get(end++).rows();
      }
      long[][] columns =
          end == first + 1 ? unpack.apply(like) : join(waiting.subList(first, end), rows);
      if (key == null || rows <= vectorRows / 4) {
        sink.merge(like, columns, rows);
      } else {
        order.handOn(key, columns, rows, (ordered, count) -> sink.merge(like, ordered, count));
      }
    }
    waiting.clear();
  }

  private long[][] join(List<Batch> batches, int total) {
    int rows = 0;
    for (Batch batch : batches) {
      long[][] columns = unpack.apply(batch);
      if (joined.length < columns.length || (joined.length > 0 && joined[0].length < total)) {
        int length = Math.ceilDiv(total, vectorRows) * vectorRows;
        joined = new long[Math.max(joined.length, columns.length)][length];
      }
      for (int column = 0; column < columns.length; column++) {
        System.arraycopy(columns[column], 0, joined[column], rows, batch.rows());
      }
      rows += batch.rows();
    }
    return joined;
  }
}
