package org.accrete.server.transport;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The writes of facts that all of a node's links may make in a second. Safe for any thread.
 *
 * <p>A node with time to spare sends each row as soon as it has it, and its peers pay for each
 * packet whether or not they have time. So the slowest node, which every stage waits for, would
 * spend its core on the others' packets. Over budget, each link waits after a write for as long as
 * the node is in debt. That settles where the busy links together just keep to the budget, and a
 * link that has been quiet is not held back at all.
 */
final class WriteRateLimiter {
  /** What a node that has been quiet may spend at once. */
  private static final long SAVINGS_NANOS = 50_000_000;

  static final long LONGEST_REST_NANOS = 50_000_000;

  private final long nanosPerWrite;
  private final AtomicLong paidUntilNanos;

  WriteRateLimiter(int writesPerSecond, long nowNanos) {
    nanosPerWrite = 1_000_000_000 / writesPerSecond;
    paidUntilNanos = new AtomicLong(nowNanos - SAVINGS_NANOS);
  }

  /** Pays for one write, and says how long its link should wait. */
  long spend(long nowNanos) {
    return spend(nowNanos, nanosPerWrite);
  }

  /** The same for a node whose workers have time to spare, which can afford twice the writes. */
  long spendHalf(long nowNanos) {
    return spend(nowNanos, nanosPerWrite / 2);
  }

  private long spend(long nowNanos, long costNanos) {
    long paidUntil =
        paidUntilNanos.updateAndGet(before ->
            nowNanos
                + Math.clamp(before - nowNanos + costNanos, -SAVINGS_NANOS, LONGEST_REST_NANOS));
    return Math.max(0, paidUntil - nowNanos);
  }
}
