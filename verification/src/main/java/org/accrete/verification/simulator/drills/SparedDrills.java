package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.List;
import org.accrete.verification.programs.GraphShape;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;

/** Clusters so large that their coordinators hold no partition. */
final class SparedDrills {
  private static final DrillSettings LARGE = DrillSettings.slow(22).withLargeRows(100);

  static final List<Drill> ALL =
      List.of(
          new Drill("LEADER_WITHOUT_PARTITIONS", LARGE, SparedDrills::throughFaults),
          new Drill("LEADER_WITHOUT_TASKS", LARGE.withTasks(), SparedDrills::throughFaults));

  private SparedDrills() {}

  /** A recursion with snapshots, and then components, whose cells are broadcast. */
  private static void throughFaults(DrillCluster cluster) {
    long paths =
        cluster.submit(DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 800, 800), 50));
    cluster.advance(SECOND);
    cluster.takeSnapshot(paths);
    cluster.inject(FaultType.KILL, cluster.random().pick(cluster.workers()), 3 * SECOND);
    cluster.finish(paths);
    requireNothingHeld(cluster);

    long components = cluster.submit(GraphShape.PATHS.components(cluster.random(), 1_000));
    cluster.advance(cluster.random().between(0, 2) * SECOND);
    cluster.inject(FaultType.KILL, cluster.state().epoch().leader(), 3 * SECOND);
    cluster.finish(components);
    requireNothingHeld(cluster);
  }

  private static void requireNothingHeld(DrillCluster cluster) {
    cluster.settle();
    cluster.assertAtMost(
        "coordinators that hold a partition",
        cluster.coordinators().stream().filter(cluster.state().view()::holdsAnyPartition).count(),
        0);
  }
}
