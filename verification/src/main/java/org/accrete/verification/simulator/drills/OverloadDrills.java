package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.List;
import java.util.stream.Stream;
import org.accrete.core.env.NodeId;
import org.accrete.verification.programs.Example;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;
import org.accrete.verification.simulator.world.LatencyModel;

/** Crashes on a cluster that has too little memory, or too little of its processors. */
final class OverloadDrills {
  private static final double MINUTE = 60;

  static final List<Drill> ALL =
      List.of(
          new Drill(
              "RUN_OF_CRASHES_WITH_SPILLED_STATE",
              DrillSettings.slow(5).shortOfMemory(),
              OverloadDrills::crashesWhileStateIsSpilled),
          new Drill(
              "CRASH_ON_STARVED_PROCESSORS",
              DrillSettings.of(5).at(LatencyModel.STARVED),
              OverloadDrills::crashAmongQueries),
          new Drill(
              "ALL_KILLED_ON_STARVED_PROCESSORS",
              DrillSettings.of(6).at(LatencyModel.STARVED),
              OverloadDrills::allKilledAndOneEmptied),
          new Drill(
              "ALL_KILLED_AND_BACK_ONE_BY_ONE",
              DrillSettings.of(6).at(LatencyModel.STARVED),
              OverloadDrills::allKilledAndBackOneByOne),
          new Drill(
              "ALL_KILLED_WITH_RIGHT_CLOCKS",
              DrillSettings.of(6).at(LatencyModel.STARVED),
              OverloadDrills::allKilledWithRightClocks));

  private OverloadDrills() {}

  /** A node is killed every 40 seconds, and is back five seconds later. */
  static void crashesWhileStateIsSpilled(DrillCluster cluster) {
    long query = cluster.submit(DrillPrograms.component(cluster.random(), 32_000));
    for (int crash = 0; crash < 8; crash++) {
      cluster.advance(40 * SECOND);
      cluster.inject(FaultType.KILL, cluster.random().pick(cluster.nodes()), 5 * SECOND);
    }
    cluster.assertAtMost("seconds lost", CrashDrills.mostLost(cluster.finish(query)), MINUTE);
  }

  /** Three heavy queries share the workers, and restore their partitions at the same time. */
  static void crashAmongQueries(DrillCluster cluster) {
    List<Long> queries =
        Stream.generate(() -> DrillPrograms.tree(cluster.random(), 1_700, 1_500))
            .limit(3)
            .map(edges -> cluster.submit(DrillPrograms.leaps(edges, 1)))
            .toList();
    cluster.advance(cluster.random().between(90, 130) * SECOND);
    cluster.inject(FaultType.KILL, cluster.random().pick(cluster.nodes()), 5 * SECOND);
    for (long query : queries) {
      cluster.assertAtMost("seconds lost", CrashDrills.mostLost(cluster.finish(query)), MINUTE);
    }
  }

  /** Three small queries are under way when every node stops. One returns with no files. */
  static void allKilledAndOneEmptied(DrillCluster cluster) {
    Example job = DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 150, 150), 1);
    double undisturbed = secondsToEnd(cluster, submitThrice(cluster, job));
    List<Long> queries = submitThrice(cluster, job);
    long startNanos = cluster.timeline().now();
    cluster.advance(cluster.random().between(1, 15) * SECOND);
    long outageNanos = cluster.random().logUniform(3 * SECOND, 15 * SECOND);
    cluster.inject(FaultType.BLACKOUT, cluster.nodes().getFirst(), outageNanos);
    cluster.inject(FaultType.EMPTY_DISK, cluster.random().pick(cluster.nodes()), outageNanos);
    double waited = (cluster.timeline().now() - startNanos) / 1e9 + secondsToEnd(cluster, queries);
    cluster.assertAtMost("seconds that the outage cost", waited - undisturbed, MINUTE);
  }

  /** The same, but each node returns in its own time, and the queries' own reports are judged. */
  static void allKilledAndBackOneByOne(DrillCluster cluster) {
    List<Long> queries =
        submitThrice(
            cluster, DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 150, 150), 1));
    cluster.advance(cluster.random().between(1, 15) * SECOND);
    NodeId emptied = cluster.random().pick(cluster.nodes());
    for (NodeId node : cluster.nodes()) {
      FaultType fault = node.equals(emptied) ? FaultType.EMPTY_DISK : FaultType.KILL;
      cluster.inject(fault, node, cluster.random().logUniform(3 * SECOND, 15 * SECOND));
    }
    for (long query : queries) {
      cluster.assertAtMost("seconds lost", CrashDrills.mostLost(cluster.finish(query)), MINUTE);
    }
  }

  /** The reports then include the time in which no coordinator ran. */
  static void allKilledWithRightClocks(DrillCluster cluster) {
    cluster.setClocksRight();
    allKilledAndBackOneByOne(cluster);
  }

  private static List<Long> submitThrice(DrillCluster cluster, Example job) {
    long first = cluster.submit(job);
    return List.of(first, cluster.submitAgain(first), cluster.submitAgain(first));
  }

  private static double secondsToEnd(DrillCluster cluster, List<Long> queries) {
    long startNanos = cluster.timeline().now();
    queries.forEach(cluster::awaitEnd);
    double seconds = (cluster.timeline().now() - startNanos) / 1e9;
    queries.forEach(cluster::finish);
    return seconds;
  }
}
