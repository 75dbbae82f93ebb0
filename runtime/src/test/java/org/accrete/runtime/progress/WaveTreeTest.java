package org.accrete.runtime.progress;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.Replicas;
import org.accrete.runtime.port.ClusterOrders;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WaveTreeTest {
  @ParameterizedTest
  @CsvSource({"1,0,0", "4,3,1", "17,16,1", "18,4,2", "24,5,2", "200,14,2", "1000,10,3"})
  void reachesEveryNodeAndIsNoWiderThanItsDepthNeeds(int nodes, int children, int depth) {
    List<NodeId> members = nodes(nodes);
    NodeId leader = members.get(nodes / 2);
    ClusterOrders orders = orders(leader, members, members);
    Set<NodeId> reached = new HashSet<>();
    assertEquals(depth, depthBelow(leader, orders, reached));
    assertEquals(Set.copyOf(members), reached);
    assertEquals(children, WaveTree.of(leader, orders).children().size());
  }

  @Test
  void nodesThatOwnNothingHearWavesButNobodyWaitsForThem() {
    List<NodeId> members = nodes(24);
    List<NodeId> owners = members.subList(8, 24);
    ClusterOrders orders = orders(members.getFirst(), members, owners);
    List<WaveTree> trees = members.stream().map(node -> WaveTree.of(node, orders)).toList();
    assertEquals(23, trees.stream().mapToInt(tree -> tree.children().size()).sum());
    for (NodeId node : members) {
      WaveTree tree = WaveTree.of(node, orders);
      assertEquals(owners.contains(node), tree.parent().isPresent());
      assertEquals(
          trees.stream().filter(other -> other.parent().equals(Optional.of(node))).count(),
          tree.answering());
    }
    members.subList(1, 8).forEach(idle -> assertEquals(WaveTree.NONE, WaveTree.of(idle, orders)));
  }

  private static List<NodeId> nodes(int count) {
    return IntStream.range(0, count).mapToObj(n -> new NodeId(n + ":1")).toList();
  }

  private static ClusterOrders orders(NodeId leader, List<NodeId> members, List<NodeId> owners) {
    List<Replicas> placement =
        owners.stream().map(owner -> new Replicas(owner, List.of())).toList();
    return new ClusterOrders(1, leader, members, placement, List.of());
  }

  private static int depthBelow(NodeId node, ClusterOrders orders, Set<NodeId> reached) {
    reached.add(node);
    int depth = 0;
    for (NodeId child : WaveTree.of(node, orders).children()) {
      assertEquals(Optional.of(node), WaveTree.of(child, orders).parent());
      depth = Math.max(depth, 1 + depthBelow(child, orders, reached));
    }
    return depth;
  }
}
