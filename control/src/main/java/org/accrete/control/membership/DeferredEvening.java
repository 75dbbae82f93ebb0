package org.accrete.control.membership;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.accrete.control.placement.Placement;
import org.accrete.control.state.Member;
import org.accrete.control.state.ReplicaSet;
import org.accrete.core.env.ClusterSize;
import org.accrete.core.env.NodeId;

/**
 * Says for how long evening out should leave running queries alone. Among many nodes it gains them
 * little, while its copies load a few nodes, its epochs stop all, and it gives back what {@link
 * BacklogMoves} have taken. A drain, or a node that has joined, is not kept waiting.
 *
 * <p>The wait counts from when the placement became uneven, so a run of faults cannot prolong it.
 */
final class DeferredEvening {
  private final Set<NodeId> resting = new HashSet<>();
  private long unevenSinceMillis;
  private long waitMillis;

  /** Whether a node that was sick may stay without work during the wait. If so, notes that. */
  boolean letsRest(NodeId node, List<Member> eligible) {
    if (!ClusterSize.isLarge(eligible.size())) {
      return false;
    }
    resting.add(node);
    return true;
  }

  void beginWaiting(long nowMillis) {
    unevenSinceMillis = nowMillis;
  }

  void aim(List<ReplicaSet> now, List<ReplicaSet> target, List<Member> eligible) {
    Set<NodeId> owners = HandoverScheduler.owners(now);
    resting.removeAll(owners);
    boolean canWait =
        ClusterSize.isLarge(eligible.size())
            && eligible.stream().noneMatch(Member::draining)
            && target.stream()
                .map(ReplicaSet::owner)
                .allMatch(node -> owners.contains(node) || resting.contains(node))
            && !Placement.isWorthAnEpoch(now, target, eligible);
    waitMillis = canWait ? ClusterSize.repairWaitMillis(eligible.size()) : 0;
  }

  /** How much of the wait is left after that moment; not positive if none is. */
  long millisAfter(long millis) {
    return unevenSinceMillis + waitMillis - millis;
  }
}
