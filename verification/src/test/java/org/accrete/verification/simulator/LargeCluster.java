package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterReport;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.port.NodeTuning;
import org.accrete.core.env.NodeId;
import org.accrete.core.rows.RelationSchema;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.verification.simulator.world.LatencyModel;
import org.accrete.verification.simulator.world.Timeline;

/** A large simulated cluster on a good network, and the operator's view of it. */
final class LargeCluster {
  final Timeline timeline = new Timeline();
  final SimulatedCluster cluster;

  LargeCluster(int nodes, int nodesPerHost, NodeTuning tuning) {
    cluster =
        new SimulatedCluster(
            timeline,
            new ClusterShape(nodes, nodesPerHost, 3, 1, 0),
            LatencyModel.FAST,
            tuning,
            new SeededRandom(1));
  }

  /** Starts every node at once, and returns when the partitions are placed. */
  ClusterReport form() {
    start();
    LoadRequest load =
        new LoadRequest("r", "d", List.of(RelationSchema.ofNumbers("e", "x")), false);
    long id = ask(service -> service.beginLoad(Caller.OPERATOR, load));
    ask(service -> service.commitLoad(Caller.OPERATOR, id, 0));
    return until(status -> status.copies().incomplete() == 0);
  }

  /** Starts every node at once, and returns when all are up. */
  ClusterReport start() {
    cluster.machines.forEach(SimulatedMachine::start);
    timeline.runUntil(() -> cluster.log.leader().isPresent(), 10 * SECOND);
    return until(status -> up(status).size() == cluster.machines.size());
  }

  SimulatedMachine leader() {
    return cluster.machine(cluster.log.leader().orElseThrow());
  }

  /** A coordinator that does not lead comes right after the leader in the tree. */
  SimulatedMachine firstRelay() {
    return cluster.machine(
        cluster.coordinators.stream()
            .filter(id -> !id.equals(leader().id))
            .findFirst()
            .orElseThrow());
  }

  ClusterReport until(Predicate<ClusterReport> condition) {
    for (long deadline = timeline.now() + 30 * SECOND; ; ) {
      ClusterReport status = ask(ClusterService::cluster);
      if (condition.test(status)) {
        return status;
      }
      assertTrue(timeline.now() < deadline, "the cluster does not settle");
      timeline.runUntil(() -> false, 10 * MILLISECOND);
    }
  }

  <T> T ask(Function<ClusterService, CompletableFuture<T>> request) {
    CompletableFuture<T> reply =
        request.apply(leader().incarnation().orElseThrow().node().service());
    timeline.runUntil(reply::isDone, 30 * SECOND);
    return reply.resultNow();
  }

  static List<NodeId> up(ClusterReport status) {
    return status.nodes().stream()
        .filter(node -> node.state() == ClusterReport.State.UP)
        .map(ClusterReport.NodeStatus::id)
        .toList();
  }
}
