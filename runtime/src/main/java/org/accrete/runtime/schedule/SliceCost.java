package org.accrete.runtime.schedule;

/**
 * What the slice that is under way has taken, and what its present window of keys has. A crash
 * would repeat all of it.
 */
final class SliceCost {
  /** A longer gap between steps is a pause or a suspension, which must not have work given up. */
  private static final long LONGEST_STEP_NANOS = 2_000_000_000L;

  long nanos;
  long keyNanos;
  long keyWork;
  long bytesBeforeKey;
  private long windowNanos;
  private long steppedNanos;

  SliceCost(long nowNanos) {
    steppedNanos = nowNanos;
  }

  void step(long nowNanos) {
    long gapNanos = Math.min(nowNanos - steppedNanos, LONGEST_STEP_NANOS);
    steppedNanos = nowNanos;
    nanos += gapNanos;
    keyNanos += gapNanos;
    windowNanos += gapNanos;
  }

  void beginWindow() {
    windowNanos = 0;
  }

  /** What the key will take, if so much of it in this window has been begun. */
  long expectedKeyNanos(double begun) {
    return windowNanos < SliceLimits.TELLING_NANOS
        ? keyNanos
        : keyNanos + (long) (windowNanos * (1 / begun - 1));
  }

  /** The slice's aggregates take so many bytes. */
  void beginKey(long bytes) {
    keyNanos = 0;
    keyWork = 0;
    bytesBeforeKey = bytes;
  }
}
