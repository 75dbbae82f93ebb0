package org.accrete.control.query;

import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;
import org.accrete.control.membership.Rebalancer;
import org.accrete.control.state.Member;
import org.accrete.core.env.NodeId;

/** What evening out the placement after a query's last fault has cost it, and is not yet logged. */
final class HandoverCost {
  /** The query's whole history is logged again each time. */
  private static final long MOST_UNSAVED_MILLIS = 5_000;

  private static final long LEAST_SAVED_MILLIS = 500;

  /** Only workers with facts to fire report their copying, so a shorter lull proves nothing. */
  private static final long CALM_MILLIS = 3_000;

  private boolean accruing;
  private boolean paused;
  private long lastMillis;
  private double unsavedMillis;

  /** Whether partitions have yet to move because of the fault. */
  private boolean isUneven;

  private boolean isOwed;
  private long calmSinceMillis;
  private Set<NodeId> away = Set.of();

  void begin(long nowMillis) {
    accruing = true;
    isUneven = true;
    isOwed = true;
    lastMillis = nowMillis;
    calmSinceMillis = nowMillis;
  }

  boolean isAccruing() {
    return accruing;
  }

  /**
   * The fault is paid for once its partitions have moved, and nothing is redone or copied. Later
   * moves serve a slow, added or drained node, until a node that was away returns.
   *
   * @param isBusy whether anything is being redone, or copied for a new backup
   */
  void follow(Collection<Member> members, Rebalancer rebalancer, boolean isBusy, long nowMillis) {
    if (members.stream().anyMatch(member -> member.live() && away.contains(member.id()))) {
      isUneven = true;
      isOwed = true;
    }
    away =
        members.stream()
            .filter(each -> !each.live() && !each.retired())
            .map(Member::id)
            .collect(Collectors.toSet());
    // Without the lost node, moves that make no stage quicker are only housekeeping.
    isUneven &= away.isEmpty() ? rebalancer.moving() > 0 : rebalancer.wastedFraction() > 0;
    if (isUneven || isBusy) {
      calmSinceMillis = nowMillis;
    } else if (rebalancer.isSettled()) {
      accruing = false;
    }
    isOwed &= nowMillis - calmSinceMillis < CALM_MILLIS;
  }

  boolean isOwed() {
    return isOwed;
  }

  boolean isUneven() {
    return isUneven;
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
