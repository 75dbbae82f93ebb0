package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.List;
import org.accrete.core.env.NodeId;
import org.accrete.verification.programs.Example;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;

/** Bits that flip in a running node's files, with their times and sizes unchanged. */
final class RotDrills {
  static final List<Drill> ALL =
      List.of(
          new Drill(
              "ROT_BETWEEN_QUERIES",
              DrillSettings.of(4).withLateScrubbing(),
              RotDrills::betweenQueries),
          new Drill(
              "ROT_UNDER_A_RECURSION",
              DrillSettings.slow(4).withLateScrubbing(),
              RotDrills::underARecursion),
          new Drill(
              "ROT_AND_THEN_A_CRASH",
              DrillSettings.slow(4).withLateScrubbing(),
              RotDrills::onANodeThatThenDies),
          new Drill("ROT_IN_SPILLS", DrillSettings.slow(4), RotDrills::inSpills),
          new Drill("ENDLESS_ROT_IN_SPILLS", DrillSettings.slow(4), RotDrills::inSpillsForEver));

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

  /**
   * The index rots after the recursion has verified it, and while it is still being probed. One bit
   * may lie where that query never reads again, so then the next must meet it. Of many bits, the
   * running query must meet one.
   */
  static void underARecursion(DrillCluster cluster) {
    Example job = DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 400, 60), 30);
    long first = cluster.submit(job);
    double undisturbed = cluster.finish(first).seconds();
    int recoveries = recoveriesWithRot(cluster, first, undisturbed, 1);
    recoveries += cluster.finish(cluster.submitAgain(first)).recoveries().size();
    cluster.assertAtMost("recoveries too few", 1 - recoveries, 0);
    // Every file is sound again before another node's copies rot.
    cluster.advance(20 * SECOND);
    cluster.settle();
    recoveries = recoveriesWithRot(cluster, first, undisturbed, 20);
    cluster.assertAtMost("recoveries too few", 1 - recoveries, 0);
  }

  private static int recoveriesWithRot(
      DrillCluster cluster, long first, double undisturbedSeconds, int bits) {
    long query = cluster.submitAgain(first);
    cluster.advance((long) (undisturbedSeconds * SECOND * cluster.random().between(5, 50) / 100));
    NodeId victim = cluster.random().pick(cluster.nodes());
    for (int bit = 0; bit < bits; bit++) {
      cluster.inject(FaultType.ROT_IN_EVERY_FILE, victim, SECOND);
    }
    return cluster.finish(query).recoveries().size();
  }

  /** Bits flip in what one node has spilled, while it loads, builds an index and recurses. */
  static void inSpills(DrillCluster cluster) {
    Example job = DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 400, 60), 30);
    NodeId victim = cluster.random().pick(cluster.nodes());
    cluster.spillAt(victim, 1);
    long query = cluster.submit(job);
    while (cluster.status(query).recoveries().size() < 2
        && !cluster.status(query).state().ended()) {
      cluster.inject(FaultType.DAMAGED_SPILLS, victim, SECOND);
      cluster.advance(cluster.random().logUniform(SECOND / 100, 3 * SECOND));
    }
    cluster.assertAtMost("recoveries too few", 1 - cluster.finish(query).recoveries().size(), 0);
    cluster.finish(cluster.submitAgain(query));
  }

  /** One node's disk spoils its spills for as long as the query runs. */
  static void inSpillsForEver(DrillCluster cluster) {
    Example job = DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 1200, 60), 100);
    long first = cluster.submit(job);
    double undisturbed = cluster.finish(first).seconds();
    NodeId victim = cluster.random().pick(cluster.nodes());
    cluster.spillAt(victim, 1);
    long query = cluster.submitAgain(first);
    long deadline = cluster.timeline().now() + (long) ((2 * undisturbed + 60) * SECOND);
    while (!cluster.status(query).state().ended() && cluster.timeline().now() < deadline) {
      cluster.inject(FaultType.DAMAGED_SPILLS, victim, SECOND);
      cluster.advance(SECOND / 10);
    }
    cluster.assertAtMost(
        "queries that never ended", cluster.status(query).state().ended() ? 0 : 1, 0);
    cluster.assertAtMost("recoveries", cluster.finish(query).recoveries().size(), 4);
    cluster.advance(30 * SECOND);
    boolean returned =
        cluster.state().view().placement().stream().anyMatch(each -> each.owner().equals(victim));
    cluster.assertAtMost("nodes that were never given another chance", returned ? 0 : 1, 0);
  }

  /** The node then dies before the stage ends, so no later check can find the damage. */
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
