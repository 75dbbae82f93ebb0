package org.accrete.runtime.exchange;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.columns.RunLengthCodec;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.runtime.port.RuntimeLimits;
import org.accrete.runtime.progress.termination.BatchCounter;

/**
 * Packs batches into one frame for each node, and accounts for each batch as it goes.
 *
 * <p>A long symbol is repeated in the batch for each partition. So once a step has written much
 * text, further batches are <i>deferred</i> until their level has credit. They count as in transit,
 * and nothing more is produced for that level meanwhile, which bounds them.
 */
final class FrameWriter {
  private static final int LEAST_FRAME_BYTES = 1 << 10;
  private static final int MOST_FRAME_BYTES = 64 << 10;

  /**
   * One vector of long symbols can exceed its credit many times. A step writes this much of the
   * heap.
   */
  private static final int TEXT_PER_HEAP = 16;

  /** With so many, a key's hash is a byte shorter than the key, and most bytes are sent twice. */
  private static final int PARTITIONS_FOR_PACKING = 256;

  /** A batch whose symbols are still ids. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Deferred(
      int partition, int number, Channel channel, int generation, long[][] rows, int count) {}

  private final RoutingTable routes;
  private final CreditWindows credits;
  private final BatchCounter batchCounter;
  final SymbolDictionary symbols;
  private final ByteSink[] frames;
  private final int frameBytes;
  private final BitSet started = new BitSet();
  private final long[] column;
  private final long mostTextBytesPerStep;
  private final Map<Integer, Queue<Deferred>> deferredByLevel = new TreeMap<>();
  private long bytesSent;
  private long textBytesInStep;
  int hops;
  long rowsWritten;

  /** The frames that it has started hold about {@code shareBytes} at most. */
  FrameWriter(
      RoutingTable routes,
      CreditWindows credits,
      BatchCounter batchCounter,
      SymbolDictionary symbols,
      RuntimeLimits limits,
      long shareBytes) {
    this.routes = routes;
    this.credits = credits;
    this.batchCounter = batchCounter;
    this.symbols = symbols;
    frames = new ByteSink[routes.members()];
    frameBytes = Math.clamp(shareBytes / routes.members(), LEAST_FRAME_BYTES, MOST_FRAME_BYTES);
    column = new long[limits.vectorRows()];
    mostTextBytesPerStep = limits.heapBytes() / TEXT_PER_HEAP;
  }

  /** Writes {@code count} of the rows, from the {@code first} on. */
  void writeBatch(
      int partition,
      int number,
      Channel channel,
      int generation,
      long[][] rows,
      int first,
      int count) {
    batchCounter.sent(generation);
    rowsWritten += count;
    if (hasLongSymbols(channel)
        && (textBytesInStep > mostTextBytesPerStep || isDeferring(channel.level()))) {
      long[][] copy = new long[rows.length][];
      Arrays.setAll(copy, c -> Arrays.copyOfRange(rows[c], first, first + count));
      deferredByLevel
          .computeIfAbsent(channel.level(), _ -> new ArrayDeque<>())
          .add(new Deferred(partition, number, channel, generation, copy, count));
    } else {
      encode(partition, number, channel, generation, rows, first, count);
    }
  }

  boolean isDeferring(int level) {
    return !deferredByLevel.isEmpty() && deferredByLevel.containsKey(level);
  }

  /** Writes the deferred batches that have credit, and says how many. */
  private int writeDeferred() {
    int written = 0;
    for (Map.Entry<Integer, Queue<Deferred>> level : deferredByLevel.entrySet()) {
      Queue<Deferred> queue = level.getValue();
      for (; !queue.isEmpty() && credits.available(level.getKey()); written++) {
        Deferred next = queue.remove();
        encode(
            next.partition(),
            next.number(),
            next.channel(),
            next.generation(),
            next.rows(),
            0,
            next.count());
      }
    }
    deferredByLevel.values().removeIf(Queue::isEmpty);
    return written;
  }

