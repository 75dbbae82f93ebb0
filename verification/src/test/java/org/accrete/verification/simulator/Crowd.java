package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.accrete.base.rows.Heading;
import org.accrete.base.world.NodeId;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterStatus;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Service;
import org.accrete.control.port.Tuning;
import org.accrete.verification.programs.Dice;
import org.accrete.verification.simulator.world.Pace;
import org.accrete.verification.simulator.world.Timeline;

/** A large simulated cluster on a good network, and the operator's view of it. */
final class Crowd {
  final Timeline timeline = new Timeline();
  final Cluster cluster;

  Crowd(int nodes, int nodesPerHost, Tuning tuning) {
    cluster =
        new Cluster(
            timeline, new Layout(nodes, nodesPerHost, 3, 1, 0), Pace.BRISK, tuning, new Dice(1));
  }

  /** Starts every node at once, and returns when the partitions are placed. */
  ClusterStatus form() {
    start();
    LoadRequest load = new LoadRequest("r", "d", List.of(Heading.ofNumbers("e", "x")), false);
    long id = ask(service -> service.beginLoad(Caller.OPERATOR, load));
    ask(service -> service.commitLoad(Caller.OPERATOR, id, 0));
    return until(status -> status.underReplicated() == 0);
  }

  /** Starts every node at once, and returns when all are up. */
  ClusterStatus start() {
    cluster.machines.forEach(Machine::start);
    timeline.runUntil(() -> cluster.log.leader().isPresent(), 10 * SECOND);
    return until(status -> up(status).size() == cluster.machines.size());
  }

  Machine leader() {
    return cluster.machine(cluster.log.leader().orElseThrow());
  }

  /** A coordinator that does not lead comes right after the leader in the tree. */
  Machine firstRelay() {
    return cluster.machine(
        cluster.coordinators.stream()
            .filter(id -> !id.equals(leader().id))
            .findFirst()
            .orElseThrow());
  }

  ClusterStatus until(Predicate<ClusterStatus> condition) {
    for (long deadline = timeline.now() + 30 * SECOND; ; ) {
      ClusterStatus status = ask(Service::cluster);
      if (condition.test(status)) {
        return status;
      }
      assertTrue(timeline.now() < deadline, "the cluster does not settle");
      timeline.runUntil(() -> false, 10 * MILLISECOND);
    }
  }

  <T> T ask(Function<Service, CompletableFuture<T>> request) {
    CompletableFuture<T> reply = request.apply(leader().life().orElseThrow().node().service());
    timeline.runUntil(reply::isDone, 30 * SECOND);
    return reply.resultNow();
  }

  static List<NodeId> up(ClusterStatus status) {
    return status.nodes().stream()
        .filter(node -> node.state() == ClusterStatus.State.UP)
        .map(ClusterStatus.NodeStatus::id)
        .toList();
  }
}
