package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.accrete.control.api.Caller;
import org.accrete.control.api.QueryReport;
import org.accrete.control.state.ReplicaSet;
import org.accrete.core.env.NodeId;
import org.accrete.verification.programs.Example;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;

/** A node that is too slow to keep up, and not slow enough to be called sick. */
final class MoveDrills {
  private static final int SLOWDOWN = 3;

  private static final DrillSettings SIX = DrillSettings.slow(6).withPartitionsFollowingSize();

  static final List<Drill> ALL =
      List.of(
          new Drill("A_THIRD_OF_THE_SPEED", SIX, MoveDrills::aThirdOfTheSpeed),
          new Drill("SLOW_NODES_IN_TURN", SIX, MoveDrills::slowInTurn),
          new Drill("CRASH_AROUND_A_MOVE", SIX, MoveDrills::crashAroundAMove),
          new Drill("DRAIN_AMONG_APPENDS", SIX, MoveDrills::drainAmongAppends));

  private MoveDrills() {}

  /** The moves are few, and repeat no join. */
  private static void aThirdOfTheSpeed(DrillCluster cluster) {
    long first = cluster.submitClustered(paths(cluster, 25), "from");
    QueryReport calm = cluster.finish(first);

    cluster.slowDown(cluster.random().pick(cluster.nodes()), SLOWDOWN);
    long epoch = cluster.state().epoch().number();
    QueryReport slowed = cluster.finish(cluster.submitAgain(first));

    // Without a move it takes three times as long. The partitions are few, and differ by a fifth.
    cluster.assertAtMost("seconds", slowed.seconds(), 1.6 * calm.seconds());
    cluster.assertAtMost("new epochs", cluster.state().epoch().number() - epoch, 3);
    cluster.assertAtMost("recoveries", slowed.recoveries().size(), 0);
    cluster.assertAtMost("rows joined again", slowed.tuplesJoined() - calm.tuplesJoined(), 300);
  }

  /** Each gives up work while it is slow, and has its share again once all has been calm. */
  private static void slowInTurn(DrillCluster cluster) {
    long query = cluster.submitClustered(paths(cluster, 25), "from");
    List<NodeId> victims = cluster.random().shuffled(cluster.nodes()).subList(0, 2);
    long share = owned(cluster, victims.getFirst());
    for (NodeId victim : victims) {
      cluster.slowDown(victim, SLOWDOWN);
      await(cluster, "it has less work", 30, () -> owned(cluster, victim) < share);
      cluster.slowDown(victim, 1);
    }
    cluster.finish(query);
    cluster.advance(70 * SECOND);
    cluster.assertAtMost(
        "nodes without their share",
        cluster.nodes().stream().filter(node -> owned(cluster, node) != share).count(),
        0);
  }

  /** The stage is too old to be repeated, and the old owner has no checkpoint after the move. */
  private static void crashAroundAMove(DrillCluster cluster) {
    long query = cluster.submitClustered(paths(cluster, 40), "from");
    cluster.advance(70 * SECOND);
    NodeId slow = cluster.random().pick(cluster.workers());
    cluster.slowDown(slow, SLOWDOWN);
    await(cluster, "a move is prepared", 30, () -> !announced(cluster).isEmpty());
    ReplicaSet moving = cluster.random().pick(announced(cluster));
    if (cluster.random().chance(0.5)) {
      await(cluster, "it is made", 20, () -> announced(cluster).isEmpty());
    } else {
      cluster.advance(cluster.random().logUniform(SECOND / 100, 3 * SECOND));
    }
    NodeId victim = cluster.state().view().placement().get(moving.partition()).owner();
    cluster.inject(FaultType.POWER_CUT, victim, 20 * SECOND);
    cluster.slowDown(slow, 1);
    cluster.assertAtMost("seconds lost", CrashDrills.mostLost(cluster.finish(query)), 30);
  }

  /** Each append calls off the pause that comes before the move. */
  private static void drainAmongAppends(DrillCluster cluster) {
    List<List<Value>> few = DrillPrograms.tree(cluster.random(), 20, 5);
    long other = cluster.submitClustered(DrillPrograms.paths(few, 1), "from");
    cluster.finish(other);
    long query = cluster.submitClustered(paths(cluster, 25), "from");
    cluster.advance(20 * SECOND);
    NodeId node = cluster.random().pick(cluster.workers());
    cluster.ask(service -> service.drain(Caller.OPERATOR, node, true));
    for (int appends = 0; owned(cluster, node) > 0; appends++) {
      cluster.assertAtMost("appends before the node has given up its work", appends, 50);
      cluster.appendUnder(other, "edge", few);
      cluster.advance(SECOND / 20);
    }
    cluster.finish(query);
  }

  private static Example paths(DrillCluster cluster, int tries) {
    return DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 3_000, 3_000), tries);
  }

  private static List<ReplicaSet> announced(DrillCluster cluster) {
    return cluster.state().view().placement().stream()
        .filter(each -> each.successor().isPresent())
        .toList();
  }

  private static long owned(DrillCluster cluster, NodeId node) {
    return cluster.state().view().placement().stream()
        .filter(each -> each.owner().equals(node))
        .count();
  }

  private static void await(
      DrillCluster cluster, String what, int mostSeconds, BooleanSupplier holds) {
    for (int looks = 0; !holds.getAsBoolean(); looks++) {
      if (looks > 50 * mostSeconds) {
        throw new AssertionError("over " + mostSeconds + " s until " + what);
      }
      cluster.advance(SECOND / 50);
    }
  }
}
