package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.accrete.control.api.QueryReport;
import org.accrete.control.state.CachedIndex;
import org.accrete.core.env.NodeId;
import org.accrete.core.query.QueryState;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;

/** Promise 4, on stages that last minutes. */
final class CrashDrills {
  private static final double MINUTE = 60;

  private static final List<FaultType> LOAD_FAULTS =
      List.of(FaultType.EMPTY_DISK, FaultType.POWER_CUT, FaultType.BLACKOUT, FaultType.ELECTION);

  static final List<Drill> ALL =
      List.of(
          new Drill("ONE_CRASH", DrillSettings.slow(5), CrashDrills::lateInALongStage),
          new Drill(
              "ONE_CRASH_SHORT_OF_MEMORY",
              DrillSettings.slow(5).shortOfMemory(),
              CrashDrills::lateInALongStage),
          new Drill("BLACKOUT", DrillSettings.slow(5), CrashDrills::ofEveryMachine),
          new Drill(
              "BLACKOUT_AMONG_QUERIES",
              DrillSettings.slow(6),
              CrashDrills::ofEveryMachineAmongQueries),
          new Drill(
              "BLACKOUT_AND_ALL_JOINS_ARE_COUNTED",
              DrillSettings.slow(4),
              CrashDrills::ofEveryMachineAndTheirCounts),
          new Drill("BLACKOUT_AFTER_AN_INDEX", DrillSettings.of(4), CrashDrills::justAfterAnIndex),
          new Drill("BLACKOUT_AFTER_A_LOAD", DrillSettings.of(4), CrashDrills::justAfterALoad),
          new Drill(
              "FAULT_IN_A_CLUSTERED_LOAD",
              DrillSettings.slow(5),
              CrashDrills::duringAClusteredLoad),
          new Drill("CRASH_AFTER_HANDOVER", DrillSettings.slow(5), CrashDrills::justAfterAHandover),
          new Drill(
              "LEADER_BACK_AT_ONCE",
              DrillSettings.slow(4),
              CrashDrills::ofLeadersThatAreBackAtOnce),
          new Drill("INSTANT_RESTART", DrillSettings.slow(5), CrashDrills::overBeforeTheEviction),
          new Drill("RUN_OF_CRASHES", DrillSettings.slow(5), CrashDrills::throughoutAQuery),
          new Drill(
              "RUN_OF_CRASHES_SHORT_OF_MEMORY",
              DrillSettings.slow(5).shortOfMemory(),
              CrashDrills::throughoutAQuery),
          new Drill(
              "RUN_OF_CRASHES_AMONG_QUERIES",
              DrillSettings.slow(12),
              CrashDrills::throughoutThreeQueries),
          new Drill(
              "RUN_OF_CRASHES_ON_24_NODES",
              DrillSettings.slow(24),
              CrashDrills::throughoutALargerQuery),
          new Drill(
              "CRASH_WITH_MANY_SYMBOLS",
              DrillSettings.slow(4).withHeapOf(12 << 20),
              CrashDrills::whileSymbolsFillTheHeaps),
          new Drill(
              "CRASH_BEFORE_MANY_SYMBOLS",
              DrillSettings.slow(4).withHeapOf(12 << 20),
              CrashDrills::beforeSymbolsFillTheHeaps),
          new Drill("LONG_FIRING", DrillSettings.slow(5), CrashDrills::throughoutALongFiring),
          new Drill("LONG_RANGE", DrillSettings.slow(5), CrashDrills::duringALongRange),
          new Drill("STAGE_GIVEN_UP", DrillSettings.slow(6), CrashDrills::ofBothHolders),
          new Drill(
              "HOLDERS_BACK_AT_ONCE", DrillSettings.slow(6), CrashDrills::ofBothHoldersForAMoment),
          new Drill(
              "OWNER_AND_BACKUP_EMPTIED",
              DrillSettings.slow(6),
              CrashDrills::ofAnOwnerAndItsBackup));

  private CrashDrills() {}

  static void lateInALongStage(DrillCluster cluster) {
    injectLate(cluster, () -> cluster.random().oneOf(FaultType.KILL, FaultType.POWER_CUT));
  }

