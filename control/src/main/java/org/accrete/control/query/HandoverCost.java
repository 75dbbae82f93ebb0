package org.accrete.control.query;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.accrete.control.state.Member;
import org.accrete.core.env.NodeId;

/** What evening out the placement after a query's last fault has cost it, and is not yet logged. */
final class HandoverCost {
  /** The query's whole history is logged again each time. */
  private static final long MOST_UNSAVED_MILLIS = 5_000;

  private static final long LEAST_SAVED_MILLIS = 500;

  private boolean accruing;
  private boolean paused;
  private long lastMillis;
  private double unsavedMillis;

  /** The members at the last look, if no partition was then to move. */
  private List<Member> membersAtRest = List.of();

  /** Whether there has been a moment since then in which nothing was being redone or copied. */
  private boolean hasRecovered;

  void begin(long nowMillis) {
    membersAtRest = List.of();
    accruing = true;
    lastMillis = nowMillis;
  }

  void end() {
    accruing = false;
  }

  boolean isAccruing() {
    return accruing;
  }

  /**
   * Whether the placement had come to rest after the fault, and a node has since been added or
   * drained. What that costs is not due to the fault, until a node that was away returns.
   */
  boolean followsResizing(Collection<Member> members) {
    List<NodeId> away = ids(membersAtRest, member -> !member.live());
    Predicate<Member> staying = member -> !member.draining();
    return !membersAtRest.isEmpty()
        && !ids(members, staying).equals(ids(membersAtRest, staying))
        && ids(members, Member::live).stream().noneMatch(away::contains);
  }

  void noteMembers(Collection<Member> members, boolean atRest) {
    membersAtRest = atRest ? List.copyOf(members) : List.of();
    hasRecovered = false;
  }

  /** Takes whether nothing is being redone or copied now, and says whether that has been so. */
  boolean hasRecovered(boolean isCalm) {
    hasRecovered |= isCalm;
    return hasRecovered;
  }

  private static List<NodeId> ids(Collection<Member> members, Predicate<Member> chosen) {
    return members.stream().filter(chosen).map(Member::id).toList();
  }

  /** This fraction of the time since the last call, or since the stage began, was lost. */
  void accrue(long stageStartMillis, long nowMillis, double fraction) {
    unsavedMillis += fraction * (nowMillis - Math.max(lastMillis, stageStartMillis));
    lastMillis = nowMillis;
    paused = fraction == 0;
  }

  boolean isDueForSaving() {
    return !accruing || unsavedMillis >= (paused ? LEAST_SAVED_MILLIS : MOST_UNSAVED_MILLIS);
  }

  long take() {
    long millis = (long) Math.ceil(unsavedMillis);
    unsavedMillis = 0;
    return millis;
  }
}
