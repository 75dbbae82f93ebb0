package org.accrete.control.membership;

/** A multiple of the worst delay lately seen, which fades. */
final class DecayingDelayBound {
  private static final int TIMES_WORST = 4;
  private static final double HALF_LIFE_NANOS = 10e9;

  private final long mostNanos;
  private long nanos;
  private long setAt;

  DecayingDelayBound(long firstNanos, long mostNanos, long now) {
    this.nanos = firstNanos;
    this.mostNanos = mostNanos;
    this.setAt = now;
  }

  void observe(long delayNanos, long now) {
    if (TIMES_WORST * delayNanos > nanos(now)) {
      nanos = Math.min(mostNanos, TIMES_WORST * delayNanos);
      setAt = now;
    }
  }

  long nanos(long now) {
    return (long) (nanos * StrictMath.pow(0.5, (now - setAt) / HALF_LIFE_NANOS));
  }
}
