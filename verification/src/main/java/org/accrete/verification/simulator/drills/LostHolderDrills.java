package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.accrete.control.api.QueryReport;
import org.accrete.core.env.NodeId;
import org.accrete.verification.programs.Example;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;

/** A partition loses its owner and its backup together. */
final class LostHolderDrills {
  private static final double MINUTE = 60;

  private static final String NO_INLINING = ".pragma \"disable-passes\" \"inline-relations\"\n";

  private static final String DEPTHS =
      """
      .decl edge(from: number, to: number)
      edge(x / 2, x) :- x = range(1, 400).
      .decl depth(vertex: number, min steps: number) .output depth
      depth(0, 0).
      depth(y, d + 1 + k) :- depth(x, d), edge(x, y), k = range(0, TRIES).
      """;

  private static final String DEPTHS_INLINED =
      """
      .decl depth(vertex: number, min steps: number) .output depth
      depth(0, 0).
      depth(y, d + 1 + k) :- depth(x, d), y = range(1, 400), x = y / 2, k = range(0, TRIES).
      """;

  static final List<Drill> ALL =
      List.of(
          new Drill(
              "BOTH_EMPTIED_WITH_DERIVED_EDGES",
              DrillSettings.slow(6),
              LostHolderDrills::bothEmptiedWithDerivedEdges),
          new Drill(
              "BOTH_EMPTIED_AND_ALL_IS_REPORTED",
              DrillSettings.slow(6),
              LostHolderDrills::bothEmptiedAndAllIsReported),
          new Drill(
              "BOTH_HOLDERS_RESTARTED",
              DrillSettings.slow(6),
              LostHolderDrills::bothHoldersRestarted),
          new Drill(
              "BOTH_OF_TWO_HOLDERS_RESTARTED",
              DrillSettings.slow(6).withCopies(2),
              LostHolderDrills::bothHoldersRestarted),
          new Drill(
              "BOTH_OF_TWO_EMPTIED_LATE_COSTS_ONLY_THE_STAGE",
              DrillSettings.slow(6).withCopies(2),
              LostHolderDrills::bothEmptiedLateCostsOnlyTheStage),
          new Drill(
              "BACKUP_FOLLOWS_ITS_OWNER",
              DrillSettings.slow(6),
              LostHolderDrills::backupFollowsItsOwner),
          new Drill(
              "BOTH_HOLDERS_RESTARTED_AMONG_QUERIES",
              DrillSettings.slow(6),
              LostHolderDrills::bothHoldersRestartedAmongQueries),
          new Drill(
              "BOTH_EMPTIED_LATE",
              DrillSettings.slow(6),
              cluster -> bothEmptiedLate(cluster, DEPTHS_INLINED, 200)),
          new Drill(
              "BOTH_EMPTIED_LATE_WITH_A_DERIVED_TABLE",
              DrillSettings.slow(6),
              cluster -> bothEmptiedLate(cluster, NO_INLINING + DEPTHS, 400)),
          new Drill(
              "BOTH_EMPTIED_LATE_COSTS_ONLY_THE_STAGE",
              DrillSettings.slow(6),
              LostHolderDrills::bothEmptiedLateCostsOnlyTheStage));

  private LostHolderDrills() {}

  /** The edges are written as a relation of their own. */
  static void bothEmptiedWithDerivedEdges(DrillCluster cluster) {
    Example job = DrillPrograms.withRepeatedWork(DEPTHS, Map.of(), 200);
    double undisturbed = cluster.finish(cluster.submit(job)).seconds();
    long query = cluster.submit(job);
    cluster.advance(30 * SECOND);
    cluster.twoHolders().forEach(holder -> cluster.inject(FaultType.EMPTY_DISK, holder, SECOND));
    cluster.assertAtMost(
        "seconds that both disks cost", cluster.finish(query).seconds() - undisturbed, MINUTE);
  }

