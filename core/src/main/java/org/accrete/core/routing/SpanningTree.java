package org.accrete.core.routing;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.core.env.NodeId;

/**
 * Nodes as a complete tree, filled level by level. Every node that knows the order knows the tree.
 *
 * @param order the root first; the earlier a node comes, the nearer it is to the root
 * @param fanOut the most children that a node has
 */
public record SpanningTree(List<NodeId> order, int fanOut) {
  /** The tree with the fewest children to a node that is no deeper than one with the most. */
  public static SpanningTree narrowest(List<NodeId> order, int mostChildren) {
    int fanOut = 2;
    while (levels(order.size(), fanOut) > levels(order.size(), mostChildren)) {
      fanOut++;
    }
    return new SpanningTree(order, fanOut);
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

  private static int levels(int size, int fanOut) {
    int levels = 0;
    for (int reached = 1; reached < size; reached = reached * fanOut + 1) {
      levels++;
    }
    return levels;
  }
}
