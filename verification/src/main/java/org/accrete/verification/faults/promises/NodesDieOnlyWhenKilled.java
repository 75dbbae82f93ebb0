package org.accrete.verification.faults.promises;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.accrete.client.api.ClusterStatus;
import org.accrete.verification.faults.history.Event.Exited;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.TimedReply;

/**
 * No query, and no other node's fault, ends a node's process. No exit is on record, and each new
 * process follows a fault that ended the one before.
 */
final class NodesDieOnlyWhenKilled implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    Map<String, Map<Long, Long>> firstSeen = new TreeMap<>();
    for (TimedReply<ClusterStatus> seen : history.clusters()) {
      for (ClusterStatus.Member node : seen.value().nodes()) {
        if (node.state() == ClusterStatus.State.UP) {
          firstSeen
              .computeIfAbsent(node.id(), _ -> new LinkedHashMap<>())
              .putIfAbsent(node.pid(), seen.answered());
        }
      }
    }
    List<String> breaches = new ArrayList<>();
    firstSeen.forEach((node, processes) -> {
      List<Long> times = List.copyOf(processes.values());
      for (int index = 1; index < times.size(); index++) {
        if (!wasHit(history, node, times.get(index - 1), times.get(index))) {
          breaches.add(node + " was a new process at " + times.get(index) + ", unharmed");
        }
      }
    });
    return Stream.concat(
        history.all(Exited.class).map(exit -> "a node's process ended by itself: " + exit),
        breaches.stream());
  }

  private static boolean wasHit(History history, String node, long from, long to) {
    return history.faults().stream()
        .anyMatch(fault -> fault.endsProcessOf(node) && fault.overlaps(from, to));
  }
}
