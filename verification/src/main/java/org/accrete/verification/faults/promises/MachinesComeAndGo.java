package org.accrete.verification.faults.promises;

import java.util.List;
import java.util.stream.Stream;
import org.accrete.client.api.ClusterStatus;
import org.accrete.verification.faults.history.Fault;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.TimedReply;

/**
 * While queries run, a node that is added gets partitions, and one that is drained keeps nothing.
 */
final class MachinesComeAndGo implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    List<TimedReply<ClusterStatus>> statuses = history.clusters();
    return history.faults().stream()
        .filter(Fault::isUpkeep)
        .filter(change -> !tookEffect(change, statuses))
        .map(change -> "this was never seen to take effect: " + change.line());
  }

  private static boolean tookEffect(Fault change, List<TimedReply<ClusterStatus>> statuses) {
    return statuses.stream()
        .filter(seen -> change.overlaps(seen.sent(), seen.sent()))
        .flatMap(seen -> seen.value().nodes().stream())
        .filter(node -> change.hit(node.id()) && node.state() == ClusterStatus.State.UP)
        .anyMatch(node ->
            change.kind() == Fault.Kind.ADDITION
                ? node.partitions() > 0
                : node.partitions() == 0 && node.held() == 0);
  }
}
