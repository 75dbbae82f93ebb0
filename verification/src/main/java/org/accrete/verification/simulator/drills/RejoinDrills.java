package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterService;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.verification.programs.Example;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;
import org.accrete.verification.simulator.world.Bottleneck;

/** Nodes that come back. */
final class RejoinDrills {
  static final List<Drill> ALL =
      List.of(
          new Drill("POWER_RETURNS", DrillSettings.of(6), RejoinDrills::afterAPowerCut),
          new Drill("BRIEF_EVICTION", DrillSettings.slow(5), RejoinDrills::beforeItsWorkerNotices),
          new Drill("PARTITIONS_RETURN", DrillSettings.of(8), RejoinDrills::besideASlowNode),
          new Drill(
              "PARTITIONS_RETURN_UNDER_LOAD", DrillSettings.slow(10), RejoinDrills::afterACollapse),
          new Drill(
              "RETURN_WITH_MUCH_TO_COPY",
              DrillSettings.of(6),
              cluster -> withMuchToCopy(cluster, 120, SECOND / 2)),
          new Drill(
              "RETURN_WITH_TOO_MUCH_TO_COPY",
              DrillSettings.of(6),
              cluster -> withMuchToCopy(cluster, 16, 20 * SECOND)),
          new Drill("CRASH_IN_AN_INDEX_BUILD", DrillSettings.slow(5), RejoinDrills::inAnIndexBuild),
          new Drill(
              "RESTART_ON_TWO_HOSTS",
              DrillSettings.slow(2).withOneCoordinator(),
              RejoinDrills::restartOnTwoHosts),
          new Drill(
              "RETURN_AFTER_A_FULL_DISK", DrillSettings.slow(4), RejoinDrills::afterAFullDisk),
          new Drill(
              "RETURN_BESIDE_TWO_ANALYSTS",
              DrillSettings.slow(5),
              RejoinDrills::returnBesideTwoAnalysts),
          new Drill(
              "CRASH_AFTER_A_SWAP",
              DrillSettings.slow(2).withOneCoordinator(),
              RejoinDrills::crashAfterASwap),
          new Drill(
              "CRASH_LATE_IN_A_VERY_LONG_BUILD",
              DrillSettings.slow(5),
              RejoinDrills::lateInAVeryLongIndexBuild),
          new Drill(
              "DRAIN_IN_AN_INDEX_BUILD", DrillSettings.slow(5), RejoinDrills::drainInAnIndexBuild));

  private RejoinDrills() {}

