package org.accrete.control.port;

import java.util.List;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Tag;

/** What a node remembers of its cluster from one start to the next. */
public record LastSeen(@Tag(1) HistoryPosition position, @Tag(2) List<NodeId> coordinators) {
  public static final LastSeen NOTHING = new LastSeen(HistoryPosition.NONE, List.of());

  /** For a node that knows its cluster and no more. */
  public static LastSeen only(long cluster) {
    return new LastSeen(new HistoryPosition(cluster, 0, 0), List.of());
  }
}
