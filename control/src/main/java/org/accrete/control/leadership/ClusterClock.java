package org.accrete.control.leadership;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.control.state.ClusterTime;
import org.accrete.core.env.NodeId;

/**
 * The time by which queries are measured and things expire. It goes on from the last commit by
 * monotonic clocks, so a leader with a wrong date cannot fail a query or delete a result.
 *
 * <p>A leader that has itself restarted asks the coordinators that have not. If there are none,
 * only wall clocks know how long it was down. Its own is believed up to half a minute, unless it
 * differs from most others by more than that. Clocks that are out of step prove no longer outage,
 * nor any part of one. The rest of the outage makes nothing expire, and is only reported.
 */
final class ClusterClock {
  private static final long LONGEST_OUTAGE_MILLIS = 30_000;

  private static final long AGREEING_CLOCKS_MILLIS = 2_000;

  private final LeaderContext context;
  private final long lastMillis;
  private final long startNanos;
  private long startMillis;

  /** How far the clock is behind, by this node's wall clock. */
  private final long ownOutageMillis;

  /** The same by the wall clock of each node that has answered, and of this one. */
  private final Map<NodeId, Long> outageMillisByNode = new HashMap<>();

  /** The most that it can be behind, by the word of nodes that have not restarted. */
  private long mostOutageMillis;

  /** Whether one of those is a coordinator, whose word is then exact. */
  private boolean isWitnessed;

  private final Optional<Long> lastAheadMillis;

  /**
   * How far the wall clocks of most hosts are ahead of this node's monotonic one, if they agree.
   */
  private Optional<Long> agreedOffsetMillis = Optional.empty();

  /** Goes on from the last committed change, which a restarted node has only replayed. */
  ClusterClock(LeaderContext context, ClusterTime last, boolean restarted) {
    this.context = context;
    lastMillis = last.millis();
    lastAheadMillis = last.wallAheadMillis();
    startNanos = context.scheduler().nanos();
    long idleMillis = context.committedState().idleNanos() / 1_000_000;
    startMillis = lastMillis + idleMillis;
    ownOutageMillis = context.wallClock().millis() - last.wallMillis() - idleMillis;
    outageMillisByNode.put(context.self().id(), ownOutageMillis);
    mostOutageMillis = restarted ? Long.MAX_VALUE : 0;
  }

  /** A node that has not restarted applied the last change so long ago, or else started then. */
  void boundOutage(long idleNanos, boolean isCoordinator) {
    isWitnessed |= isCoordinator;
    mostOutageMillis =
        Math.clamp(lastMillis + idleNanos / 1_000_000 - millis(), 0, mostOutageMillis);
  }

  void compareWith(NodeId peer, long wallMillis) {
    outageMillisByNode.put(peer, ownOutageMillis + wallMillis - context.wallClock().millis());
  }

  void setAgreedDate(Optional<Long> wallMillis) {
    agreedOffsetMillis = wallMillis.map(date -> date - monotonicMillis());
  }

  /** How much of the outage {@link #skipOutage} leaves out, as far as that is known. */
  long uncountedMillis(NodeId formerLeader) {
    long outageMillis =
        isWitnessed
            ? mostOutageMillis
            : betweenAgreedDates().orElseGet(() -> sinceLeadersDate(formerLeader));
    return Math.max(0, Math.min(outageMillis, mostOutageMillis) - believedOutageMillis());
  }

  /** The outage, if most wall clocks agreed both before it and after it. */
  private Optional<Long> betweenAgreedDates() {
    return lastAheadMillis
        .flatMap(ahead -> agreedOutageMillis().map(millis -> millis + ahead))
        .filter(millis -> millis >= -AGREEING_CLOCKS_MILLIS);
  }

  /**
   * The last change was dated by the former leader's wall clock. That clock times the outage unless
   * it has jumped since, and those of most nodes do unless it was wrong. A wrong reading is
   * probably negative or too long, so the shorter of the two counts.
   */
  private long sinceLeadersDate(NodeId formerLeader) {
    Optional<Long> agreed = agreedOutageMillis();
    Optional<Long> former =
        Optional.ofNullable(outageMillisByNode.get(formerLeader))
            .filter(millis -> agreed.isPresent() || millis <= LONGEST_OUTAGE_MILLIS);
    return Stream.concat(agreed.stream(), former.stream())
        .filter(millis -> millis >= -AGREEING_CLOCKS_MILLIS)
        .min(Long::compare)
        .orElse(0L);
  }

  /** Moves the clock on by the time that this node was down, and says how far. */
  long skipOutage() {
    long skipped = believedOutageMillis();
    startMillis += skipped;
    mostOutageMillis = 0;
    return skipped;
  }

  long millis() {
    return startMillis + (context.scheduler().nanos() - startNanos) / 1_000_000;
  }

  ClusterTime now() {
    long wallMillis = context.wallClock().millis();
    return new ClusterTime(
        millis(),
        wallMillis,
        agreedOffsetMillis.map(offset -> wallMillis - monotonicMillis() - offset));
  }

  private long monotonicMillis() {
    return context.scheduler().nanos() / 1_000_000;
  }

  private long believedOutageMillis() {
    long shortest = Math.min(ownOutageMillis, betweenAgreedDates().orElse(Long.MAX_VALUE));
    long claimed =
        Math.max(0, Math.min(shortest, LONGEST_OUTAGE_MILLIS - (startMillis - lastMillis)));
    if (mostOutageMillis <= claimed) {
      return mostOutageMillis;
    }
    if (ownOutageMillis > LONGEST_OUTAGE_MILLIS
        && outageMillisByNode.size() > 1
        && agreedOutageMillis().isEmpty()) {
      return 0;
    }
    long distantClocks =
        outageMillisByNode.values().stream()
            .filter(millis -> Math.abs(millis - ownOutageMillis) > LONGEST_OUTAGE_MILLIS)
            .count();
    return 2 * distantClocks < outageMillisByNode.size() ? claimed : 0;
  }

  /** What most of the wall clocks say, and at least two. */
  private Optional<Long> agreedOutageMillis() {
    List<Long> all = outageMillisByNode.values().stream().sorted().toList();
    long median = all.get(all.size() / 2);
    long agreeing =
        all.stream().filter(millis -> Math.abs(millis - median) <= AGREEING_CLOCKS_MILLIS).count();
    return Optional.of(median).filter(_ -> agreeing > Math.max(1, all.size() / 2));
  }
}