  private boolean hasLongSymbols(Channel channel) {
    return symbols.longest() > ColumnCodec.LONG_SYMBOL_BYTES
        && channel.types().contains(Type.SYMBOL);
  }

  private void encode(
      int partition,
      int number,
      Channel channel,
      int generation,
      long[][] rows,
      int first,
      int count) {
    int member = routes.owners()[partition];
    ByteSink frame = frameFor(member);
    int start = FrameCodec.beginBatch(frame, partition, number, generation, count);
    for (int c = 0; c < rows.length; c++) {
      System.arraycopy(rows[c], first, column, 0, count);
      Type type = channel.types().get(c);
      if (routes.owners().length >= PARTITIONS_FOR_PACKING) {
        RunLengthCodec.writeTightly(frame, type, column, count, symbols, channel.isRoutedOnlyBy(c));
      } else {
        RunLengthCodec.write(frame, type, column, count, symbols);
      }
    }
    textBytesInStep += hasLongSymbols(channel) ? frame.size() - start : 0;
    credits.spend(member, channel.level(), FrameCodec.endBatch(frame, start));
    if (frame.size() >= frameBytes) {
      post(member);
    }
  }

  /** Credit leaves at once, since its owner may be waiting for it. */
  void returnCredit(Batch batch, int level, int bytes) {
    FrameCodec.writeCredit(frameFor(batch.member()), batch.worker(), level, bytes);
    post(batch.member());
  }

  /**
   * Boards every frame that is started, and says how many frames and deferred batches there were.
   */
  int flush() {
    int written = writeDeferred();
    credits.settle(this::writeCredit);
    if (!started.isEmpty()) {
      credits.repayAlongside(started, this::writeCredit);
    }
    int posted = started.cardinality();
    if (started.get(routes.sender().member())) {
      post(routes.sender().member());
    }
    Map<Integer, byte[]> leaving = new TreeMap<>();
    for (int member = started.nextSetBit(0); member >= 0; member = started.nextSetBit(member)) {
      leaving.put(member, take(member));
    }
    routes.departures().board(routes.sender().worker(), leaving, routes.post());
    if (credits.isShared()) {
      // A grown buffer for every node, in each of many stages, would fill a small heap.
      Arrays.fill(frames, null);
    }
    return written + posted;
  }

  /**
   * Posts what cannot wait for a flush while this worker is idle: the frames that hold credit which
   * it lacks. Says how many frames and deferred batches there were.
   */
  int unblock() {
    int work = writeDeferred();
    for (int member = started.nextSetBit(0); member >= 0; member = started.nextSetBit(member + 1)) {
      if (credits.isAwaitedFrom(member)) {
        post(member);
        work++;
      }
    }
    return work;
  }

  /** Has the other workers' frames wait for this one no longer. */
  void close() {
    routes.departures().board(routes.sender().worker(), Map.of(), routes.post());
  }

  private void writeCredit(CreditWindows.CreditKey key, int bytes) {
    FrameCodec.writeCredit(frameFor(key.member()), key.worker(), key.level(), bytes);
  }

  /** Bytes that have left this node since the last call, which ends a step. */
  long takeBytesSent() {
    long bytes = bytesSent;
    bytesSent = 0;
    textBytesInStep = 0;
    return bytes;
  }

  private ByteSink frameFor(int member) {
    if (frames[member] == null) {
      frames[member] = new ByteSink();
    }
    if (!started.get(member)) {
      started.set(member);
      routes.sender().write(frames[member]);
      frames[member].putInt(hops);
    }
    return frames[member];
  }

  private void post(int member) {
    routes.post().accept(take(member), member);
  }

  private byte[] take(int member) {
    started.clear(member);
    byte[] frame = frames[member].take();
    if (frame.length > 2 * frameBytes) {
      // One batch of wide rows would leave a large buffer for every node.
      frames[member] = null;
    }
    bytesSent += member == routes.sender().member() ? 0 : frame.length;
    return frame;
  }
}
