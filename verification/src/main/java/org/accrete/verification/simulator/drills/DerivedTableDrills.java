package org.accrete.verification.simulator.drills;

import static java.util.Objects.requireNonNull;
import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.compiler.Compiler;
import org.accrete.control.api.QueryReport;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.ReplicaSet;
import org.accrete.control.state.RunningStage;
import org.accrete.core.env.Network;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.TemporaryRuns;
import org.accrete.core.table.Part;
import org.accrete.storage.message.StorageFrame;
import org.accrete.storage.message.StorageMessage;
import org.accrete.verification.programs.Example;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;
import org.accrete.verification.simulator.world.SimulatedNetwork;

/** Faults while rows are collected into runs, and while a derived table has no copies. */
final class DerivedTableDrills {
  private static final double MINUTE = 60;
  private static final DrillSettings SETTINGS = DrillSettings.slow(6).withLargeRows(100);

  static final List<Drill> ALL =
      List.of(
          new Drill(
              "FAULT_WHILE_RUNS_ARE_WRITTEN",
              SETTINGS,
              DerivedTableDrills::faultWhileRunsAreWritten),
          new Drill(
              "BLACKOUT_WHILE_RUNS_ARE_WRITTEN",
              SETTINGS,
              DerivedTableDrills::blackoutWhileRunsAreWritten),
          new Drill(
              "RUNS_MISSING_FROM_A_CHECKPOINT",
              SETTINGS,
              DerivedTableDrills::runsMissingFromACheckpoint),
          new Drill(
              "CRASH_AT_THE_END_OF_A_VERY_LONG_BUILD",
              DrillSettings.slow(5),
              DerivedTableDrills::crashAtTheEndOfAVeryLongBuild),
          new Drill(
              "BACKUPS_MERGE_THEIR_OWN_RUNS",
              SETTINGS,
              DerivedTableDrills::backupsMergeTheirOwnRuns),
          new Drill(
              "HOST_OF_AN_UNCOPIED_INDEX_DESTROYED",
              SETTINGS,
              DerivedTableDrills::hostOfAnUncopiedIndexDestroyed),
          new Drill(
              "FAULT_DURING_A_CHAIN_OF_REBUILDS",
              SETTINGS,
              DerivedTableDrills::faultDuringAChainOfRebuilds),
          new Drill(
              "REBUILD_FROM_TABLES_THAT_WERE_LET_GO",
              SETTINGS,
              DerivedTableDrills::rebuildFromTablesThatWereLetGo),
          new Drill(
              "ANY_FAULT_DURING_A_REBUILD", SETTINGS, DerivedTableDrills::anyFaultDuringARebuild),
          new Drill(
              "REBUILD_FROM_COMPACTED_INPUT",
              SETTINGS,
              DerivedTableDrills::rebuildFromCompactedInput),
          new Drill("COSTLY_INDEX_IS_COPIED", SETTINGS, DerivedTableDrills::costlyIndexIsCopied));

  private DerivedTableDrills() {}

  static void faultWhileRunsAreWritten(DrillCluster cluster) {
    Example job = reversal(cluster, 60_000);
    long first = cluster.submit(job);
    double undisturbed = cluster.finish(first).seconds();
    long query = cluster.submitAgain(first);
    cluster.advance((long) (cluster.random().between(30, 100) / 100.0 * undisturbed * SECOND));
    cluster.inject(
        cluster
            .random()
            .oneOf(
                FaultType.KILL,
                FaultType.POWER_CUT,
                FaultType.EMPTY_DISK,
                FaultType.ROT,
                FaultType.FULL_DISK),
        cluster.random().pick(cluster.nodes()),
        5 * SECOND);
    cluster.assertAtMost(
        "seconds that the fault cost", cluster.finish(query).seconds() - undisturbed, MINUTE);
  }

  static void blackoutWhileRunsAreWritten(DrillCluster cluster) {
    long query = cluster.submit(reversal(cluster, 150_000));
    advanceWithinFirstStage(cluster, query, 80);
    cluster.inject(FaultType.BLACKOUT, cluster.nodes().getFirst(), SECOND);
    cluster.assertAtMost("seconds lost", CrashDrills.mostLost(cluster.finish(query)), MINUTE);
  }

