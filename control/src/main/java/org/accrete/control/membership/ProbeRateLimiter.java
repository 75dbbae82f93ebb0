package org.accrete.control.membership;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.accrete.core.env.NodeId;

/**
 * Lets the leader turn to only so many different nodes in each period. Each costs it a link either
 * way, and when the network is congested nearly every node is suspected by some other.
 */
final class ProbeRateLimiter {
  private final int mostNodes;
  private final long periodNanos;
  private final Set<NodeId> granted = new HashSet<>();
  private long renewAt;

  ProbeRateLimiter(int mostNodes, long periodNanos) {
    this.mostNodes = mostNodes;
    this.periodNanos = periodNanos;
  }

  /** Takes all of the nodes or none. Those that this period has had already are free. */
  boolean take(long now, NodeId... nodes) {
    if (now >= renewAt) {
      renewAt = now + periodNanos;
      granted.clear();
    }
    long strangers = Arrays.stream(nodes).filter(node -> !granted.contains(node)).count();
    if (granted.size() + strangers > mostNodes) {
      return false;
    }
    granted.addAll(Arrays.asList(nodes));
    return true;
  }
}
