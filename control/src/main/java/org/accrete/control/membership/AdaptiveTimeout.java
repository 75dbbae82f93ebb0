package org.accrete.control.membership;

import org.accrete.control.port.HeartbeatSettings;

/**
 * The failure timeout: how long silence is tolerated. It starts from the floor that the operator
 * set, and is longer while answers have lately been late. Safe for any thread.
 */
public final class AdaptiveTimeout {
  private static final double HALF_LIFE_NANOS = 20e9;
  private static final int MOST_TIMES_USUAL = 4;

  private final HeartbeatSettings timings;
  private long worstNanos;
  private long worstAt;

  public AdaptiveTimeout(HeartbeatSettings timings) {
    this.timings = timings;
  }

  public synchronized void observe(long waitedNanos, long now) {
    worstNanos = Math.max(remembered(now), waitedNanos);
    worstAt = now;
  }

  public synchronized long nanos(long now) {
    return Math.clamp(
        timings.suspicionNanos() + 2 * remembered(now),
        timings.silenceNanos(),
        MOST_TIMES_USUAL * timings.silenceNanos());
  }

  private long remembered(long now) {
    return worstNanos == 0
        ? 0
        : (long) (worstNanos * StrictMath.pow(0.5, Math.max(0, now - worstAt) / HALF_LIFE_NANOS));
  }
}
