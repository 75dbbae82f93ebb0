package org.accrete.runtime.exchange;

import java.util.Arrays;
import java.util.BitSet;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.columns.RunLengthCodec;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.runtime.progress.termination.BatchCounter;

/** Packs batches into one frame for each node, and accounts for each batch as it goes. */
final class FrameWriter {
  private static final int FRAME_BYTES = 64 << 10;

  /** Credit is checked between vectors, and one vector of long symbols can exceed it many times. */
  private static final long MOST_TEXT_BYTES_PER_STEP = Runtime.getRuntime().maxMemory() / 8;

  private final RoutingTable routes;
  private final CreditWindows credits;
  private final BatchCounter batchCounter;
  final SymbolDictionary symbols;
  private final ByteSink[] frames;
  private final BitSet started = new BitSet();
  private final long[] column;
  private long bytesSent;
  private long textBytesInStep;

  FrameWriter(
      RoutingTable routes,
      CreditWindows credits,
      BatchCounter batchCounter,
      SymbolDictionary symbols,
      int vectorRows) {
    this.routes = routes;
    this.credits = credits;
    this.batchCounter = batchCounter;
    this.symbols = symbols;
    frames = new ByteSink[routes.members()];
    column = new long[vectorRows];
  }

  /** Writes the first {@code count} of the rows that are chosen. */
  void writeBatch(
      int partition,
      int number,
      Channel channel,
      int generation,
      long[][] rows,
      int[] chosen,
      int count) {
    int member = routes.owners()[partition];
    ByteSink frame = frameFor(member);
    int start = FrameCodec.beginBatch(frame, partition, number, generation, count);
    for (int c = 0; c < rows.length; c++) {
      SelectionVectors.gather(rows[c], chosen, count, column);
      RunLengthCodec.write(frame, channel.types().get(c), column, count, symbols);
    }
    if (symbols.longest() > ColumnCodec.LONG_SYMBOL_BYTES
        && channel.types().contains(Type.SYMBOL)) {
      textBytesInStep += frame.size() - start;
      if (textBytesInStep > MOST_TEXT_BYTES_PER_STEP) {
        throw ColumnCodec.tooWide(MOST_TEXT_BYTES_PER_STEP);
      }
    }
    credits.spend(member, channel.level(), FrameCodec.endBatch(frame, start));
    batchCounter.sent(generation);
    if (frame.size() >= FRAME_BYTES) {
      post(member);
    }
  }

  /** Credit leaves at once, since its owner may be waiting for it. */
  void returnCredit(Batch batch, int level, int bytes) {
    FrameCodec.writeCredit(frameFor(batch.member()), batch.worker(), level, bytes);
    post(batch.member());
  }

  /** Posts every frame that is started, and says how many there were. */
  int flush() {
    credits.settle((key, bytes) ->
        FrameCodec.writeCredit(frameFor(key.member()), key.worker(), key.level(), bytes));
    int posted = started.cardinality();
    for (int member = started.nextSetBit(0); member >= 0; member = started.nextSetBit(member)) {
      post(member);
    }
    if (credits.isShared()) {
      // A grown buffer for every node, in each of many stages, would fill a small heap.
      Arrays.fill(frames, null);
    }
    return posted;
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
    }
    return frames[member];
  }

  private void post(int member) {
    started.clear(member);
    byte[] frame = frames[member].take();
    bytesSent += member == routes.sender().member() ? 0 : frame.length;
    routes.post().accept(frame, member);
  }
}
