package org.accrete.engine.wave;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.accrete.base.world.NodeId;
import org.accrete.engine.port.Orders;

/** One node's neighbours in the tree of an epoch's members, whose root is the leader. */
record Tree(Optional<NodeId> parent, List<NodeId> children) {
  /** Three levels reach 1,000 nodes. */
  private static final int MOST_CHILDREN = 16;

  static Tree around(NodeId self, Orders orders) {
    List<NodeId> members = orders.members();
    int size = members.size();
    int fanOut = fanOut(size);
    int root = members.indexOf(orders.leader());
    int place = Math.floorMod(members.indexOf(self) - root, size);
    return new Tree(
        place == 0
            ? Optional.empty()
            : Optional.of(members.get(((place - 1) / fanOut + root) % size)),
        IntStream.range(place * fanOut + 1, Math.min(size, (place + 1) * fanOut + 1))
            .mapToObj(child -> members.get((child + root) % size))
            .toList());
  }

  /**
   * The fewest children that need no more levels than the most would. A wave is no slower for it,
   * and the leader, which has every stage's waves to send, sends fewer packets.
   */
  private static int fanOut(int size) {
    int fanOut = 2;
    while (levels(size, fanOut) > levels(size, MOST_CHILDREN)) {
      fanOut++;
    }
    return fanOut;
  }

  private static int levels(int size, int fanOut) {
    int levels = 0;
    for (int reached = 1; reached < size; reached = reached * fanOut + 1) {
      levels++;
    }
    return levels;
  }
}
