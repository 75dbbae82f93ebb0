package org.accrete.control.leadership;

import org.accrete.control.state.ClusterTime;

/**
 * The time by which queries are measured and things expire. It goes on from the last commit by
 * monotonic clocks, so a leader with a wrong date cannot fail a query or delete a result.
 *
 * <p>A leader that has itself restarted asks the coordinators that have not. If there are none,
 * only wall clocks know how long it was down. They are believed up to half a minute. The rest of a
 * longer outage makes nothing expire. It is only reported, and only if the nodes' clocks agree. A
 * clock that differs from most others by more than half a minute is not believed at all.
 */
final class ClusterClock {
  private static final long LONGEST_OUTAGE_MILLIS = 30_000;

  private static final long AGREEING_CLOCKS_MILLIS = 2_000;

  private final LeaderContext context;
  private final long lastMillis;
  private final long startNanos;
  private long startMillis;

  /** How far the clock is behind, by the word of two wall clocks or of a coordinator. */
  private long outageMillis;

  /** What the wall clocks say beyond that. */
  private long longerByMillis;

  /** Whether a coordinator that has not restarted has timed the outage. */
  private boolean confirmed;

  private int agreeingClocks;
  private int disagreeingClocks;

  /** Those of the disagreeing clocks that are off by more than any outage that is believed. */
  private int distantClocks;

  /** Goes on from the last committed change, which a restarted node has only replayed. */
  ClusterClock(LeaderContext context, ClusterTime last, boolean restarted) {
    this.context = context;
    lastMillis = last.millis();
    startNanos = context.scheduler().nanos();
    long wallMillis = restarted ? context.wallClock().millis() - last.wallMillis() : 0;
    long idleMillis = context.committedState().idleNanos() / 1_000_000;
    outageMillis = Math.max(0, Math.min(wallMillis, LONGEST_OUTAGE_MILLIS) - idleMillis);
    longerByMillis = Math.max(0, wallMillis - idleMillis - outageMillis);
    startMillis = lastMillis + idleMillis;
  }

  /** A coordinator that has not restarted applied the last change so long ago. */
  void boundOutage(long idleNanos) {
    long mostMillis = lastMillis + idleNanos / 1_000_000 - millis();
    confirmed |= mostMillis <= outageMillis;
    outageMillis = Math.clamp(mostMillis, 0, outageMillis);
    longerByMillis = Math.clamp(mostMillis - outageMillis, 0, longerByMillis);
  }

  void compareWith(long peersWallMillis) {
    long apartMillis = Math.abs(peersWallMillis - context.wallClock().millis());
    if (apartMillis <= AGREEING_CLOCKS_MILLIS) {
      agreeingClocks++;
    } else {
      disagreeingClocks++;
      distantClocks += apartMillis > LONGEST_OUTAGE_MILLIS ? 1 : 0;
    }
  }

  /** How much of the outage {@link #skipOutage} leaves out, as far as that is known. */
  long uncountedMillis() {
    return agreeingClocks > disagreeingClocks ? longerByMillis : 0;
  }

  /** Moves the clock on by the time that this node was down, and says how far. */
  long skipOutage() {
    boolean believed = confirmed || 2 * distantClocks <= agreeingClocks + disagreeingClocks;
    long skipped = believed ? outageMillis : 0;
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
