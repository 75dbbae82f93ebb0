package org.accrete.control.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.accrete.control.state.Member;
import org.accrete.control.state.ReplicaSet;
import org.accrete.core.env.NodeId;

/**
 * Evens out ownership with as few handovers as it can, and to nodes that have the files if it can.
 */
final class OwnerBalancer {
  private final List<ReplicaSet> placement;
  private final List<NodeId> owners;

  /** How many partitions each node owns beyond its share; negative if it is short. */
  private final Map<NodeId, Integer> surplus;

  OwnerBalancer(List<ReplicaSet> placement, List<Member> willing, UsualSpeeds speeds) {
    this.placement = placement;
    this.owners = new ArrayList<>(placement.stream().map(ReplicaSet::owner).toList());
    surplus = OwnerShares.surplusOf(placement, willing, speeds);
  }

  /** By partition. */
  List<NodeId> owners() {
    handOver(replicaSet -> replicaSet.backups().stream());
    handOver(replicaSet -> replicaSet.formerHolders().stream());
    handOver(replicaSet -> replicaSet.cold().stream());
    handOver(_ -> surplus.keySet().stream());
    return owners;
  }

  private void handOver(Function<ReplicaSet, Stream<NodeId>> successors) {
    for (ReplicaSet replicaSet : placement) {
      NodeId owner = owners.get(replicaSet.partition());
      if (surplus(owner) > 0) {
        successors
            .apply(replicaSet)
            .filter(node -> surplus(node) < 0)
            .min(Comparator.comparingInt(this::surplus))
            .ifPresent(successor -> {
              owners.set(replicaSet.partition(), successor);
              surplus.merge(owner, -1, Integer::sum);
              surplus.merge(successor, 1, Integer::sum);
            });
      }
    }
  }

  private int surplus(NodeId node) {
    return surplus.getOrDefault(node, 0);
  }
}
