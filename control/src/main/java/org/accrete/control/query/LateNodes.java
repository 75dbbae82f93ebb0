package org.accrete.control.query;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.accrete.core.env.NodeId;

/**
 * The nodes that small queries go round. The failure detector takes half a second to call a member
 * silent, which is half of what a lookup may take. So a node is also avoided for a while if it has
 * an attempt, and has ended none for a moment. A busy node keeps ending attempts, so it is not.
 */
final class LateNodes {
  private static final long QUIET_MILLIS = 250;

  /** By then the failure detector has its own opinion. */
  private static final long AVOID_MILLIS = 1_000;

  private final Map<NodeId, Long> heardAtMillis = new HashMap<>();
  private final Map<NodeId, Long> quietAtMillis = new HashMap<>();
  private Set<NodeId> silent = Set.of();

  /** Begins a step. */
  void update(Set<NodeId> silentMembers, List<SmallQuery.Attempt> underWay, long nowMillis) {
    silent = silentMembers;
    heardAtMillis.values().removeIf(at -> nowMillis - at >= QUIET_MILLIS);
    quietAtMillis.values().removeIf(at -> nowMillis - at >= AVOID_MILLIS);
    for (SmallQuery.Attempt attempt : underWay) {
      NodeId node = attempt.node().id();
      if (attempt.outcome().isDone()) {
        heardAtMillis.put(node, nowMillis);
        quietAtMillis.remove(node);
      } else if (nowMillis - attempt.atMillis() >= QUIET_MILLIS
          && !heardAtMillis.containsKey(node)) {
        quietAtMillis.put(node, nowMillis);
      }
    }
  }

  /** The members that the failure detector has not heard. */
  Set<NodeId> silent() {
    return silent;
  }

  boolean isAvoided(NodeId node) {
    return silent.contains(node) || quietAtMillis.containsKey(node);
  }
}