  /** All of the stage's age was lost, and must be reported. */
  static void bothEmptiedAndAllIsReported(DrillCluster cluster) {
    long query = cluster.submit(DrillPrograms.withRepeatedWork(DEPTHS_INLINED, Map.of(), 200));
    cluster.advance(30 * SECOND);
    double undone = cluster.status(query).stages().getLast().seconds();
    cluster.twoHolders().forEach(holder -> cluster.inject(FaultType.EMPTY_DISK, holder, SECOND));
    cluster.assertAtMost(
        "seconds lost and not reported", undone - CrashDrills.mostLost(cluster.finish(query)), 0);
  }

  /** Only a cold replica is left of the partition, and the stage is minutes old. */
  static void bothEmptiedLate(DrillCluster cluster, String text, int tries) {
    long query = cluster.submit(DrillPrograms.withRepeatedWork(text, Map.of(), tries));
    cluster.advance(110 * SECOND);
    cluster.twoHolders().forEach(holder -> cluster.inject(FaultType.EMPTY_DISK, holder, SECOND));
    cluster.assertAtMost("seconds lost", CrashDrills.mostLost(cluster.finish(query)), MINUTE);
  }

  /** The same fault. At worst all firings are repeated, but nothing else. */
  static void bothEmptiedLateCostsOnlyTheStage(DrillCluster cluster) {
    Example job = DrillPrograms.withRepeatedWork(DEPTHS_INLINED, Map.of(), 200);
    double undisturbed = cluster.finish(cluster.submit(job)).seconds();
    long query = cluster.submit(job);
    int age = 110;
    cluster.advance(age * SECOND);
    cluster.emptyBothHolders();
    QueryReport ended = cluster.finish(query);
    cluster.assertAtMost("stages besides the recursion", ended.stages().size() - 1, 0);
    cluster.assertAtMost(
        "seconds lost beyond the stage's age", ended.seconds() - undisturbed - age, MINUTE);
  }

  /** Both come back after a second, with their disks as they were. */
  static void bothHoldersRestarted(DrillCluster cluster) {
    Example job = DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 800, 60), 200);
    double undisturbed = cluster.finish(cluster.submit(job)).seconds();
    long query = cluster.submit(job);
    long startNanos = cluster.timeline().now();
    cluster.advance((long) (0.85 * undisturbed * SECOND));
    cluster.twoHolders().forEach(holder -> cluster.inject(FaultType.KILL, holder, SECOND));
    double cost = (cluster.awaitEnd(query) - startNanos) / 1e9 - undisturbed;
    cluster.assertAtMost("seconds that two crashes cost", cost, 2 * MINUTE);
  }

  /** The searches of three stages of different ages must not pull a partition to and fro. */
  static void bothHoldersRestartedAmongQueries(DrillCluster cluster) {
    List<Long> queries = new ArrayList<>();
    for (int seconds : List.of(100, 40, cluster.random().between(1, 40))) {
      queries.add(
          cluster.submit(DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 800, 60), 180)));
      cluster.advance(seconds * SECOND);
    }
    for (NodeId holder : cluster.twoHolders()) {
      cluster.inject(
          cluster.random().oneOf(FaultType.KILL, FaultType.POWER_CUT),
          holder,
          cluster.random().between(1, 10) * SECOND);
    }
    for (long query : queries) {
      cluster.assertAtMost("seconds lost", CrashDrills.mostLost(cluster.finish(query)), MINUTE);
    }
  }

  /** The second dies before it has passed the first one's partitions on. */
  static void backupFollowsItsOwner(DrillCluster cluster) {
    Example job = DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 800, 60), 200);
    double undisturbed = cluster.finish(cluster.submit(job)).seconds();
    long query = cluster.submit(job);
    cluster.advance((long) (0.85 * undisturbed * SECOND));
    for (NodeId holder : cluster.twoHolders()) {
      cluster.inject(FaultType.KILL, holder, 10 * SECOND);
      cluster.advance(SECOND / 4);
    }
    cluster.assertAtMost(
        "seconds that two crashes cost", cluster.finish(query).seconds() - undisturbed, MINUTE);
  }
}
