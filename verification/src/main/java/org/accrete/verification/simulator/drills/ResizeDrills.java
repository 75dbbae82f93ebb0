package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.List;
import org.accrete.core.env.NodeId;
import org.accrete.verification.programs.Example;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;

/** Clusters whose number of partitions has to follow their size. */
final class ResizeDrills {
  static final List<Drill> ALL =
      List.of(
          new Drill(
              "GROWN_AND_SHRUNK",
              DrillSettings.of(3).withPartitionsFollowingSize(),
              ResizeDrills::grownAndShrunk));

  private ResizeDrills() {}

  /** A disk is lost while the files are on their way to their new partitions. */
  static void grownAndShrunk(DrillCluster cluster) {
    Example job = DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 2000, 500), 1);
    long first = cluster.submit(job);
    cluster.finish(first);
    List<NodeId> founders = cluster.nodes();
    int small = partitions(cluster);
    while (cluster.nodes().size() < 20) {
      cluster.inject(FaultType.NEW_HOST, founders.getFirst(), 0);
    }
    awaitChange(cluster, small);
    cluster.inject(FaultType.EMPTY_DISK, cluster.random().pick(founders), SECOND);
    cluster.finish(cluster.submitAgain(first));
    cluster.advance(15 * SECOND);
    cluster.settle();
    cluster.finish(cluster.submitAgain(first));
    long second = cluster.submit(job);
    cluster.finish(second);
    cluster.assertAtMost("partitions too few", 2 * 20 - partitions(cluster), 0);

    for (NodeId node : cluster.nodes()) {
      if (!founders.contains(node)) {
        cluster.inject(FaultType.DESTRUCTION, node, 0);
        cluster.advance(3 * SECOND);
        cluster.settle();
      }
    }
    cluster.advance(12 * SECOND);
    cluster.assertAtMost("partitions", partitions(cluster), 4 * small);
    cluster.settle();
    cluster.inject(FaultType.EMPTY_DISK, cluster.random().pick(founders), SECOND);
    for (long query : List.of(first, second)) {
      cluster.finish(query);
      cluster.finish(cluster.submitAgain(query));
    }
  }

  private static void awaitChange(DrillCluster cluster, int before) {
    for (int look = 0; look < 3000 && partitions(cluster) == before; look++) {
      cluster.advance(SECOND / 100);
    }
  }

  private static int partitions(DrillCluster cluster) {
    return cluster.state().view().placement().size();
  }
}
