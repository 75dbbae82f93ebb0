package org.accrete.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.memory.HeapBudget;

/**
 * The frames that one link has yet to write. Any thread adds; the link's event loop takes.
 *
 * <p>Senders bound what they have in flight, so the limits here are reached only when a peer has
 * gone silent. Then new frames are refused, those that can be shed first.
 */
final class SendQueue {
  private static final int WRITE_BYTES = 128 << 10;

  /** Also room for a header and a receipt, in a write that is sized by what is queued. */
  private static final int OVERHEAD_BYTES = 64;

  /** What a link may hold however much the others do. */
  private static final long LINK_RESERVE_BYTES = 256 << 10;

  /** No large reply is queued behind more, since heartbeats wait behind it in turn. */
  private static final long REPLY_BACKLOG_BYTES = 4 << 20;

  @SuppressWarnings("ArrayRecordComponent")
  record Queued(FrameHeader header, byte[] frame) {
    long heapBytes() {
      return (long) frame.length + OVERHEAD_BYTES;
    }
  }

  private final Deque<Queued> frames = new ConcurrentLinkedDeque<>();
  private final AtomicLong bytes = new AtomicLong();
  private final HeapBudget heap;

  /** How much of the first frame has been taken; negative while its header has not. */
  private int taken = -1;

  SendQueue(HeapBudget heap) {
    this.heap = heap;
  }

  /**
   * Downloads, passes and checkpoint streams mend their own gaps, and calls are repeated, so losing
   * these frames costs no epoch.
   */
  static boolean isSheddable(Traffic traffic) {
    return traffic == Traffic.PARTS
        || traffic == Traffic.RANGES
        || traffic == Traffic.LINK_CHECKS
        || traffic == Traffic.FACT_LINK_CHECKS
        || traffic == Traffic.URGENT_LINK_CHECKS
        || traffic == Traffic.CHECKPOINTS
        || traffic == Traffic.LARGE_REPLIES
        || traffic == Traffic.SMALL_QUERIES;
  }

  boolean offer(Traffic traffic, byte[] frame) {
    long held = bytes.get();
    if (traffic.urgent() && isSheddable(traffic) && held > REPLY_BACKLOG_BYTES) {
      return false;
    }
    // One silent peer must leave room for the frames to the others.
    if (held > LINK_RESERVE_BYTES
        && (held > heap.leasableBytes() / 3 || !heap.mayQueue(isSheddable(traffic)))) {
      return false;
    }
    Queued queued = new Queued(FrameHeader.of(traffic, frame), frame);
    account(queued.heapBytes());
    frames.add(queued);
    return true;
  }

  /** Whether more frames could share a write with those that wait. */
  boolean isSmall() {
    return bytes.get() < WRITE_BYTES / 2;
  }

  boolean isEmpty() {
    return frames.isEmpty();
  }

  /**
   * The next bytes for the socket: many small frames together, or a slice of a large one.
   *
   * @param receipts asked once at most, for a receipt to go between two frames
   * @param onTaken gets each frame whose last byte is taken
   */
  ByteBuf take(
      ByteBufAllocator allocator, Supplier<Optional<Receipt>> receipts, Consumer<Queued> onTaken) {
    boolean hasAsked = false;
    ByteBuf out = allocator.ioBuffer((int) Math.min(WRITE_BYTES, bytes.get()));
    for (Queued next;
        out.writableBytes() >= Receipt.BYTES + FrameHeader.BYTES
            && (next = frames.peek()) != null; ) {
      if (taken < 0) {
        if (!hasAsked) {
          hasAsked = true;
          receipts.get().ifPresent(receipt -> receipt.writeTo(out));
        }
        out.writeBytes(next.header().encode());
        taken = 0;
      }
      int count = Math.min(out.writableBytes(), next.frame().length - taken);
      out.writeBytes(next.frame(), taken, count);
      taken += count;
      if (taken == next.frame().length) {
        removeFirst();
        onTaken.accept(next);
      }
    }
    return out;
  }

  /** A new connection begins with these frames, and then has the whole of the first that waits. */
  void putBack(List<Queued> again) {
    taken = -1;
    for (Queued frame : again.reversed()) {
      account(frame.heapBytes());
      frames.addFirst(frame);
    }
  }

  /** Drops everything, and says whether there was anything. */
  boolean clear() {
    boolean any = !isEmpty();
    while (!isEmpty()) {
      removeFirst();
    }
    return any;
  }

  private void removeFirst() {
    account(-frames.remove().heapBytes());
    taken = -1;
  }

  private void account(long change) {
    bytes.addAndGet(change);
    heap.addQueued(change);
  }
}
