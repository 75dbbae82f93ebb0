package org.accrete.engine.exchange;

import java.util.Arrays;
import org.accrete.base.memory.Memory;
import org.accrete.engine.port.Sizing;
import org.accrete.language.plan.Route;
import org.jspecify.annotations.Nullable;

/**
 * Sorts one channel's rows into a buffer for each partition, and ships a buffer when it is full.
 * Everything buffered is of one generation.
 */
final class Sender implements AutoCloseable {
  private static final long[] NO_BUFFER = new long[0];

  /**
   * The rows that all of a sender's buffers may hold, in vectors, however many partitions exist.
   */
  private static final int BUFFERED_VECTORS = 128;

  private final int number;
  private final Channel channel;
  private final Shipper shipper;
  private final Partitioner partitioner;
  private final @Nullable SentCache cache;
  private final int width;
  private final int batchRows;
  private final long[][] buffers;
  private final int[] counts;
  private final int[] targets;
  private int generation;
  private boolean holdsRows;

  Sender(
      int number, Channel channel, Shipper shipper, int partitions, Sizing sizing, Memory memory) {
    this.number = number;
    this.channel = channel;
    this.shipper = shipper;
    int vectorRows = sizing.vectorRows();
    partitioner = new Partitioner(channel, partitions, vectorRows);
    // A row that stays where it is made must reach each partition that makes it.
    cache =
        channel.route() instanceof Route.Anywhere
            ? null
            : new SentCache(channel, vectorRows, sizing.cacheAfterRows(), memory);
    width = channel.types().size();
    batchRows =
        Math.clamp(
            (long) vectorRows * BUFFERED_VECTORS / partitions, vectorRows / 16 + 1, vectorRows);
    buffers = new long[partitions][];
    Arrays.fill(buffers, NO_BUFFER);
    counts = new int[partitions];
    targets = new int[vectorRows];
  }

  /**
   * Only rows of the worker's present generation are {@code siftable}. An older row may not be
   * dropped for a newer twin, which could still be on its way when the older generation drains.
   * Rows for partitions that are not {@code wanted} may be dropped.
   */
  void send(
      long[][] columns,
      int count,
      int rowsGeneration,
      boolean siftable,
      int from,
      boolean[] wanted) {
    if (rowsGeneration != generation) {
      flush();
      generation = rowsGeneration;
    }
    if (siftable && cache != null && cache.wants(count)) {
      sort(cache.survivors(), cache.sift(columns, count), from, wanted);
    } else {
      sort(columns, count, from, wanted);
    }
  }

  private void sort(long[][] columns, int count, int from, boolean[] wanted) {
    holdsRows |= count > 0;
    partitioner.route(columns, count, from, targets);
    for (int row = 0; row < count; row++) {
      if (targets[row] == Partitioner.ALL) {
        for (int partition = 0; partition < counts.length; partition++) {
          if (partition != from || !channel.hubsOnly()) {
            buffer(partition, columns, row);
          }
        }
      } else if (targets[row] != Partitioner.NOWHERE && wanted[targets[row]]) {
        buffer(targets[row], columns, row);
      }
    }
  }

  void flush() {
    for (int partition = 0; holdsRows && partition < counts.length; partition++) {
      if (counts[partition] > 0) {
        ship(partition);
      }
    }
    holdsRows = false;
  }

  private void buffer(int partition, long[][] columns, int row) {
    long[] buffer = buffers[partition];
    int at = counts[partition] * width;
    if (at == buffer.length && width > 0) {
      buffer = Arrays.copyOf(buffer, Math.min(batchRows * width, at * 4 + 8 * width));
      buffers[partition] = buffer;
    }
    // Written out, since a general loop over so few columns costs more than the copying.
    if (width > 0) {
      buffer[at] = columns[0][row];
    }
    if (width > 1) {
      buffer[at + 1] = columns[1][row];
    }
    if (width > 2) {
      buffer[at + 2] = columns[2][row];
    }
    for (int column = 3; column < width; column++) {
      buffer[at + column] = columns[column][row];
    }
    if (++counts[partition] == batchRows) {
      ship(partition);
    }
  }

  private void ship(int partition) {
    shipper.ship(partition, number, channel, generation, buffers[partition], counts[partition]);
    counts[partition] = 0;
  }

  @Override
  public void close() {
    if (cache != null) {
      cache.close();
    }
  }
}