  /** Only what was synced is left of the checkpoints. */
  static void ofEveryMachine(DrillCluster cluster) {
    injectLate(cluster, () -> FaultType.BLACKOUT);
  }

  /** The totals include work that was done twice, so a fault cannot make them smaller. */
  static void ofEveryMachineAndTheirCounts(DrillCluster cluster) {
    long first =
        cluster.submit(DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 800, 800), 50));
    QueryReport undisturbed = cluster.finish(first);
    long query = cluster.submitAgain(first);
    cluster.advance((long) (0.8 * undisturbed.seconds() * SECOND));
    cluster.inject(FaultType.BLACKOUT, cluster.workers().getFirst(), SECOND);
    cluster.assertAtMost(
        "joins left out", undisturbed.tuplesJoined() - cluster.finish(query).tuplesJoined(), 0);
  }

  /** Three queries restore at once, and each rewinds as far as its stalest synced checkpoint. */
  static void ofEveryMachineAmongQueries(DrillCluster cluster) {
    List<Long> queries =
        Stream.generate(() -> DrillPrograms.tree(cluster.random(), 4_000, 2_000))
            .limit(3)
            .map(edges -> cluster.submit(DrillPrograms.leaps(edges, 5)))
            .toList();
    cluster.advance(cluster.random().logUniform(70 * SECOND, 100 * SECOND));
    cluster.inject(FaultType.BLACKOUT, cluster.workers().getFirst(), 5 * SECOND);
    long startNanos = cluster.timeline().now();
    do {
      cluster.advance(SECOND);
    } while (queries.stream()
        .anyMatch(query -> cluster.status(query).state() == QueryState.RECOVERING));
    cluster.assertAtMost(
        "seconds seen recovering", (cluster.timeline().now() - startNanos) / 1e9, MINUTE);
    queries.forEach(cluster::finish);
  }

  /** An index that was lost would take with it the stage that reads it. */
  static void justAfterAnIndex(DrillCluster cluster) {
    long first =
        cluster.submit(DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 300, 50), 1));
    cluster.finish(first);
    List<CachedIndex> indexes = cluster.state().all(CachedIndex.class);
    cluster.assertAtMost("indexes too few", 1 - indexes.size(), 0);
    cluster.inject(FaultType.BLACKOUT, cluster.workers().getFirst(), SECOND);
    cluster.finish(cluster.submitAgain(first));
    cluster.settle();
    List<CachedIndex> kept = cluster.state().all(CachedIndex.class);
    cluster.assertAtMost(
        "indexes lost", indexes.stream().filter(index -> !kept.contains(index)).count(), 0);
  }

  /** Nothing has had time to reach a disk unless it was synced before the acknowledgement. */
  static void justAfterALoad(DrillCluster cluster) {
    long query =
        cluster.submit(DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 300, 50), 1));
    cluster.inject(FaultType.BLACKOUT, cluster.workers().getFirst(), SECOND);
    cluster.finish(query);
  }

  /**
   * The blocks have one copy, so any fault may take some with it. The load must go on, and once it
   * is acknowledged it must survive another.
   */
  static void duringAClusteredLoad(DrillCluster cluster) {
    Example job = DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 3000, 20), 1);
    long startNanos = cluster.timeline().now();
    long undisturbed = cluster.submitClustered(job, "from");
    long loadNanos = cluster.timeline().now() - startNanos;
    QueryReport report = cluster.finish(undisturbed);
    cluster.assertAtMost("stages of a query whose input is its index", report.stages().size(), 1);

    for (FaultType fault : cluster.random().shuffled(LOAD_FAULTS)) {
      NodeId victim = cluster.random().pick(cluster.workers());
      long delayNanos = loadNanos * cluster.random().between(0, 100) / 100;
      cluster.timeline().after(delayNanos, () -> cluster.inject(fault, victim, 10 * SECOND));
      long query = cluster.submitClustered(job, "from");
      cluster.advance(loadNanos + 10 * SECOND);
      cluster.finish(query);
      cluster.settle();
    }
    long last = cluster.submitClustered(job, "from");
    cluster.inject(FaultType.EMPTY_DISK, cluster.random().pick(cluster.workers()), 10 * SECOND);
    cluster.finish(last);
  }

  /** The cost is not taken from the cluster's word, but from the same query without the crash. */
  private static void injectLate(DrillCluster cluster, Supplier<FaultType> faultType) {
    Example job = DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 800, 60), 150);
    double undisturbed = cluster.finish(cluster.submit(job)).seconds();
    cluster.assertAtMost(
        "seconds that the query is too short to tell", 2 * MINUTE - undisturbed, 0);

    long startNanos = cluster.timeline().now();
    long query = cluster.submit(job);
    cluster.advance((long) (0.85 * undisturbed * SECOND));
    cluster.inject(faultType.get(), cluster.random().pick(cluster.workers()), 5 * SECOND);
    cluster.assertAtMost(
        "seconds that the crash cost", cluster.finish(query).seconds() - undisturbed, MINUTE);
    // The cluster's own clock may miss some time if all its coordinators restart.
    double waited = (double) (cluster.timeline().now() - startNanos) / SECOND;
    cluster.assertAtMost("seconds more that the analyst waited", waited - undisturbed, MINUTE);
  }

  /** The node that stood in for it has only a checkpoint from before it did. */
  static void justAfterAHandover(DrillCluster cluster) {
    long query =
        cluster.submit(DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 800, 60), 300));
    NodeId victim = cluster.random().pick(cluster.workers());
    cluster.advance(10 * SECOND);
    cluster.inject(FaultType.KILL, victim, 120 * SECOND);
    cluster.advance(119 * SECOND);
    for (int look = 0; look < 600 && !RejoinDrills.ownsAnything(cluster, victim); look++) {
      cluster.advance(SECOND / 10);
    }
    cluster.assertAtMost(
        "nodes that did not get their partitions back",
        RejoinDrills.ownsAnything(cluster, victim) ? 0 : 1,
        0);
    cluster.advance(SECOND / 5);
    cluster.inject(FaultType.KILL, victim, 3 * SECOND);
    cluster.assertAtMost("seconds lost to one crash", mostLost(cluster.finish(query)), MINUTE);
  }

  /** The new process becomes its old partitions' backup, and has no checkpoint of them yet. */
  static void overBeforeTheEviction(DrillCluster cluster) {
    long query =
        cluster.submit(DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 800, 60), 300));
    cluster.advance(150 * SECOND);
    cluster.inject(FaultType.KILL, cluster.random().pick(cluster.workers()), SECOND / 1000);
    cluster.finish(query);
  }

  /**
   * What ambush seed 5001 met. A leader that is back before the election may win it, and its wall
   * clock is then wrong by up to two hours.
   */
  static void ofLeadersThatAreBackAtOnce(DrillCluster cluster) {
    long query =
        cluster.submit(DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 800, 60), 60));
    long startNanos = cluster.timeline().now();
    for (int crashes = 0; crashes < 12; crashes++) {
      cluster.advance(5 * SECOND);
      cluster.inject(FaultType.KILL, cluster.state().epoch().leader(), SECOND / 20);
    }
    QueryReport ended = cluster.finish(query);
    double waited = (double) (cluster.timeline().now() - startNanos) / SECOND;
    cluster.assertAtMost("seconds reported that never passed", ended.seconds() - waited, 1);
    cluster.assertAtMost("seconds lost to one crash", mostLost(ended), MINUTE);
  }

  /** One vertex's edges take longer than the time from one crash to the next. */
  static void throughoutALongFiring(DrillCluster cluster) {
    crashThroughout(
        cluster,
        DrillPrograms.paths(DrillPrograms.star(200), 100),
        cluster.workers(),
        FaultType.KILL);
  }

  /** One fact lists a range for minutes. The crash may come just as that is first cut up. */
  static void duringALongRange(DrillCluster cluster) {
    String text =
        """
        .decl seed(limit: number)
        .decl found(id: number) .output found
        seed(50000).
        found(x / 1000) :- seed(n), x = range(0, n), x % 1000 = 999.
        """;
    Example job = Example.of(text, Map.of(), ExampleSize.COMPONENTS);
    double undisturbed = cluster.finish(cluster.submit(job)).seconds();
    cluster.assertAtMost(
        "seconds that the query is too short to tell", 1.5 * MINUTE - undisturbed, 0);
    long query = cluster.submit(job);
    cluster.advance(
        cluster.random().chance(0.5)
            ? cluster.random().logUniform(5 * SECOND, 8 * SECOND)
            : (long) (0.85 * undisturbed * SECOND));
    cluster.inject(FaultType.KILL, cluster.random().pick(cluster.nodes()), 5 * SECOND);
    cluster.assertAtMost(
        "seconds that the crash cost", cluster.finish(query).seconds() - undisturbed, MINUTE / 2);
  }

  /** Leaders crash too, while an index is built and while rows pass through an exchange. */
  static void throughoutAQuery(DrillCluster cluster) {
    Example job = DrillPrograms.leaps(DrillPrograms.tree(cluster.random(), 4_000, 2_000), 10);
    crashThroughout(cluster, job, cluster.nodes(), FaultType.KILL, FaultType.POWER_CUT);
  }

  /** Three queries share the workers, so each redoes its work at a third of the pace. */
  static void throughoutThreeQueries(DrillCluster cluster) {
    List<Long> queries =
        Stream.generate(() -> DrillPrograms.tree(cluster.random(), 800, 60))
            .limit(3)
            .map(edges -> cluster.submit(DrillPrograms.paths(edges, 120)))
            .toList();
    crashThroughout(cluster, queries, 60, cluster.nodes(), FaultType.KILL, FaultType.POWER_CUT);
  }

  /** The same as {@link #throughoutAQuery}, with four times the edges for a larger cluster. */
  static void throughoutALargerQuery(DrillCluster cluster) {
    Example job = DrillPrograms.leaps(DrillPrograms.tree(cluster.random(), 16_000, 8_000), 10);
    crashThroughout(cluster, job, cluster.nodes(), FaultType.KILL, FaultType.POWER_CUT);
  }

  /**
   * More than is promised is lost here, but the query must own up to it. The edges are not inlined,
   * so that there is a derived table to lose.
   */
  static void ofBothHolders(DrillCluster cluster) {
    long query = cluster.submit(depthsOverDerivedEdges());
    double undone = emptyTwoDisksDuring(cluster, query);
    cluster.assertAtMost(
        "seconds lost and not reported", undone - mostLost(cluster.finish(query)), 0);
  }

  /** They are back at once with the table, so the stage that reads it goes on. */
  static void ofBothHoldersForAMoment(DrillCluster cluster) {
    long first = cluster.submit(depthsOverDerivedEdges());
    double undisturbed = cluster.finish(first).seconds();
    long query = cluster.submitAgain(first);
    cluster.advance((long) (0.7 * undisturbed * SECOND));
    cluster.twoHolders().forEach(node -> cluster.inject(FaultType.KILL, node, 2 * SECOND));
    long givenUp = cluster.finish(query).stages().stream().filter(stage -> !stage.sealed()).count();
    cluster.assertAtMost("stages given up", givenUp, 0);
  }

  private static Example depthsOverDerivedEdges() {
    String text =
        """
        .pragma "disable-passes" "inline-relations"
        .decl edge(from: number, to: number)
        edge(x / 2, x) :- x = range(1, 400).
        .decl depth(vertex: number, min steps: number) .output depth
        depth(0, 0).
        depth(y, d + 1 + k) :- depth(x, d), edge(x, y), k = range(0, TRIES).
        """;
    return DrillPrograms.withRepeatedWork(text, Map.of(), 200);
  }

  /** With the edges inlined by hand no table is lost, only partitions and their checkpoints. */
  static void ofAnOwnerAndItsBackup(DrillCluster cluster) {
    String text =
        """
        .decl depth(vertex: number, min steps: number) .output depth
        depth(0, 0).
        depth(y, d + 1 + k) :- depth(x, d), y = range(1, 400), x = y / 2, k = range(0, TRIES).
        """;
    Example job = DrillPrograms.withRepeatedWork(text, Map.of(), 200);
    double undisturbed = cluster.finish(cluster.submit(job)).seconds();
    long query = cluster.submit(job);
    double undone = emptyTwoDisksDuring(cluster, query);
    QueryReport ended = cluster.finish(query);
    cluster.assertAtMost("stages besides the recursion", ended.stages().size() - 1, 0);
    cluster.assertAtMost("seconds that both disks cost", ended.seconds() - undisturbed, MINUTE);
    cluster.assertAtMost("seconds lost and not reported", undone - mostLost(ended), 0);
  }

  /** Returns the age of the query's stage, in seconds. */
  private static double emptyTwoDisksDuring(DrillCluster cluster, long query) {
    cluster.advance(30 * SECOND);
    double undone = cluster.status(query).stages().getLast().seconds();
    cluster.twoHolders().forEach(holder -> cluster.inject(FaultType.EMPTY_DISK, holder, SECOND));
    return undone;
  }

  private static void crashThroughout(
      DrillCluster cluster, Example job, List<NodeId> among, FaultType... kinds) {
    crashThroughout(cluster, List.of(cluster.submit(job)), 20, among, kinds);
  }

  private static void crashThroughout(
      DrillCluster cluster,
      List<Long> queries,
      int mostCrashes,
      List<NodeId> among,
      FaultType... kinds) {
    int crashes = 0;
    for (cluster.advance(15 * SECOND);
        !queries.stream().allMatch(query -> cluster.status(query).state().ended());
        cluster.advance(15 * SECOND)) {
      cluster.assertAtMost("crashes before the query ends", ++crashes, mostCrashes);
      cluster.inject(cluster.random().oneOf(kinds), cluster.random().pick(among), 3 * SECOND);
    }
    for (long query : queries) {
      cluster.assertAtMost("seconds lost to one crash", mostLost(cluster.finish(query)), MINUTE);
    }
  }

  static double mostLost(QueryReport status) {
    return status.recoveries().stream()
        .mapToDouble(QueryReport.Recovery::lostSeconds)
        .max()
        .orElse(0);
  }

  /**
   * The symbols fit the heaps of all the nodes, and the query must not fail for the loss of one.
   */
  static void whileSymbolsFillTheHeaps(DrillCluster cluster) {
    String text =
        DrillPrograms.EDGES
            + """
            .pragma "disable-passes" "inline-relations"
            .decl name(text: symbol)
            .decl found(id: number) .output found
            name(cat(to_string(i), "%s")) :- edge(_, i, _).
            found(1) :- name(s), strlen(s) > 1.
            """
                .formatted("x".repeat(8_000));
    Example job =
        FiringDrills.withAnswer(
            text, Map.of("edge", DrillPrograms.tree(cluster.random(), 1_500, 100)), "found", 1);
    long first = cluster.submit(job);
    double seconds = cluster.finish(first).stages().getFirst().seconds();
    long query = cluster.submitAgain(first);
    cluster.advance((long) (seconds / 2 * SECOND));
    cluster.inject(FaultType.KILL, cluster.workers().getFirst(), 30 * SECOND);
    cluster.finish(query);
  }

  /** The same, where the node is lost in an earlier stage and stays away. */
  static void beforeSymbolsFillTheHeaps(DrillCluster cluster) {
    String text =
        DrillPrograms.EDGES
            + """
            .pragma "disable-passes" "inline-relations"
            .decl step(id: number)
            .decl name(text: symbol)
            .decl found(id: number) .output found
            step(0).
            step(i + 1) :- step(i), i < 300.
            name(cat(to_string(i), "%s")) :- edge(_, i, _), !step(i + 1000).
            found(1) :- name(s), strlen(s) > 1.
            """
                .formatted("x".repeat(8_000));
    Example job =
        FiringDrills.withAnswer(
            text, Map.of("edge", DrillPrograms.tree(cluster.random(), 1_500, 100)), "found", 1);
    long first = cluster.submit(job);
    double seconds = cluster.finish(first).stages().getFirst().seconds();
    long query = cluster.submitAgain(first);
    cluster.advance((long) (seconds / 2 * SECOND));
    cluster.inject(FaultType.KILL, cluster.workers().getFirst(), 600 * SECOND);
    cluster.finish(query);
  }
}