  /** The checkpoints are whole, but the backups have lost some of the runs that they list. */
  static void runsMissingFromACheckpoint(DrillCluster cluster) {
    long query = cluster.submit(reversal(cluster, 60_000));
    advanceWithinFirstStage(cluster, query, 32);
    NodeId victim = cluster.random().pick(cluster.workers());
    List<Integer> owned = partitionsOf(cluster, victim);
    cluster
        .copies()
        .delete(part ->
            TemporaryRuns.contains(part)
                && owned.contains(part.partition())
                && cluster.random().chance(0.5));
    cluster.inject(FaultType.EMPTY_DISK, victim, 5 * SECOND);
    cluster.finish(query);
  }

  /** The build has run for seven minutes, and the cost is timed from outside. */
  static void crashAtTheEndOfAVeryLongBuild(DrillCluster cluster) {
    long first = cluster.submit(RejoinDrills.indexBuild(cluster, 360_000));
    double undisturbed = cluster.finish(first).seconds();
    cluster.dropViewsUnder(first);
    long query = cluster.submitAgain(first);
    advanceWithinFirstStage(cluster, query, 450);
    cluster.inject(FaultType.KILL, cluster.random().pick(cluster.workers()), 5 * SECOND);
    QueryReport ended = cluster.finish(query);
    cluster.assertAtMost("seconds lost", CrashDrills.mostLost(ended), MINUTE);
    cluster.assertAtMost("seconds that the crash cost", ended.seconds() - undisturbed, MINUTE);
  }

  static void backupsMergeTheirOwnRuns(DrillCluster cluster) {
    long query = cluster.submit(reversal(cluster, 60_000));
    advanceWithinFirstStage(cluster, query, 25);
    AtomicLong sealedBytes = new AtomicLong();
    cluster.network().watch(frame -> sealedBytes.addAndGet(bytesOfSealedPart(frame, cluster)));
    cluster.awaitEnd(query);
    cluster.assertAtMost("bytes of the answer that were sent", sealedBytes.get(), 0);
    cluster.destroy(List.of(cluster.random().pick(cluster.workers())));
    cluster.finish(query);
  }

  static void hostOfAnUncopiedIndexDestroyed(DrillCluster cluster) {
    long query = cluster.submit(descent(cluster, 3_000, "edge(x, y, w)", ""));
    awaitRecursion(cluster);
    cluster.advance(cluster.random().between(1, 20) * SECOND);
    NodeId victim = cluster.random().pick(cluster.workers());
    List<Integer> owned = partitionsOf(cluster, victim);
    Catalogue state = cluster.state();
    long lostRows =
        state.uncopiedTables().stream()
            .flatMap(table -> state.parts(table).stream())
            .filter(part -> owned.contains(part.partition()))
            .mapToLong(Part::rows)
            .sum();
    cluster.assertAtMost("indexes that have copies", lostRows == 0 ? 1 : 0, 0);
    cluster.inject(FaultType.DESTRUCTION, victim, SECOND);
    QueryReport ended = cluster.finish(query);
    long rebuiltRows =
        rebuilds(ended)
            .flatMap(stage -> stage.rowsByRelation().stream())
            .mapToLong(QueryReport.Count::count)
            .sum();
    cluster.assertAtMost(
        "rows rebuilt and not lost, or the reverse", Math.abs(rebuiltRows - lostRows), 0);
    requireCheapRecovery(cluster, ended);
  }

  static void faultDuringAChainOfRebuilds(DrillCluster cluster) {
    long query = beginAChainOfRebuilds(cluster);
    cluster.inject(
        cluster.random().oneOf(FaultType.KILL, FaultType.POWER_CUT, FaultType.ELECTION),
        cluster.random().pick(cluster.coordinators()),
        2 * SECOND);
    requireCheapRecovery(cluster, cluster.finish(query));
  }

