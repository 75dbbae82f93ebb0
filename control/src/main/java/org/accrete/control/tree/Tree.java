package org.accrete.control.tree;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.base.world.NodeId;
import org.accrete.control.state.Member;
import org.accrete.control.state.Roster;

/**
 * The live members as a tree under the leader. The other coordinators come first, so that they hear
 * the leader directly and know when it fell silent.
 */
public final class Tree {
  private final List<NodeId> order;
  private final int fanOut;

  public Tree(Roster roster, int fanOut) {
    NodeId leader = roster.epoch().leader();
    this.fanOut = fanOut;
    this.order =
        roster.live().stream()
            .sorted(
                Comparator.comparing((Member member) -> !member.id().equals(leader))
                    .thenComparing(member -> !member.identity().coordinator()))
            .map(Member::id)
            .toList();
  }

  public Optional<NodeId> parent(NodeId node) {
    int position = order.indexOf(node);
    return position <= 0 ? Optional.empty() : Optional.of(order.get((position - 1) / fanOut));
  }

  /** The nodes between this one and the root, nearest first. */
  public List<NodeId> wayUp(NodeId node) {
    return Stream.iterate(parent(node), Optional::isPresent, above -> above.flatMap(this::parent))
        .flatMap(Optional::stream)
        .filter(above -> !above.equals(order.getFirst()))
        .toList();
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
