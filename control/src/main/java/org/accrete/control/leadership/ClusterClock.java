package org.accrete.control.leadership;

import org.accrete.control.state.ClusterTime;

/**
 * The time by which queries are measured and things expire. It goes on from the last commit by
 * monotonic clocks, so a leader with a wrong date cannot fail a query or delete a result.
 *
 * <p>A leader that has itself restarted asks the coordinators that have not. If there are none,
 * only wall clocks know how long it was down. They are believed up to half a minute; the rest of a
 * longer outage is not counted.
 */
final class ClusterClock {
  private static final long LONGEST_OUTAGE_MILLIS = 30_000;

  private final LeaderContext context;
  private final long lastMillis;
  private final long startNanos;
  private long startMillis;

  /** How far the clock is behind, by the word of two wall clocks or of a coordinator. */
  private long outageMillis;

  /** Goes on from the last committed change, which a restarted node has only replayed. */
  ClusterClock(LeaderContext context, ClusterTime last, boolean restarted) {
    this.context = context;
    lastMillis = last.millis();
    startNanos = context.scheduler().nanos();
    long wallMillis = restarted ? context.wallClock().millis() - last.wallMillis() : 0;
    long idleMillis = context.committedState().idleNanos() / 1_000_000;
    outageMillis = Math.max(0, Math.min(wallMillis, LONGEST_OUTAGE_MILLIS) - idleMillis);
    startMillis = lastMillis + idleMillis;
  }

  /** A coordinator that has not restarted applied the last change so long ago. */
  void boundOutage(long idleNanos) {
    outageMillis = Math.clamp(lastMillis + idleNanos / 1_000_000 - millis(), 0, outageMillis);
  }

  /** Moves the clock on by the time that this node was down, and says how far. */
  long skipOutage() {
    long skipped = outageMillis;
    startMillis += skipped;
    outageMillis = 0;
    return skipped;
  }

  long millis() {
    return startMillis + (context.scheduler().nanos() - startNanos) / 1_000_000;
  }

  ClusterTime now() {
    return new ClusterTime(millis(), context.wallClock().millis());
  }
}
