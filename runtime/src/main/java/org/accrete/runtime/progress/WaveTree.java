package org.accrete.runtime.progress;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.accrete.core.env.NodeId;
import org.accrete.runtime.port.ClusterOrders;

/**
 * One node's neighbours in the tree of an epoch's members, whose root is the leader.
 *
 * <p>A node that owns nothing has nothing to report, and has probably just started and is slow. So
 * it comes last, and hears the waves without answering them.
 *
 * @param parent where this node's answers go
 * @param answering how many of the children send theirs here
 */
record WaveTree(Optional<NodeId> parent, List<NodeId> children, int answering) {
  static final WaveTree NONE = new WaveTree(Optional.empty(), List.of(), 0);

  /** Three levels reach 1,000 nodes. */
  private static final int MOST_CHILDREN = 16;

  static WaveTree of(NodeId self, ClusterOrders orders) {
    Set<NodeId> owners = orders.owners();
    List<NodeId> places = new ArrayList<>(orders.members());
    Collections.rotate(places, -places.indexOf(orders.leader()));
    places.subList(1, places.size()).sort(Comparator.comparing(node -> !owners.contains(node)));
    int size = places.size();
    int fanOut = fanOut(size);
    int place = places.indexOf(self);
    List<NodeId> children =
        places.subList(
            Math.min(size, place * fanOut + 1), Math.min(size, (place + 1) * fanOut + 1));
    return new WaveTree(
        place > 0 && owners.contains(self)
            ? Optional.of(places.get((place - 1) / fanOut))
            : Optional.empty(),
        List.copyOf(children),
        (int) children.stream().filter(owners::contains).count());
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
