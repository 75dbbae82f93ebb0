package org.accrete.control.membership;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.port.HistoryPosition;
import org.accrete.core.env.NodeId;

/** The nodes that this leader keeps out, because their folders are not of its history. */
final class RefusedNodes {
  /** A refused node goes on asking. One that has not for this long has been stopped. */
  private static final int TIMEOUTS_REMEMBERED = 2;

  private static final int MOST_WARNINGS = 3;

  private record Refused(String reason, long heardAtMillis) {}

  private final LeaderContext context;
  private final WorkingState workingState;
  private final Map<NodeId, Refused> refused = new TreeMap<>();

  RefusedNodes(LeaderContext context, WorkingState workingState) {
    this.context = context;
    this.workingState = workingState;
  }

  /**
   * Whether the node must stay out. It is told why only once a quorum confirms this leader, since
   * to a deposed one every node looks as if it were ahead of the log.
   */
  boolean refuses(NodeId node, HistoryPosition position) {
    String reason = workingState.state().history().reasonNotToLead(node, position).orElse(null);
    if (reason == null) {
      refused.remove(node);
      return false;
    }
    if (!refused.containsKey(node) || !isRecent(refused.get(node))) {
      workingState.logAfterCommit(reason);
    }
    refused.put(node, new Refused(reason, workingState.millis()));
    workingState.afterCommit(
        () -> context.sender().send(node, new ControlMessage.JoinRefused(reason)));
    return true;
  }

  List<String> warnings() {
    refused.values().removeIf(node -> !isRecent(node));
    List<String> warnings = new ArrayList<>();
    refused.values().stream().limit(MOST_WARNINGS).forEach(node -> warnings.add(node.reason));
    if (refused.size() > MOST_WARNINGS) {
      warnings.add(refused.size() + " nodes in all stay out because of their folders");
    }
    return warnings;
  }

  private boolean isRecent(Refused node) {
    HeartbeatSettings timings = context.timings();
    long nanos = TIMEOUTS_REMEMBERED * (timings.silenceNanos() + timings.joinRequestNanos());
    return workingState.millis() - node.heardAtMillis < nanos / 1_000_000;
  }
}
