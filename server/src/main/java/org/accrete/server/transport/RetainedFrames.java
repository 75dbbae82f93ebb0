package org.accrete.server.transport;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.accrete.core.memory.HeapBudget;

/**
 * The sender's end of a stream of facts: the frames that were written and have no {@link Receipt}
 * yet. They are the senders' own arrays, and not copies. Safe for any thread.
 *
 * <p>Invariant: frames are numbered in the order of writing, those below {@code receipt.frames()}
 * have arrived, and the last ones are kept. When the node's {@link Budget} is spent, a link that
 * writes lets its oldest go. That costs nothing unless they then turn out not to have arrived, and
 * it leaves the room to the links that are stuck.
 */
final class RetainedFrames {
  /** What all links of a node may retain together. It counts as queued, and gives way first. */
  static final class Budget {
    private static final int HEAP_PER_RETAINED = 8;

    private final HeapBudget heap;
    private final AtomicLong bytes = new AtomicLong();

    Budget(HeapBudget heap) {
      this.heap = heap;
    }

    long bytes() {
      return bytes.get();
    }

    private boolean isOverdrawn() {
      return bytes.get() > heap.leasableBytes() / HEAP_PER_RETAINED || !heap.mayQueue(true);
    }

    private void add(long change) {
      bytes.addAndGet(change);
      heap.addQueued(change);
    }
  }

  private final Budget budget;
  private final Deque<SendQueue.Queued> kept = new ArrayDeque<>();
  private Receipt receipt = Receipt.NONE;
  private long written;

  RetainedFrames(Budget budget) {
    this.budget = budget;
  }

  synchronized void add(SendQueue.Queued frame) {
    written++;
    kept.add(frame);
    budget.add(frame.heapBytes());
    while (!kept.isEmpty() && budget.isOverdrawn()) {
      keepLast(kept.size() - 1);
    }
  }

  /** Receipts come by two ways, so one may be stale, or be of an earlier stream. */
  synchronized void confirm(Receipt next) {
    if (isPossible(next)) {
      receipt = next;
      keepLast(written - next.frames());
    }
  }

  synchronized Receipt lastReceipt() {
    return receipt;
  }

  synchronized boolean awaitsReceipt() {
    return receipt.frames() < written;
  }

  /**
   * Goes on from the listener's answer, and gives back the frames to write again. It is empty if
   * some are lost: they were let go, or the listener is another process, which may not have been
   * the one to miss them.
   */
  synchronized Optional<List<SendQueue.Queued>> resume(Receipt answer) {
    confirm(answer);
    Optional<List<SendQueue.Queued>> missing =
        Optional.of(List.copyOf(kept))
            .filter(frames ->
                receipt.equals(answer)
                    ? frames.size() == written - answer.frames()
                    : !awaitsReceipt());
    beginAt(answer);
    return missing;
  }

  /** Ends the stream for good, and says whether that may lose a frame. */
  synchronized boolean abandon() {
    boolean lost = awaitsReceipt();
    beginAt(Receipt.NONE);
    return lost;
  }

  private boolean isPossible(Receipt next) {
    return next.stream() == receipt.stream()
        && next.frames() >= receipt.frames()
        && next.frames() <= written;
  }

  private void beginAt(Receipt start) {
    keepLast(0);
    receipt = start;
    written = start.frames();
  }

  private void keepLast(long count) {
    long freed = 0;
    while (kept.size() > count) {
      freed += kept.remove().heapBytes();
    }
    budget.add(-freed);
  }
}
