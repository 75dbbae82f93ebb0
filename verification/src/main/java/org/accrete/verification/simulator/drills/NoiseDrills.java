package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.accrete.control.api.ClusterReport;
import org.accrete.control.api.ClusterService;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;
import org.accrete.verification.simulator.world.SimulatedNetwork.BlockedFrames;
import org.accrete.verification.simulator.world.SimulatedNetwork.LinkOutage;

/** Trouble that ends by itself, and whose remedy would cost more than it does. */
final class NoiseDrills {

  static final List<Drill> ALL =
      List.of(
          new Drill("BRIEF_SILENCES", DrillSettings.slow(8), NoiseDrills::briefSilences),
          new Drill("LASTING_SILENCE", DrillSettings.slow(8), NoiseDrills::lastingSilence),
          new Drill("LINKS_ARE_RESUMED", DrillSettings.slow(8), NoiseDrills::resumedLinks),
          new Drill("BRIEF_SICKNESS", DrillSettings.slow(8), NoiseDrills::briefSickness),
          new Drill("SLOW_FURTHER_BACKUP", DrillSettings.slow(8), NoiseDrills::slowFurtherBackup));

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

  /** The wait is bounded in mid-query, and there is none in an idle cluster. */
  private static void lastingSilence(DrillCluster cluster) {
    List<NodeId> victims = cluster.random().shuffled(cluster.workers());
    long query = submitPaths(cluster);
    cluster.advance(20 * SECOND);
    cluster.assertAtMost("seconds to evict", secondsToEvict(cluster, victims.getFirst()), 10.5);
    cluster.finish(query);
    cluster.assertAtMost("the same when idle", secondsToEvict(cluster, victims.getLast()), 2);
  }

  private static double secondsToEvict(DrillCluster cluster, NodeId victim) {
    long start = cluster.timeline().now();
    cluster.inject(FaultType.DESTRUCTION, victim, SECOND);
    cluster.timeline().runUntil(() -> !cluster.state().view().isLive(victim), 60 * SECOND);
    return (cluster.timeline().now() - start) / 1e9;
  }

  /**
   * Every connection of one worker after another breaks. Only a cut that outlasts an eviction costs
   * an epoch.
   */
  private static void resumedLinks(DrillCluster cluster) {
    long query =
        cluster.submit(DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 3_000, 3_000), 30));
    long epoch = cluster.state().epoch().number();
    List<NodeId> victims = cluster.random().shuffled(cluster.workers());
    for (NodeId victim : victims.subList(0, 3)) {
      cluster.advance(8 * SECOND);
      breakLinks(cluster, victim, 3 * SECOND);
    }
    cluster.advance(8 * SECOND);
    cluster.assertAtMost("new epochs", cluster.state().epoch().number() - epoch, 0);
    cluster.assertAtMost(
        "queries that ended too soon", cluster.status(query).state().ended() ? 1 : 0, 0);
    breakLinks(cluster, victims.getLast(), DrillCluster.EVICTING_PAUSE);
    cluster.assertAtMost(
        "nodes not evicted", cluster.state().view().isLive(victims.getLast()) ? 1 : 0, 0);
    cluster.finish(query);
  }

  private static void breakLinks(DrillCluster cluster, NodeId victim, long nanos) {
    LinkOutage outage =
        cluster
            .network()
            .outage(
                (from, to) -> from.equals(victim) || to.equals(victim),
                EnumSet.allOf(Traffic.class),
                BlockedFrames.RESUMED);
    cluster.advance(nanos);
    outage.heal();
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

  /**
   * A node is back after a crash, but its checkpoints take half a minute to reach it. The main
   * backups' go on, so firing never pauses. It is handed nothing until it can keep up.
   */
  private static void slowFurtherBackup(DrillCluster cluster) {
    NodeId victim = cluster.random().pick(cluster.workers());
    long query =
        cluster.submit(DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 3_000, 3_000), 60));
    cluster.advance(20 * SECOND);
    cluster.inject(FaultType.KILL, victim, 10 * SECOND);
    long mendedAt = cluster.timeline().now() + 70 * SECOND;
    cluster
        .network()
        .delay(frame ->
            frame.traffic() == Traffic.CHECKPOINTS
                    && frame.to().equals(victim)
                    && cluster.timeline().now() < mendedAt
                ? 30 * SECOND
                : 0);
    cluster.advance(10 * SECOND);
    Map<Integer, Long> savedAt = new HashMap<>();
    LongSummaryStatistics gaps = new LongSummaryStatistics();
    cluster
        .network()
        .watch(frame ->
            CheckpointFrames.in(frame)
                .filter(_ -> !frame.to().equals(victim))
                .ifPresent(chunk -> {
                  long now = cluster.timeline().now();
                  gaps.accept(now - savedAt.getOrDefault(chunk.stream().partition(), now));
                  savedAt.put(chunk.stream().partition(), now);
                }));
    cluster.advance(mendedAt - cluster.timeline().now());
    cluster.assertAtMost("seconds that a checkpoint waits", gaps.getMax() / 1e9, 10);
    cluster.assertAtMost("partitions handed over too soon", owned(cluster, victim), 0);
    for (int seconds = 0; owned(cluster, victim) == 0; seconds++) {
      cluster.assertAtMost("seconds until it has work again", seconds, 60);
      cluster.advance(SECOND);
    }
    cluster.finish(query);
  }

  private static long owned(DrillCluster cluster, NodeId node) {
    return cluster.state().view().placement().stream()
        .filter(each -> each.owner().equals(node))
        .count();
  }

  private static long submitPaths(DrillCluster cluster) {
    return cluster.submit(
        DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 3_000, 3_000), 15));
  }
}
