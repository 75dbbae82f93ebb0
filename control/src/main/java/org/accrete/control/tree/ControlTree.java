package org.accrete.control.tree;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Member;
import org.accrete.core.env.NodeId;

/**
 * The live members as a tree under the leader. The other coordinators come first, so that they hear
 * the leader directly and know when it fell silent. The other relays are on as many hosts as can
 * be, so that a host that is lost or slow takes few subtrees with it.
 */
public final class ControlTree {
  private final List<NodeId> order;
  private final int fanOut;

  public ControlTree(ClusterView view, int fanOut) {
    NodeId leader = view.epoch().leader();
    this.fanOut = fanOut;
    Map<String, Integer> counted = new HashMap<>();
    Map<NodeId, Integer> placeOnHost = new HashMap<>();
    view.live()
        .forEach(
            member -> placeOnHost.put(member.id(), counted.merge(member.host(), 1, Integer::sum)));
    this.order =
        view.live().stream()
            .sorted(
                Comparator.comparing((Member member) -> !member.id().equals(leader))
                    .thenComparing(member -> !member.coordinator())
                    .thenComparing(member -> placeOnHost.get(member.id())))
            .map(Member::id)
            .toList();
  }

  public Optional<NodeId> parent(NodeId node) {
    int position = order.indexOf(node);
    return position <= 0 ? Optional.empty() : Optional.of(order.get((position - 1) / fanOut));
  }

  /** The nodes between this one and the root, nearest first. */
  public List<NodeId> ancestors(NodeId node) {
    return Stream.iterate(parent(node), Optional::isPresent, above -> above.flatMap(this::parent))
        .flatMap(Optional::stream)
        .filter(above -> !above.equals(order.getFirst()))
        .toList();
  }

  /** A way up that avoids the node's parent. Siblings are spread over their parent's siblings. */
  public List<NodeId> detour(NodeId node) {
    Optional<NodeId> parent = parent(node);
    List<NodeId> uncles =
        parent.flatMap(this::parent).map(this::children).orElse(List.of()).stream()
            .filter(uncle -> !parent.equals(Optional.of(uncle)))
            .toList();
    if (uncles.isEmpty()) {
      return List.of();
    }
    NodeId uncle = uncles.get(order.indexOf(node) % uncles.size());
    return Stream.concat(Stream.of(uncle), ancestors(uncle).stream()).toList();
  }

  public List<NodeId> children(NodeId node) {
    int position = order.indexOf(node);
    if (position < 0) {
      return List.of();
    }
    int first = Math.min(order.size(), position * fanOut + 1);
    return order.subList(first, Math.min(order.size(), first + fanOut));
  }
}
