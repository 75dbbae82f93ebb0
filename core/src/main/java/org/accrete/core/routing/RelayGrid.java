package org.accrete.core.routing;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.core.env.NodeId;

/**
 * The nodes laid out row by row in a square. A frame travels along its sender's row and then down
 * its destination's column, so a node needs links only to its own row and column.
 *
 * <p>A row is made of whole hosts if it can be. With one host to a row, a frame crosses the network
 * only once; a row that straddled two would send most of its frames between that one pair.
 *
 * <p>Nodes that are down keep their cells. Otherwise one loss would shift every later node, and the
 * whole cluster would dial new links in the middle of a recovery.
 */
final class RelayGrid {
  private final List<NodeId> members;
  private final Set<NodeId> up;
  private final Map<NodeId, Integer> cells = new HashMap<>();
  private final int width;

  RelayGrid(List<NodeId> members, Collection<NodeId> up, int nodesPerHost) {
    this.members = List.copyOf(members);
    this.up = new HashSet<>(up);
    int side = (int) Math.ceil(Math.sqrt(members.size()));
    int hostsPerRow = Math.round((float) side / nodesPerHost);
    this.width = hostsPerRow == 0 ? side : hostsPerRow * nodesPerHost;
    members.forEach(node -> cells.put(node, cells.size()));
  }

  int size() {
    return members.size();
  }

  /** About how many nodes share a row or a column with any one. */
  int links() {
    return 2 * (width - 1);
  }

  /** The node at a corner between the two, or the destination itself if no corner can serve. */
  NodeId nextHop(NodeId from, NodeId to) {
    Integer start = cells.get(from);
    Integer end = cells.get(to);
    if (start == null
        || end == null
        || start % width == end % width
        || start / width == end / width) {
      return to;
    }
    return corner(start, end).or(() -> corner(end, start)).orElse(to);
  }

  private Optional<NodeId> corner(int inRow, int inColumn) {
    int cell = inRow - (inRow % width) + (inColumn % width);
    return cell < members.size()
        ? Optional.of(members.get(cell)).filter(up::contains)
        : Optional.empty();
  }
}
