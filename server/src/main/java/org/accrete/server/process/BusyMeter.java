package org.accrete.server.process;

import java.util.function.LongSupplier;

/**
 * Tells whether some threads have lately been busy for most of the time. Time in which they wanted
 * a processor and were kept from it counts as busy. Safe for any thread.
 */
final class BusyMeter {
  private static final long WINDOW_NANOS = 50_000_000;
  private static final double BUSY_FRACTION = 0.5;
  private static final long MEMORY_NANOS = 4 * WINDOW_NANOS;

  private final LongSupplier meanIdleNanos;
  private volatile long windowStartNanos;
  private long idleAtStartNanos;
  private volatile boolean busy;
  private volatile double share;

  /** {@code meanIdleNanos} gives the time that the threads have been idle so far, on average. */
  BusyMeter(LongSupplier meanIdleNanos, long nowNanos) {
    this.meanIdleNanos = meanIdleNanos;
    windowStartNanos = nowNanos;
  }

  boolean isBusy(long nowNanos) {
    endWindowIfDue(nowNanos);
    return busy;
  }

  /** The busy share of the time, smoothed over the last few windows. */
  double share(long nowNanos) {
    endWindowIfDue(nowNanos);
    return share;
  }

  private void endWindowIfDue(long nowNanos) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      endWindow(nowNanos);
    }
  }

  private synchronized void endWindow(long nowNanos) {
    long lengthNanos = nowNanos - windowStartNanos;
    if (lengthNanos >= WINDOW_NANOS) {
      long idleNanos = meanIdleNanos.getAsLong();
      double latest = Math.clamp(1 - (double) (idleNanos - idleAtStartNanos) / lengthNanos, 0, 1);
      busy = latest > BUSY_FRACTION;
      share += (latest - share) * Math.min(1, (double) lengthNanos / MEMORY_NANOS);
      idleAtStartNanos = idleNanos;
      windowStartNanos = nowNanos;
    }
  }
}
