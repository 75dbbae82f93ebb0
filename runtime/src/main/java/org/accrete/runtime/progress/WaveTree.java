package org.accrete.runtime.progress;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.accrete.core.env.NodeId;
import org.accrete.core.routing.SpanningTree;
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
    // The leader has every stage's waves to send, so it gets no more children than the depth needs.
    SpanningTree tree = SpanningTree.narrowest(places, MOST_CHILDREN);
    List<NodeId> children = List.copyOf(tree.children(self));
    return new WaveTree(
        tree.parent(self).filter(_ -> owners.contains(self)),
        children,
        (int) children.stream().filter(owners::contains).count());
  }
}