  /** The query itself no longer needs the tables that its recursion's input is made from. */
  static void rebuildFromTablesThatWereLetGo(DrillCluster cluster) {
    String chain =
        """
        .pragma "disable-passes" "inline-relations,push-down-extremes,materialize-views"
        .decl back, link(a: number, b: number, min weight: number)
        back(y + 1, x + 1, w) :- edge(x, y, w).
        link(x - 1, y - 1, w) :- back(y, x, w).
        """;
    long query = cluster.submit(descent(cluster, 1_000, "link(x, y, w)", chain));
    awaitRecursion(cluster);
    cluster.advance(5 * SECOND);
    cluster.inject(FaultType.DESTRUCTION, cluster.random().pick(cluster.workers()), SECOND);
    QueryReport ended = cluster.finish(query);
    cluster.assertAtMost("rebuilds too few", 2 - rebuilds(ended).count(), 0);
    requireCheapRecovery(cluster, ended);
  }

  /** These faults may cost the rebuild, but not the query. */
  static void anyFaultDuringARebuild(DrillCluster cluster) {
    long query = beginAChainOfRebuilds(cluster);
    cluster.inject(
        cluster
            .random()
            .oneOf(
                FaultType.FULL_DISK,
                FaultType.ROT_IN_EVERY_FILE,
                FaultType.EMPTY_DISK,
                FaultType.BLACKOUT,
                FaultType.DRAIN,
                FaultType.NEW_HOST,
                FaultType.HUNG_DISK,
                FaultType.FLAKY_LINKS),
        cluster.random().pick(cluster.state().view().liveIds()),
        cluster.random().between(3, 20) * SECOND);
    cluster.finish(query);
  }

  /** No data set names the segments any more from which the lost parts are made again. */
  static void rebuildFromCompactedInput(DrillCluster cluster) {
    Example job = descent(cluster, 3_000, "edge(x, y, w)", "");
    long query = cluster.submit(job);
    awaitRecursion(cluster);
    List<Long> loaded = cluster.state().all(DatasetEntry.class).getFirst().tables();
    cluster.appendUnder(query, "edge", requireNonNull(job.inputs().get("edge")).subList(0, 50));
    cluster.dropViewsUnder(query);
    advanceUntil(
        cluster, state -> !state.all(DatasetEntry.class).getFirst().tables().containsAll(loaded));
    cluster.advance(cluster.random().between(0, 8) * SECOND);
    cluster.assertAtMost(
        "indexes that have copies", 1 - cluster.state().uncopiedTables().size(), 0);
    cluster.inject(
        cluster
            .random()
            .oneOf(
                FaultType.DESTRUCTION,
                FaultType.BLACKOUT,
                FaultType.ROT_IN_EVERY_FILE,
                FaultType.HUNG_DISK,
                FaultType.DRAIN),
        cluster.random().pick(cluster.workers()),
        20 * SECOND);
    requireCheapRecovery(cluster, cluster.finish(query));
  }

  /** The index is made from a table that has no copies either. */
  private static long beginAChainOfRebuilds(DrillCluster cluster) {
    String links =
        ".decl link(to: number, from: number, min weight: number)  link(y, x, w) :- edge(y, x, w). "
            + " link(y, x, w + 1) :- edge(x, y, w).";
    long query = cluster.submit(descent(cluster, 1_500, "link(y, x, w)", links));
    awaitRecursion(cluster);
    cluster.assertAtMost("tables that have copies", 2 - cluster.state().uncopiedTables().size(), 0);
    cluster.advance(5 * SECOND);
    NodeId victim = cluster.random().pick(cluster.workers());
    cluster.inject(FaultType.DESTRUCTION, victim, SECOND);
    advanceUntil(cluster, state -> state.stagesAndRebuilds().size() > 1);
    cluster.advance(cluster.random().between(500, 2_000) * SECOND / 1000);
    return query;
  }

  static void costlyIndexIsCopied(DrillCluster cluster) {
    cluster.finish(cluster.submit(RejoinDrills.indexBuild(cluster, 60_000)));
    Catalogue state = cluster.state();
    long fewest =
        state.all(CachedIndex.class).stream()
            .flatMap(index -> state.parts(index.table()).stream())
            .mapToLong(cluster.copies()::hosts)
            .min()
            .orElse(0);
    cluster.assertAtMost("copies that a part lacks", 2 - fewest, 0);
  }

