package org.accrete.verification.faults.promises;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.accrete.client.api.ClusterStatus;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.TimedReply;

/** No query, and no other node's fault, ends a node's process: a new one follows a fault there. */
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
    return breaches.stream();
  }

  private static boolean wasHit(History history, String node, long from, long to) {
    return history.faults().stream()
        .filter(fault -> !fault.isUpkeep())
        .anyMatch(fault -> fault.hit(node) && fault.overlaps(from, to));
  }
}
