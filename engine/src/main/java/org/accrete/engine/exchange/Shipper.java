package org.accrete.engine.exchange;

import java.util.BitSet;
import org.accrete.base.columns.ByteSink;
import org.accrete.base.columns.Packing;
import org.accrete.base.columns.Selection;
import org.accrete.base.columns.Symbols;
import org.accrete.engine.termination.Ledger;

/** Packs batches into one frame for each node, and accounts for each batch as it goes. */
final class Shipper {
  private static final int FRAME_BYTES = 64 << 10;

  private final Routes routes;
  private final Credits credits;
  private final Ledger ledger;
  final Symbols symbols;
  private final ByteSink[] frames;
  private final BitSet started = new BitSet();
  private final long[] column;
  private long bytesSent;

  Shipper(Routes routes, Credits credits, Ledger ledger, Symbols symbols, int vectorRows) {
    this.routes = routes;
    this.credits = credits;
    this.ledger = ledger;
    this.symbols = symbols;
    frames = new ByteSink[routes.members()];
    column = new long[vectorRows];
  }

  /** Ships the first {@code count} of the rows that are chosen. */
  void ship(
      int partition,
      int number,
      Channel channel,
      int generation,
      long[][] rows,
      int[] chosen,
      int count) {
    int member = routes.owners()[partition];
    ByteSink frame = frameFor(member);
    int start = Frames.beginBatch(frame, partition, number, generation, count);
    for (int c = 0; c < rows.length; c++) {
      Selection.gather(rows[c], chosen, count, column);
      Packing.write(frame, channel.types().get(c), column, count, symbols);
    }
    credits.spend(member, channel.level(), Frames.endBatch(frame, start));
    ledger.sent(generation);
    if (frame.size() >= FRAME_BYTES) {
      post(member);
    }
  }

  /** Credit leaves at once, since its owner may be waiting for it. */
  void returnCredit(Batch batch, int level, int bytes) {
    Frames.writeCredit(frameFor(batch.member()), batch.worker(), level, bytes);
    post(batch.member());
  }

  /** Posts every frame that is started, and says how many there were. */
  int flush() {
    int posted = started.cardinality();
    for (int member = started.nextSetBit(0); member >= 0; member = started.nextSetBit(member)) {
      post(member);
    }
    return posted;
  }

  /** Bytes that have left this node since the last call. */
  long takeBytesSent() {
    long bytes = bytesSent;
    bytesSent = 0;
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
