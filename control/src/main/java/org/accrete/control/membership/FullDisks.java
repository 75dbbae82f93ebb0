package org.accrete.control.membership;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Member;
import org.accrete.core.env.NodeId;

/**
 * The nodes that are spared from holding partitions because their disks are full. They stay
 * members, and supply their old copies until others have them. A new leader learns of them afresh.
 */
final class FullDisks {
  /** If more are full then so is the cluster, and moving their data would only fill the rest. */
  private static final int MOST_SPARED_DIVISOR = 4;

  private final WorkingState workingState;
  private final ReplicaTracker replicaTracker;
  private final Set<NodeId> spared = new TreeSet<>();

  FullDisks(WorkingState workingState, ReplicaTracker replicaTracker) {
    this.workingState = workingState;
    this.replicaTracker = replicaTracker;
  }

  /** The live members that may hold partitions: all of them, if the others are too few. */
  List<Member> eligible() {
    ClusterView view = workingState.state().view();
    return spared.isEmpty() || !canDoWithoutSpared(view)
        ? view.live()
        : view.live().stream().filter(member -> !spared.contains(member.id())).toList();
  }

  /** Takes back the nodes that have room, and says whether there were any. */
  boolean takeBack() {
    List<NodeId> roomy =
        spared.stream().filter(node -> !replicaTracker.full().containsKey(node)).toList();
    roomy.forEach(spared::remove);
    roomy.stream()
        .filter(replicaTracker::knows)
        .forEach(
            node -> workingState.logAfterCommit("node " + node + " has room on its disk again"));
    return !roomy.isEmpty();
  }

  /** Spares one more node if it is full and that can be afforded, and says why. */
  Optional<String> spareAnother() {
    ClusterView view = workingState.state().view();
    for (Map.Entry<NodeId, String> full : replicaTracker.full().entrySet()) {
      if (view.isLive(full.getKey()) && spared.add(full.getKey())) {
        if (canDoWithoutSpared(view) && isFew(view)) {
          return Optional.of(
              "node " + full.getKey() + " gave up its partitions: " + full.getValue());
        }
        spared.remove(full.getKey());
      }
    }
    return Optional.empty();
  }

  private boolean isFew(ClusterView view) {
    long hosts = view.hosts(view.liveIds().stream());
    return view.hosts(spared.stream()) <= Math.max(1, hosts / MOST_SPARED_DIVISOR);
  }

  private boolean canDoWithoutSpared(ClusterView view) {
    return view.hosts(
            view.live().stream()
                .filter(member -> !member.draining() && !spared.contains(member.id()))
                .map(Member::id))
        >= view.copies();
  }
}