  /** Its peers' connections to its last process must not trouble a later query. */
  static void afterAPowerCut(DrillCluster cluster) {
    Example job = DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 200, 50), 1);
    cluster.finish(cluster.submit(job));
    cluster.inject(FaultType.POWER_CUT, cluster.random().pick(cluster.workers()), 5 * SECOND);
    cluster.advance(10 * SECOND);
    cluster.settle();
    cluster.assertAtMost(
        "recoveries of a later query", cluster.finish(cluster.submit(job)).recoveries().size(), 0);
  }

  /** It is evicted and admitted again during one step of its worker, which holds symbols. */
  static void beforeItsWorkerNotices(DrillCluster cluster) {
    String text =
        DrillPrograms.EDGES
            + """
            .decl named(vertex: symbol, min length: number) .output named
            named("0", 0).
            named(to_string(y), d + w + k) :- named(x, d), edge(to_number(x), y, w), k = range(0, TRIES).
            """;
    long query =
        cluster.submit(
            DrillPrograms.withRepeatedWork(
                text, Map.of("edge", DrillPrograms.tree(cluster.random(), 400, 400)), 60));
    for (int pauses = 0; pauses < 3; pauses++) {
      cluster.advance(4 * SECOND);
      NodeId victim = cluster.random().pick(cluster.workers());
      cluster.inject(FaultType.PAUSE, victim, DrillCluster.EVICTING_PAUSE);
      cluster.advance(DrillCluster.EVICTING_PAUSE - 1);
      cluster.assertAtMost(
          "paused nodes that were kept", cluster.state().view().isLive(victim) ? 1 : 0, 0);
    }
    cluster.finish(query);
  }

  /**
   * Its partitions must not wait for another's, which are never copied, nor for the faults to end.
   */
  static void besideASlowNode(DrillCluster cluster) {
    cluster.finish(
        cluster.submit(DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 300, 50), 1)));
    List<NodeId> workers = cluster.random().shuffled(cluster.workers());
    NodeId sound = workers.get(0);
    NodeId slow = workers.get(1);
    cluster.network().delay(new Bottleneck(cluster.timeline(), slow, Traffic.PARTS, 1)::delay);
    cluster.inject(FaultType.EMPTY_DISK, slow, 5 * SECOND);
    cluster.advance(8 * SECOND);
    cluster.inject(FaultType.KILL, sound, 3 * SECOND);
    cluster.advance(5 * SECOND);
    for (int idle = 0; !ownsAnything(cluster, sound); idle += 15) {
      cluster.assertAtMost("seconds that a node is back and idle", idle, 90);
      cluster.inject(FaultType.KILL, workers.get(2), SECOND);
      cluster.advance(15 * SECOND);
    }
  }

  /**
   * The coordinators are left with every partition. Queries overlap, so some stage is always too
   * young to have a checkpoint, or is building an index and sends newcomers none.
   */
  static void afterACollapse(DrillCluster cluster) {
    Supplier<Long> submit =
        () ->
            cluster.submit(
                DrillPrograms.paths(DrillPrograms.star(cluster.random().between(300, 2_000)), 1));
    cluster.workers().forEach(node -> cluster.inject(FaultType.KILL, node, 10 * SECOND));
    cluster.advance(5 * SECOND);
    long backNanos = cluster.timeline().now() + 5 * SECOND;
    List<Long> running = new ArrayList<>(Stream.generate(submit).limit(8).toList());
    while (!cluster.workers().stream().allMatch(node -> ownsAnything(cluster, node))) {
      cluster.assertAtMost(
          "seconds until every node has work", (cluster.timeline().now() - backNanos) / 1e9, 100);
      cluster.advance(SECOND);
      for (int place = 0; place < running.size(); place++) {
        if (cluster.status(running.get(place)).state().ended()) {
          cluster.finish(running.set(place, submit.get()));
        }
      }
    }
    running.forEach(cluster::finish);
  }

  /** Its disk is empty, and its peers are slow to send the parts of many tables. */
  static void withMuchToCopy(DrillCluster cluster, int datasets, long delayNanos) {
    for (int made = 0; made < datasets; made++) {
      cluster.finish(
          cluster.submit(DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 100, 50), 1)));
    }
    NodeId node = cluster.random().pick(cluster.workers());
    cluster
        .network()
        .delay(
            frame -> frame.traffic() == Traffic.PARTS && frame.to().equals(node) ? delayNanos : 0);
    cluster.inject(FaultType.EMPTY_DISK, node, 5 * SECOND);
    cluster.advance(6 * SECOND);
    for (int idle = 0; !ownsAnything(cluster, node); idle++) {
      cluster.assertAtMost("seconds that a node is back and idle", idle, 100);
      cluster.advance(SECOND);
    }
  }

  /** Another program fills its disk for a moment, early in a long query. */
  static void afterAFullDisk(DrillCluster cluster) {
    long query =
        cluster.submit(DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 400, 400), 300));
    NodeId victim = cluster.random().pick(cluster.workers());
    cluster.advance(5 * SECOND);
    cluster.inject(FaultType.FULL_DISK, victim, 3 * SECOND);
    cluster.advance(10 * SECOND);
    cluster.assertAtMost(
        "full nodes that kept partitions", ownsAnything(cluster, victim) ? 1 : 0, 0);
    cluster.advance(90 * SECOND);
    cluster.assertAtMost(
        "queries too short to tell", cluster.status(query).state().ended() ? 1 : 0, 0);
    cluster.assertAtMost(
        "nodes that have room and are idle", ownsAnything(cluster, victim) ? 0 : 1, 0);
    cluster.finish(query);
  }

  static boolean ownsAnything(DrillCluster cluster, NodeId node) {
    return cluster.ask(ClusterService::cluster).nodes().stream()
        .anyMatch(each -> each.id().equals(node) && !each.owned().isEmpty());
  }

  /** Its node is back after five seconds. */
  static void inAnIndexBuild(DrillCluster cluster) {
    FiringDrills.crashHalfWay(cluster, indexBuild(cluster, 150_000));
  }

  /** There are seven minutes' rows to restore. */
  static void lateInAVeryLongIndexBuild(DrillCluster cluster) {
    long query = cluster.submit(indexBuild(cluster, 300_000));
    cluster.advance(450 * SECOND);
    cluster.inject(FaultType.KILL, cluster.random().pick(cluster.workers()), 5 * SECOND);
    cluster.assertAtMost("seconds lost", CrashDrills.mostLost(cluster.finish(query)), 60);
  }

  /** The build lasts four minutes. Neither the drain nor the node's return may wait for its end. */
  static void drainInAnIndexBuild(DrillCluster cluster) {
    long query = cluster.submit(indexBuild(cluster, 150_000));
    NodeId node = cluster.random().pick(cluster.workers());
    cluster.advance(25 * SECOND);
    cluster.ask(service -> service.drain(Caller.OPERATOR, node, true));
    for (int seconds = 0; cluster.state().view().holdsAnyPartition(node); seconds++) {
      cluster.assertAtMost("seconds that the drain takes", seconds, 100);
      cluster.advance(SECOND);
    }
    cluster.ask(service -> service.drain(Caller.OPERATOR, node, false));
    for (int seconds = 0; !ownsAnything(cluster, node); seconds++) {
      cluster.assertAtMost("seconds that a node is back and idle", seconds, 100);
      cluster.advance(SECOND);
    }
    cluster.assertAtMost("stages after the build", cluster.status(query).stages().size() - 1, 0);
    cluster.finish(query);
  }

  /** The edges point up and are stored by parent, so the query needs an index by child. */
  static Example indexBuild(DrillCluster cluster, int rows) {
    String text =
        DrillPrograms.EDGES
            + ".decl up(id: number) .output up  up(0).  up(x) :- up(y), edge(y, x, _).";
    Map<String, List<List<Value>>> edges =
        Map.of(
            "edge",
            DrillPrograms.tree(cluster.random(), rows, 2_000).stream()
                .map(edge -> List.of(edge.get(1), edge.get(0), edge.get(2)))
                .toList());
    return FiringDrills.withAnswer(text, edges, "up", 0);
  }

  /** {@code INSTANT_RESTART}, for which there is no third host to hold a checkpoint. */
  static void restartOnTwoHosts(DrillCluster cluster) {
    Example job = DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 800, 60), 60);
    double undisturbed = cluster.finish(cluster.submit(job)).seconds();
    long query = cluster.submit(job);
    cluster.advance(20 * SECOND);
    cluster.inject(FaultType.KILL, cluster.workers().getFirst(), SECOND);
    cluster.assertAtMost(
        "seconds that the crash cost", cluster.finish(query).seconds() - undisturbed, 60);
  }

  /** On two hosts, the old owner has no checkpoint yet when it has just become the backup. */
  static void crashAfterASwap(DrillCluster cluster) {
    long query =
        cluster.submit(DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 800, 60), 120));
    NodeId victim = cluster.workers().getFirst();
    cluster.advance(cluster.random().between(120, 180) * SECOND);
    cluster.inject(FaultType.KILL, victim, SECOND);
    cluster.advance(2 * SECOND);
    for (int look = 0; !ownsAnything(cluster, victim); look++) {
      cluster.assertAtMost("seconds that a node is back and idle", look / 10, 100);
      cluster.advance(SECOND / 10);
    }
    cluster.advance(cluster.random().logUniform(SECOND / 100, 5 * SECOND));
    cluster.inject(
        cluster.random().oneOf(FaultType.KILL, FaultType.POWER_CUT),
        cluster.random().pick(cluster.nodes()),
        5 * SECOND);
    cluster.assertAtMost(
        "seconds lost to one crash", CrashDrills.mostLost(cluster.finish(query)), 60);
  }

  /** The limit is that of {@code PARTITIONS_RETURN_UNDER_LOAD}, and the queries are longer. */
  static void returnBesideTwoAnalysts(DrillCluster cluster) {
    String text =
        DrillPrograms.EDGES
            + """
            .decl least(vertex: number, min weight: number) .output least
            least(y, w + k) :- edge(_, y, w), k = range(0, TRIES).
            """;
    Map<String, List<List<Value>>> edges =
        Map.of("edge", DrillPrograms.tree(cluster.random(), 1_200, 60));
    long first = cluster.submit(DrillPrograms.withRepeatedWork(text, edges, 50));
    cluster.advance(30 * SECOND);
    cluster.submitAgain(first);
    NodeId victim = cluster.random().pick(cluster.workers());
    cluster.inject(FaultType.KILL, victim, 5 * SECOND);
    cluster.advance(5 * SECOND);
    int idle = 0;
    do {
      cluster.advance(SECOND);
    } while (++idle < 600 && !ownsAnything(cluster, victim));
    cluster.assertAtMost("seconds that a node is back and idle", idle, 100);
  }
}
