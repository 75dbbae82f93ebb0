package org.accrete.server.process;

import java.util.function.LongSupplier;

/**
 * Tells whether some threads have lately been busy for most of the time. Time in which they wanted
 * a processor and were kept from it counts as busy. Safe for any thread.
 */
final class BusyMeter {
  private static final long WINDOW_NANOS = 50_000_000;
  private static final double BUSY_FRACTION = 0.5;

  private final LongSupplier meanIdleNanos;
  private volatile long windowStartNanos;
  private long idleAtStartNanos;
  private volatile boolean busy;

  /** {@code meanIdleNanos} gives the time that the threads have been idle so far, on average. */
  BusyMeter(LongSupplier meanIdleNanos, long nowNanos) {
    this.meanIdleNanos = meanIdleNanos;
    windowStartNanos = nowNanos;
  }

  boolean isBusy(long nowNanos) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      endWindow(nowNanos);
    }
    return busy;
  }

  private synchronized void endWindow(long nowNanos) {
    long lengthNanos = nowNanos - windowStartNanos;
    if (lengthNanos >= WINDOW_NANOS) {
      long idleNanos = meanIdleNanos.getAsLong();
      busy = idleNanos - idleAtStartNanos < (1 - BUSY_FRACTION) * lengthNanos;
      idleAtStartNanos = idleNanos;
      windowStartNanos = nowNanos;
    }
  }
}
