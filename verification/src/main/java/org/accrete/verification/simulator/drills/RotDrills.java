package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import org.accrete.core.env.NodeId;
import org.accrete.verification.programs.Example;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.FaultType;

/** Bits that flip in a running node's files, with their times and sizes unchanged. */
final class RotDrills {
  private RotDrills() {}

  /** Input, kept indexes and the first answer all rot, and are all used again. */
  static void betweenQueries(DrillCluster cluster) {
    Example job = DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 2000, 200), 1);
    long first = cluster.submit(job);
    cluster.finish(first);
    NodeId victim = cluster.random().pick(cluster.nodes());
    cluster.inject(FaultType.ROT_IN_EVERY_FILE, victim, SECOND);
    if (cluster.random().chance(0.5)) {
      cluster.finish(first);
      cluster.finish(cluster.submitAgain(first));
    } else {
      long second = cluster.submitAgain(first);
      cluster.assertAtMost("recoveries too few", 1 - cluster.finish(second).recoveries().size(), 0);
    }
    // Nothing but repair can have made the victim's copies fit to be the only ones.
    cluster.advance(20 * SECOND);
    cluster.settle();
    NodeId other =
        cluster.nodes().stream().filter(node -> !node.equals(victim)).findFirst().orElseThrow();
    cluster.inject(FaultType.EMPTY_DISK, other, SECOND);
    cluster.finish(cluster.submitAgain(first));
    cluster.finish(first);
  }

  /** The index rots after the recursion has verified it, and while it is still being probed. */
  static void underARecursion(DrillCluster cluster) {
    Example job = DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 400, 60), 30);
    long first = cluster.submit(job);
    double undisturbed = cluster.finish(first).seconds();
    long query = cluster.submitAgain(first);
    cluster.advance((long) (undisturbed * SECOND * cluster.random().between(5, 50) / 100));
    cluster.inject(FaultType.ROT_IN_EVERY_FILE, cluster.random().pick(cluster.nodes()), SECOND);
    cluster.assertAtMost("recoveries too few", 1 - cluster.finish(query).recoveries().size(), 0);
  }

  /** The same, but the node dies before the stage ends, so no later check can find the damage. */
  static void onANodeThatThenDies(DrillCluster cluster) {
    Example job = DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 400, 60), 30);
    long first = cluster.submit(job);
    long tenthNanos = (long) (cluster.finish(first).seconds() * SECOND / 10);
    long query = cluster.submitAgain(first);
    NodeId victim = cluster.random().pick(cluster.nodes());
    cluster.advance(tenthNanos * cluster.random().between(1, 3));
    cluster.inject(FaultType.ROT_IN_EVERY_FILE, victim, SECOND);
    cluster.advance(tenthNanos * cluster.random().between(2, 5));
    cluster.inject(FaultType.DESTRUCTION, victim, SECOND);
    cluster.finish(query);
  }
}
