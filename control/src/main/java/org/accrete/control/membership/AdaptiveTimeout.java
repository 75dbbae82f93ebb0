package org.accrete.control.membership;

import org.accrete.control.port.Timings;

/** How long silence is tolerated: longer while members have lately been seen to answer late. */
final class AdaptiveTimeout {
  private static final double HALF_LIFE_NANOS = 20e9;
  private static final int MOST_TIMES_USUAL = 4;

  private final Timings timings;
  private long worstNanos;
  private long worstAt;

  AdaptiveTimeout(Timings timings) {
    this.timings = timings;
  }

  void observe(long waitedNanos, long now) {
    worstNanos = Math.max(remembered(now), waitedNanos);
    worstAt = now;
  }

  long nanos(long now) {
    return Math.clamp(
        timings.suspicionNanos() + 2 * remembered(now),
        timings.silenceNanos(),
        MOST_TIMES_USUAL * timings.silenceNanos());
  }

  private long remembered(long now) {
    return (long) (worstNanos * StrictMath.pow(0.5, (now - worstAt) / HALF_LIFE_NANOS));
  }
}
