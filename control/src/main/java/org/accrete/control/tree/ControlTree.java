package org.accrete.control.tree;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Member;
import org.accrete.core.env.NodeId;
import org.accrete.core.routing.SpanningTree;

/**
 * The live members as a tree under the leader. The other coordinators come first, so that they hear
 * the leader directly and know when it fell silent. The other parents are on as many hosts as can
 * be, so that a host that is lost or slow takes few subtrees with it. Sick nodes come last.
 */
public final class ControlTree {
  private ControlTree() {}

  public static SpanningTree of(ClusterView view, int fanOut) {
    NodeId leader = view.epoch().leader();

    Map<String, Integer> counted = new HashMap<>();
    Map<NodeId, Integer> placeOnHost = new HashMap<>();
    view.live()
        .forEach(
            member -> placeOnHost.put(member.id(), counted.merge(member.host(), 1, Integer::sum)));
    List<NodeId> order =
        view.live().stream()
            .sorted(
                Comparator.comparing((Member member) -> !member.id().equals(leader))
                    .thenComparing(member -> member.sickness().isPresent())
                    .thenComparing(member -> !member.coordinator())
                    .thenComparing(member -> placeOnHost.get(member.id())))
            .map(Member::id)
            .toList();
    return new SpanningTree(order, fanOut);
  }
}
