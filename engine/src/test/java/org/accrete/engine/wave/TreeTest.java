package org.accrete.engine.wave;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.accrete.base.world.NodeId;
import org.accrete.engine.port.Orders;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TreeTest {
  @ParameterizedTest
  @CsvSource({"1,0,0", "4,3,1", "17,16,1", "18,4,2", "24,5,2", "200,14,2", "1000,10,3"})
  void reachesEveryNodeAndIsNoWiderThanItsDepthNeeds(int nodes, int children, int depth) {
    List<NodeId> members = nodes(nodes);
    NodeId leader = members.get(nodes / 2);
    Orders orders = orders(leader, members, members);
    Set<NodeId> reached = new HashSet<>();
    assertEquals(depth, depthBelow(leader, orders, reached));
    assertEquals(Set.copyOf(members), reached);
    assertEquals(children, Tree.around(leader, orders).children().size());
  }

  @Test
  void nodesThatOwnNothingHearWavesButNobodyWaitsForThem() {
    List<NodeId> members = nodes(24);
    List<NodeId> owners = members.subList(8, 24);
    Orders orders = orders(members.getFirst(), members, owners);
    List<Tree> trees = members.stream().map(node -> Tree.around(node, orders)).toList();
    assertEquals(23, trees.stream().mapToInt(tree -> tree.children().size()).sum());
    for (NodeId node : members) {
      Tree tree = Tree.around(node, orders);
      assertEquals(owners.contains(node), tree.parent().isPresent());
      assertEquals(
          trees.stream().filter(other -> other.parent().equals(Optional.of(node))).count(),
          tree.answering());
    }
    members.subList(1, 8).forEach(idle -> assertEquals(Tree.NONE, Tree.around(idle, orders)));
  }

  private static List<NodeId> nodes(int count) {
    return IntStream.range(0, count).mapToObj(n -> new NodeId(n + ":1")).toList();
  }

  private static Orders orders(NodeId leader, List<NodeId> members, List<NodeId> owners) {
    List<Orders.Replicas> placement =
        owners.stream().map(owner -> new Orders.Replicas(owner, List.of())).toList();
    return new Orders(1, leader, members, placement, List.of());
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
