package org.accrete.server.http;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.accrete.core.query.FairShare;

/** Connections or bytes of which each analyst may hold a {@link FairShare}. Safe for any thread. */
final class SharedLimit {
  private final long capacity;
  private final long freeAmount;
  private final Map<String, Long> held = new HashMap<>();
  private long total;

  /** Up to {@code freeAmount} at a time is not counted, so small requests never wait. */
  SharedLimit(long capacity, long freeAmount) {
    this.capacity = capacity;
    this.freeAmount = freeAmount;
  }

  /** Whether the analyst got the amount within the timeout. */
  synchronized boolean acquire(String analyst, long amount, Duration timeout)
      throws InterruptedException {
    long cost = cost(amount);
    long deadline = System.nanoTime() + timeout.toNanos();
    while (cost > 0 && !fits(held.getOrDefault(analyst, 0L), cost)) {
      if (deadline - System.nanoTime() <= 0) {
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
    }
    add(analyst, cost);
    return true;
  }

  synchronized void release(String analyst, long amount) {
    add(analyst, -cost(amount));
    notifyAll();
  }

  private boolean fits(long own, long cost) {
    return own == 0 ? total < capacity : FairShare.allows(own + cost, total + cost, capacity);
  }

  private void add(String analyst, long cost) {
    held.merge(analyst, cost, Long::sum);
    total += cost;
  }

  /** Even the largest request leaves room for another analyst's. */
  private long cost(long amount) {
    return amount <= freeAmount ? 0 : Math.min(amount, capacity * 2 / 3);
  }
}
