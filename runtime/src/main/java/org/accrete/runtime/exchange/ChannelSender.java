package org.accrete.runtime.exchange;

import java.util.Arrays;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.memory.Memory;
import org.accrete.core.plan.Route;
import org.accrete.runtime.port.RuntimeLimits;
import org.accrete.runtime.state.ScratchBuffers;
import org.accrete.runtime.state.TopRows;
import org.jspecify.annotations.Nullable;

/**
 * Gathers one channel's rows, and sends them partition by partition when there are enough.
 * Everything buffered is of one generation.
 *
 * <p>All partitions share one buffer, which is filled in order and stays in the processor's cache.
 */
final class ChannelSender implements AutoCloseable {
  /** Takes consecutive rows that are all for one partition. */
  interface Batches {
    void write(
        int partition,
        int number,
        Channel channel,
        int generation,
        long[][] rows,
        int first,
        int count);
  }

  /** The least and the most that the buffer holds, in vectors, however many partitions exist. */
  private static final int LEAST_VECTORS = 16;

  private static final int MOST_VECTORS = 160;

  /** Between those, a batch is about this fraction of a vector. */
  private static final int BATCHES_PER_VECTOR = 4;

  /** A row that {@link TopRows} holds takes about as much heap as so many in the buffer. */
  private static final int BUFFERED_PER_HELD = 4;

  private final int number;
  private final Channel channel;
  private final Batches batches;
  private final Partitioner partitioner;
  private final @Nullable SenderCombiner combiner;
  private final SentRange sentRange = new SentRange();
  private final @Nullable AdjacentRowCombiner runs;
  private final @Nullable TopRows top;
  private final int vectorRows;
  private final int capacity;
  private final int[] targets;
  private final int[] chosen;
  private final int[] ends;
  private final long[][] buffer;

  /** For each buffered row, its partition. */
  private int[] partitions = new int[0];

  /** A column is put in order here, and then changes places with it. */
  private long[] spare = new long[0];

  private long[][] wantedRows = {};
  private int size;
  private int generation;

  ChannelSender(
      int number,
      Channel channel,
      Batches batches,
      SymbolDictionary symbols,
      int partitions,
      long mostRows,
      RuntimeLimits limits,
      Memory memory) {
    this.number = number;
    this.channel = channel;
    this.batches = batches;
    vectorRows = limits.vectorRows();
    partitioner = new Partitioner(channel, partitions, vectorRows);
    // A row that stays where it is made must reach each partition that makes it.
    combiner =
        channel.route() instanceof Route.Anywhere
            ? null
            : new SenderCombiner(channel, symbols, limits, memory);
    runs =
        channel
            .ranking()
            .map(each -> new AdjacentRowCombiner(each, channel.types().size(), vectorRows))
            .orElse(null);
    top =
        channel
            .topK()
            .map(window ->
                new TopRows(
                    channel.types(),
                    window,
                    mostRows / BUFFERED_PER_HELD,
                    new ScratchBuffers(memory, symbols, vectorRows)))
            .orElse(null);
    int vectors = Math.clamp(partitions / BATCHES_PER_VECTOR, LEAST_VECTORS, MOST_VECTORS);
    capacity = Math.clamp(mostRows, vectorRows, vectorRows * vectors);
    buffer = new long[channel.types().size()][0];
    ends = new int[partitions];
    chosen = new int[vectorRows];
    targets = new int[vectorRows];
  }

  /** A buffered row's values, and about what putting them in order takes. */
  static long bytesPerRow(Channel channel) {
    return (channel.types().size() + 1L) * Long.BYTES;
  }

  /**
   * Only rows of the worker's present generation are {@code combinable}. An older row may not be
   * dropped for a newer twin, which could still be on its way when the older generation drains.
   */
  void send(long[][] columns, int count, int rowsGeneration, boolean combinable, int from) {
    if (rowsGeneration != generation) {
      flush();
      generation = rowsGeneration;
    }
    if (top != null) {
      top.add(columns, count, this::addByGroup);
      if (top.unsent() >= capacity) {
        flush();
      }
    } else if (runs != null && runs.seesRuns(columns, count)) {
      combine(runs.merged(), runs.merge(columns, count), combinable, from);
    } else {
      combine(columns, count, combinable, from);
    }
  }

