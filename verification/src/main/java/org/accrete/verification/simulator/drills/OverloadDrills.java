package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.List;
import java.util.stream.Stream;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.FaultType;

/** Crashes on a cluster that has too little memory, or too little of its processors. */
final class OverloadDrills {
  private static final double MINUTE = 60;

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
}
