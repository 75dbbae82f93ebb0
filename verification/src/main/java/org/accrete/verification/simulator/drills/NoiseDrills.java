package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.List;
import org.accrete.control.api.ClusterReport;
import org.accrete.control.api.ClusterService;
import org.accrete.core.env.NodeId;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;

/** Trouble that ends by itself, and whose remedy would cost more than it does. */
final class NoiseDrills {

  static final List<Drill> ALL =
      List.of(
          new Drill("BRIEF_SILENCES", DrillSettings.slow(8), NoiseDrills::briefSilences),
          new Drill("BRIEF_SICKNESS", DrillSettings.slow(8), NoiseDrills::briefSickness));

  private NoiseDrills() {}

  /** Three workers fall silent in turn. Each is named, and none is evicted. */
  private static void briefSilences(DrillCluster cluster) {
    long query = submitPaths(cluster);
    long epoch = cluster.state().epoch().number();
    for (NodeId victim : cluster.random().shuffled(cluster.workers()).subList(0, 3)) {
      cluster.advance(12 * SECOND);
      cluster.inject(FaultType.PAUSE, victim, 4 * SECOND);
      cluster.advance(2 * SECOND);
      ClusterReport status =
          cluster.await(cluster.askAt(cluster.state().epoch().leader(), ClusterService::cluster));
      cluster.assertAtMost(
          "nodes that are wrongly named, or not named",
          status.nodes().stream()
              .filter(node -> node.sickness().isPresent() != node.id().equals(victim))
              .count(),
          0);
    }
    cluster.finish(query);
    cluster.assertAtMost("new epochs", cluster.state().epoch().number() - epoch, 0);
  }

  /** A worker is slow for long enough to be named, but not for a takeover to pay. */
  private static void briefSickness(DrillCluster cluster) {
    long query = submitPaths(cluster);
    long epoch = cluster.state().epoch().number();
    NodeId victim = cluster.random().pick(cluster.workers());
    cluster.advance(15 * SECOND);
    cluster.inject(FaultType.SLOW_PROCESSORS, victim, 9 * SECOND);
    cluster.advance(9 * SECOND);
    cluster.assertAtMost("nodes not named", cluster.state().view().isWell(victim) ? 1 : 0, 0);
    cluster.finish(query);
    cluster.assertAtMost("new epochs", cluster.state().epoch().number() - epoch, 0);
  }

  private static long submitPaths(DrillCluster cluster) {
    return cluster.submit(
        DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 3_000, 3_000), 15));
  }
}
