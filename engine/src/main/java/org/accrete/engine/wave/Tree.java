package org.accrete.engine.wave;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.accrete.base.world.NodeId;
import org.accrete.engine.port.Orders;

/** One node's neighbours in the tree of an epoch's members, whose root is the leader. */
record Tree(Optional<NodeId> parent, List<NodeId> children) {
  /** Three levels reach 1,000 nodes. */
  private static final int FAN_OUT = 16;

  static Tree around(NodeId self, Orders orders) {
    List<NodeId> members = orders.members();
    int size = members.size();
    int root = members.indexOf(orders.leader());
    int place = Math.floorMod(members.indexOf(self) - root, size);
    return new Tree(
        place == 0
            ? Optional.empty()
            : Optional.of(members.get(((place - 1) / FAN_OUT + root) % size)),
        IntStream.range(place * FAN_OUT + 1, Math.min(size, (place + 1) * FAN_OUT + 1))
            .mapToObj(child -> members.get((child + root) % size))
            .toList());
  }
}
