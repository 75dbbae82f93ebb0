package org.accrete.runtime.exchange;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/**
 * Joins small batches for one store of one partition into whole vectors. Each hop of a deep
 * recursion brings a few rows from every sender, and a store can overlap its cache misses only
 * within a vector.
 */
public final class BatchCoalescer {
  private static final Comparator<Batch> BY_DESTINATION =
      Comparator.comparingLong(batch -> (long) batch.partition() << Integer.SIZE | batch.channel());

  /**
   * Takes at most a vector of rows, which all have the partition and channel of the given batch.
   */
  public interface Sink {
    void merge(Batch like, long[][] columns, int count);
  }

  private final int vectorRows;
  private final Function<Batch, long[][]> unpack;
  private final Sink sink;
  private final List<Batch> waiting = new ArrayList<>();
  private long[][] joined = {};

  public BatchCoalescer(int vectorRows, Function<Batch, long[][]> unpack, Sink sink) {
    this.vectorRows = vectorRows;
    this.unpack = unpack;
    this.sink = sink;
  }

  /** A small batch waits for the next {@link #flush}. */
  public void add(Batch batch) {
    if (batch.rows() > vectorRows / 4) {
      sink.merge(batch, unpack.apply(batch), batch.rows());
    } else {
      waiting.add(batch);
    }
  }

  public void flush() {
    waiting.sort(BY_DESTINATION);
    for (int first = 0, end = 0; first < waiting.size(); first = end) {
      Batch like = waiting.get(first);
      int rows = 0;
      while (end < waiting.size()
          && BY_DESTINATION.compare(like, waiting.get(end)) == 0
          && rows + waiting.get(end).rows() <= vectorRows) {
        rows += waiting.get(end++).rows();
      }
      sink.merge(
          like, end == first + 1 ? unpack.apply(like) : join(waiting.subList(first, end)), rows);
    }
    waiting.clear();
  }

  private long[][] join(List<Batch> batches) {
    int rows = 0;
    for (Batch batch : batches) {
      long[][] columns = unpack.apply(batch);
      if (joined.length < columns.length) {
        joined = new long[columns.length][vectorRows];
      }
      for (int column = 0; column < columns.length; column++) {
        System.arraycopy(columns[column], 0, joined[column], rows, batch.rows());
      }
      rows += batch.rows();
    }
    return joined;
  }
}