  /**
   * As {@link #send}, but may drop the rows for partitions that are not {@code wanted}. They are
   * dropped first, so that the combiner remembers only rows that were sent.
   */
  void sendOnlyTo(
      boolean[] wanted,
      long[][] columns,
      int count,
      int rowsGeneration,
      boolean combinable,
      int from) {
    int kept = partitioner.chooseFor(wanted, columns, count, from, chosen);
    if (wantedRows.length == 0) {
      wantedRows = new long[buffer.length][vectorRows];
    }
    SelectionVectors.gather(columns, chosen, kept, wantedRows);
    send(wantedRows, kept, rowsGeneration, combinable, from);
  }

  /** Works harder at dropping rows, as is worth while when they take two hops. */
  void alwaysCombine() {
    if (combiner != null) {
      combiner.seldomBypass();
    }
  }

  /** Sends the rows for each partition to another instead. */
  void sendViaRelays(int[] byPartition) {
    partitioner.sendViaRelays(byPartition);
  }

  private void combine(long[][] columns, int count, boolean combinable, int from) {
    if (combinable && combiner != null && combiner.wants(count)) {
      if (buffer.length != 1) {
        add(combiner.survivors(), combiner.filter(columns, count), from);
      } else if (!sentRange.containsAll(columns[0], count)) {
        add(combiner.survivors(), combiner.filter(columns, count), from);
        sentRange.extend(columns[0], count);
      }
    } else {
      add(columns, count, from);
    }
  }

  /** A window's rows go where their groups are, whichever partition has made them. */
  private void addByGroup(long[][] columns, int count) {
    add(columns, count, 0);
  }

  private void add(long[][] columns, int count, int from) {
    partitioner.route(columns, count, from, targets);
    if (!eachHasOneTarget(count)) {
      addOneByOne(columns, count, from);
      return;
    }
    makeRoom(count);
    System.arraycopy(targets, 0, partitions, size, count);
    for (int column = 0; column < buffer.length; column++) {
      System.arraycopy(columns[column], 0, buffer[column], size, count);
    }
    size += count;
  }

  private boolean eachHasOneTarget(int count) {
    for (int row = 0; row < count; row++) {
      if (targets[row] < 0) {
        return false;
      }
    }
    return true;
  }

  private void addOneByOne(long[][] columns, int count, int from) {
    for (int row = 0; row < count; row++) {
      if (targets[row] == Partitioner.ALL) {
        for (int partition = 0; partition < ends.length; partition++) {
          if (partition != from || !channel.hubsOnly()) {
            addOne(partition, columns, row);
          }
        }
      } else if (targets[row] != Partitioner.NOWHERE) {
        addOne(targets[row], columns, row);
      }
    }
  }

  private void addOne(int partition, long[][] columns, int row) {
    makeRoom(1);
    for (int column = 0; column < buffer.length; column++) {
      buffer[column][size] = columns[column][row];
    }
    partitions[size++] = partition;
  }

  /** The buffer starts empty, since most channels of most stages carry few rows. */
  private void makeRoom(int count) {
    if (size + count > capacity) {
      writeBuffer();
    }
    if (size + count > partitions.length) {
      int rows = Math.min(capacity, 4 * (size + count));

      Arrays.setAll(buffer, column -> Arrays.copyOf(buffer[column], rows));
      partitions = Arrays.copyOf(partitions, rows);
      spare = new long[rows];
    }
  }

  int bufferedRows() {
    return size + (top == null ? 0 : top.unsent());
  }

  void flush() {
    if (top != null && top.unsent() > 0) {
      top.drain(this::addByGroup);
    }
    writeBuffer();
  }

  private void writeBuffer() {
    if (size == 0) {
      return;
    }
    // Gathering each batch from the whole buffer would fetch every cache line eight times.
    SelectionVectors.rank(partitions, size, ends);
    for (int column = 0; column < buffer.length; column++) {
      long[] ordered = spare;
      SelectionVectors.place(buffer[column], partitions, size, ordered);
      spare = buffer[column];
      buffer[column] = ordered;
    }
    for (int partition = 0, start = 0; start < size; partition++) {
      while (start < ends[partition]) {
        int count = Math.min(vectorRows, ends[partition] - start);
        batches.write(partition, number, channel, generation, buffer, start, count);
        start += count;
      }
    }
    size = 0;
  }

  @Override
  public void close() {
    if (combiner != null) {
      combiner.close();
    }
    if (top != null) {
      top.close();
    }
  }
}
