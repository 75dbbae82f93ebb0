package org.accrete.runtime.port;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.Replicas;

/**
 * Everything that the coordinators have committed and the engine needs. The engine is told the
 * whole of it after each change, and works out what to start, stop and recover.
 *
 * <p>The epoch must rise whenever the leader, the members or an owner changes, a member restarts,
 * or a frame between members may have been lost. Backups may change within an epoch.
 *
 * @param leader sends the waves; one of the members
 * @param members the nodes that take part in this epoch, in the same order everywhere
 * @param placement by partition; its length never changes while any table exists
 */
public record ClusterOrders(
    long epoch,
    NodeId leader,
    List<NodeId> members,
    List<Replicas> placement,
    List<StageOrder> stages,
    TakeoverCost takeover) {
  public ClusterOrders(
      long epoch,
      NodeId leader,
      List<NodeId> members,
      List<Replicas> placement,
      List<StageOrder> stages) {
    this(epoch, leader, members, placement, stages, TakeoverCost.UNSHARED);
  }

  public Set<NodeId> owners() {
    return placement.stream().map(Replicas::owner).collect(Collectors.toSet());
  }
}
