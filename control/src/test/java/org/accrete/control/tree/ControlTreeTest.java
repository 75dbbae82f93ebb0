package org.accrete.control.tree;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Members;
import org.accrete.core.env.NodeId;
import org.accrete.core.routing.SpanningTree;
import org.junit.jupiter.api.Test;

class ControlTreeTest {
  @Test
  void aThousandNodesAreEachOneChildWithinTwoHopsOfTheLeader() {
    ClusterView view = Members.view(Members.of(1000, 10, 1));
    SpanningTree tree = ControlTree.of(view, 32);
    List<NodeId> reached = new ArrayList<>(List.of(Members.id(0)));
    for (NodeId relay : tree.children(Members.id(0))) {
      reached.add(relay);
      assertTrue(tree.children(relay).size() <= 32);
      for (NodeId leaf : tree.children(relay)) {
        reached.add(leaf);
        assertEquals(Optional.of(relay), tree.parent(leaf));
      }
    }
    assertEquals(view.liveIds(), reached.stream().sorted().toList());
  }
}
