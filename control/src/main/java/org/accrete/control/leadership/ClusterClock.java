package org.accrete.control.leadership;

import org.accrete.control.state.ClusterTime;

/**
 * The time by which queries are measured and things expire. It goes on from the last commit by
 * monotonic clocks, so a leader with a wrong date cannot fail a query or delete a result.
 *
 * <p>Only wall clocks know how long the leader itself was down. They are believed up to half a
 * minute; the rest of a longer outage is not counted.
 */
final class ClusterClock {
  private static final long LONGEST_OUTAGE_MILLIS = 30_000;

  private final LeaderContext context;
  private final long startMillis;
  private final long startNanos;
  private final long guessedMillis;

  /** Goes on from the last committed change, which a restarted node has only replayed. */
  ClusterClock(LeaderContext context, ClusterTime last, boolean restarted) {
    this.context = context;
    startNanos = context.scheduler().nanos();
    long outageMillis = restarted ? context.wallClock().millis() - last.wallMillis() : 0;
    long idleMillis = context.committedState().idleNanos() / 1_000_000;
    guessedMillis = Math.max(0, Math.min(outageMillis, LONGEST_OUTAGE_MILLIS) - idleMillis);
    startMillis = last.millis() + idleMillis + guessedMillis;
  }

  /** How far this term moved the clock on the word of two wall clocks, which may disagree. */
  long guessedMillis() {
    return guessedMillis;
  }

  long millis() {
    return startMillis + (context.scheduler().nanos() - startNanos) / 1_000_000;
  }

  ClusterTime now() {
    return new ClusterTime(millis(), context.wallClock().millis());
  }
}
