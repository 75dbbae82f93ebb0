package org.accrete.engine.wave;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.accrete.base.world.NodeId;
import org.accrete.engine.port.Orders;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TreeTest {
  @ParameterizedTest
  @CsvSource({"1,0,0", "4,3,1", "17,16,1", "18,4,2", "24,5,2", "200,14,2", "1000,10,3"})
  void reachesEveryNodeAndIsNoWiderThanItsDepthNeeds(int nodes, int children, int depth) {
    List<NodeId> members = IntStream.range(0, nodes).mapToObj(n -> new NodeId(n + ":1")).toList();
    NodeId leader = members.get(nodes / 2);
    Orders orders = new Orders(1, leader, members, List.of(), List.of());
    Set<NodeId> reached = new HashSet<>();
    assertEquals(depth, depthBelow(leader, orders, reached));
    assertEquals(Set.copyOf(members), reached);
    assertEquals(children, Tree.around(leader, orders).children().size());
  }

  private static int depthBelow(NodeId node, Orders orders, Set<NodeId> reached) {
    reached.add(node);
    int depth = 0;
    for (NodeId child : Tree.around(node, orders).children()) {
      assertEquals(Optional.of(node), Tree.around(child, orders).parent());
      depth = Math.max(depth, 1 + depthBelow(child, orders, reached));
    }
    return depth;
  }
}