  private static void requireCheapRecovery(DrillCluster cluster, QueryReport ended) {
    cluster.assertAtMost(
        "stages given up", ended.stages().stream().filter(stage -> !stage.sealed()).count(), 0);
    cluster.assertAtMost("seconds lost", CrashDrills.mostLost(ended), MINUTE);
  }

  private static Stream<QueryReport.Stage> rebuilds(QueryReport status) {
    return status.stages().stream()
        .filter(stage -> stage.title().contains("partitions, lost from"));
  }

  /** A cold replica has no runs to merge, so what it is sent does not count. */
  private static long bytesOfSealedPart(SimulatedNetwork.Frame frame, DrillCluster cluster) {
    if (frame.traffic() != Network.Traffic.PARTS) {
      return 0;
    }
    StorageFrame decoded = StorageFrame.decode(frame.bytes());
    Predicate<Part> mustBeSent =
        part -> {
          if (TemporaryRuns.contains(part)) {
            return true;
          }
          // This replays the whole log, so it must not be done for every frame.
          ClusterView view = cluster.state().view();
          return view.placement().get(view.partitionOf(part)).cold().contains(frame.to());
        };
    boolean isNeeded =
        switch (decoded.message()) {
          case StorageMessage.Offer offer -> mustBeSent.test(offer.part());
          case StorageMessage.Chunk chunk -> mustBeSent.test(chunk.part());
          default -> false;
        };
    return isNeeded ? 0 : decoded.payload().byteSize();
  }

  private static List<Integer> partitionsOf(DrillCluster cluster, NodeId owner) {
    return cluster.state().view().placement().stream()
        .filter(replicas -> replicas.owner().equals(owner))
        .map(ReplicaSet::partition)
        .toList();
  }

  private static void advanceWithinFirstStage(DrillCluster cluster, long query, int seconds) {
    cluster.advance(seconds * SECOND);
    cluster.assertAtMost(
        "stages that ended too soon",
        cluster.status(query).stages().stream().filter(QueryReport.Stage::sealed).count(),
        0);
  }

  private static void awaitRecursion(DrillCluster cluster) {
    advanceUntil(
        cluster,
        state ->
            state.all(RunningStage.class).stream().anyMatch(stage -> stage.plan().recursive()));
  }

  private static void advanceUntil(DrillCluster cluster, Predicate<Catalogue> condition) {
    for (int look = 0; !condition.test(cluster.state()); look++) {
      cluster.assertAtMost("seconds of waiting", look / 4, MINUTE);
      cluster.advance(SECOND / 4);
    }
  }

  /** One stage moves every row once, so a row that is lost stays lost. */
  private static Example reversal(DrillCluster cluster, int rows) {
    String text =
        DrillPrograms.EDGES
            + ".decl back(to: number, from: number) .output back  back(y, x) :- edge(x, y, _).";
    List<List<Value>> edges = DrillPrograms.tree(cluster.random(), rows, 2_000);
    Set<List<Value>> answer =
        edges.stream().map(edge -> List.of(edge.get(1), edge.get(0))).collect(Collectors.toSet());
    return new Example(
        text,
        Compiler.compile(Example.FILE, text),
        Map.of("edge", edges),
        new Outcome.Fixpoint(Map.of("back", answer)));
  }

  /** Shortest paths, which need an index of the atom. */
  private static Example descent(DrillCluster cluster, int vertices, String atom, String rules) {
    List<List<Value>> edges = DrillPrograms.tree(cluster.random(), vertices, 300);
    String recursion =
        """
        .decl distance(vertex: number, min length: number) .output distance
        distance(0, 0).
        distance(y, d + w + k) :- distance(x, d), %s, k = range(0, TRIES).
        """
            .formatted(atom);
    return DrillPrograms.withRepeatedWork(
        DrillPrograms.EDGES + recursion + rules, Map.of("edge", edges), 15);
  }
}
