package org.accrete.control.tree;

import org.accrete.control.port.HeartbeatSettings;
import org.accrete.core.env.Scheduler;

/**
 * Counts only the time for which this node was running. A node that was paused, or starved of
 * processors, heard nothing through its own fault, and must not hold that against others.
 */
public final class PauseFreeClock {
  private final Scheduler scheduler;
  private final long longestStepNanos;
  private long readAt;
  private long awakeNanos;
  private long longestGapNanos;

  /** Makes a clock that must be read at least once a heartbeat. */
  public PauseFreeClock(Scheduler scheduler, HeartbeatSettings timings) {

    this.scheduler = scheduler;
    this.longestStepNanos = timings.heartbeatNanos();
    this.readAt = scheduler.nanos();
  }

  public long nanos() {
    long now = scheduler.nanos();
    awakeNanos += Math.min(now - readAt, longestStepNanos);
    longestGapNanos = Math.max(longestGapNanos, now - readAt);
    readAt = now;
    return awakeNanos;
  }

  /** The longest real time between two readings, since this was last asked. */
  public long takeLongestGapNanos() {
    long gapNanos = longestGapNanos;
    longestGapNanos = 0;
    return gapNanos;
  }
}
