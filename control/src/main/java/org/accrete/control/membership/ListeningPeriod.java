package org.accrete.control.membership;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.state.NodeIdentity;
import org.accrete.core.env.NodeId;

/**
 * How long a leader that has itself just started keeps clients waiting. It may be on the wrong
 * folder, and the only nodes that can tell it so may be some that its log does not name.
 *
 * <p>It waits a moment for such nodes to ask to join, and then for each that has asked to say what
 * its folder holds. On busy machines that can take much longer.
 */
final class ListeningPeriod {
  /** Time for a node that asks to join to be referred to this leader, and to be probed. */
  private static final int SHORTEST_HEARTBEATS = 7;

  /** A node may have asked and then died. */
  private static final int LONGEST_TIMEOUTS = 4;

  private final HeartbeatSettings timings;
  private final Predicate<NodeIdentity> isMember;
  private final Map<NodeId, NodeIdentity> callers = new HashMap<>();
  private final Set<NodeId> answered = new HashSet<>();
  private long beganMillis;
  private boolean over;

  ListeningPeriod(HeartbeatSettings timings, Predicate<NodeIdentity> isMember) {
    this.timings = timings;
    this.isMember = isMember;
  }

  void begin(long nowMillis) {
    beganMillis = nowMillis;
  }

  void skip() {
    over = true;
  }

  void asked(NodeIdentity node) {
    callers.put(node.id(), node);
  }

  void answered(NodeId node) {
    answered.add(node);
  }

  /** Once true, it stays so. */
  boolean isOver(long nowMillis) {
    long nanos = (nowMillis - beganMillis) * 1_000_000;
    long shortest = timings.joinRequestNanos() + SHORTEST_HEARTBEATS * timings.heartbeatNanos();
    if (!over && nanos >= shortest) {
      over =
          nanos >= LONGEST_TIMEOUTS * timings.silenceNanos()
              || callers.values().stream()
                  .allMatch(node -> answered.contains(node.id()) || isMember.test(node));
    }
    return over;
  }
}
