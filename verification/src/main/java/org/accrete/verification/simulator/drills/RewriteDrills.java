package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.QueryReport;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.Rewrite;
import org.accrete.core.plan.Table;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;

/** Appends, and the rewrites that follow them or a change in the number of partitions. */
final class RewriteDrills {
  private static final List<FaultType> FAULTS =
      List.of(
          FaultType.KILL,
          FaultType.POWER_CUT,
          FaultType.EMPTY_DISK,
          FaultType.ROT_IN_EVERY_FILE,
          FaultType.FULL_DISK,
          FaultType.BLACKOUT,
          FaultType.ELECTION,
          FaultType.PAUSE);

  static final List<Drill> ALL =
      List.of(
          new Drill(
              "FAULT_IN_A_COMPACTION", DrillSettings.slow(5), RewriteDrills::faultInACompaction),
          new Drill(
              "FAULT_IN_A_CONVERSION",
              DrillSettings.slow(4).withPartitionsFollowingSize(),
              RewriteDrills::faultInAConversion),
          new Drill(
              "CRASH_AFTER_A_COMPACTION",
              DrillSettings.slow(5),
              RewriteDrills::crashOfAQueryWhoseInputWasCompacted),
          new Drill(
              "SMALL_ANSWERS_BESIDE_MERGES",
              DrillSettings.of(4).withSmallQueryRows(400),
              RewriteDrills::smallAnswersBesideMerges),
          new Drill(
              "CRASH_AMONG_SEGMENTS", DrillSettings.slow(4), RewriteDrills::crashAmongSegments),
          new Drill("MANY_APPENDS", DrillSettings.of(4), RewriteDrills::manyAppends),
          new Drill(
              "INDEX_FOLLOWS_APPENDS",
              DrillSettings.of(4).withLargeRows(100),
              RewriteDrills::indexFollowsAppends));

  private RewriteDrills() {}

  /** Each append repeats some rows, and every edge matters to the answer. */
  static void faultInACompaction(DrillCluster cluster) {
    List<List<Value>> edges = DrillPrograms.tree(cluster.random(), 1801, 20);
    int stored = 1000;
    long first = cluster.submitClustered(DrillPrograms.paths(edges.subList(0, stored), 1), "from");
    cluster.finish(first);
    for (FaultType fault : cluster.random().shuffled(FAULTS)) {
      cluster.appendUnder(first, "edge", edges.subList(stored - 50, stored + 100));
      stored += 100;
      interruptARewrite(cluster, fault);
      cluster.assertAtMost(
          "rows too many or too few",
          Math.abs(segments(cluster).getFirst().statistics().rows() - stored),
          0);
      cluster.finish(cluster.submitOver(first, DrillPrograms.paths(edges.subList(0, stored), 1)));
    }
    long loadedRows = dataset(cluster).relations().getFirst().loadedRows();
    cluster.assertAtMost(
        "error in loaded_rows", Math.abs(loadedRows - 1000 - 150L * FAULTS.size()), 0);
  }

  /** Repartitioning leaves a table without a layout, just as an upgrade does. */
  static void faultInAConversion(DrillCluster cluster) {
    long first =
        cluster.submitClustered(
            DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 3000, 20), 1), "from");
    cluster.finish(first);
    while (cluster.nodes().size() < 15) {
      cluster.inject(FaultType.NEW_HOST, cluster.nodes().getFirst(), 0);
    }
    interruptARewrite(cluster, cluster.random().pick(FAULTS));
    QueryReport again = cluster.finish(cluster.submitAgain(first));
    cluster.assertAtMost("stages of a query whose input is its index", again.stages().size(), 1);
  }

  /** The query's checkpoints hold positions in the runs that it began with. */
  static void crashOfAQueryWhoseInputWasCompacted(DrillCluster cluster) {
    List<List<Value>> edges = DrillPrograms.tree(cluster.random(), 3000, 20);
    List<List<Value>> shuffled = cluster.random().shuffled(edges);
    long first = cluster.submitClustered(DrillPrograms.paths(shuffled.subList(0, 2000), 1), "from");
    cluster.finish(first);
    cluster.appendUnder(first, "edge", shuffled.subList(1500, shuffled.size()));
    long query = cluster.submitOver(first, DrillPrograms.paths(edges, 30));
    await(cluster, "the compaction", () -> segments(cluster).size() == 1);
    cluster.advance(7 * SECOND);
    cluster.assertAtMost(
        "queries that ended too soon", cluster.status(query).state().ended() ? 1 : 0, 0);
    cluster.inject(FaultType.EMPTY_DISK, cluster.random().pick(cluster.workers()), 5 * SECOND);
    cluster.finish(query);
  }

  /**
   * The index's segments follow each other in their keys, and the state beside them has spilled.
   */
  static void crashAmongSegments(DrillCluster cluster) {
    List<List<Value>> edges = DrillPrograms.tree(cluster.random(), 3001, 20);
    long first = cluster.submitClustered(DrillPrograms.paths(edges.subList(0, 1500), 1), "from");
    cluster.finish(first);
    cluster.appendUnder(first, "edge", edges.subList(1450, edges.size()));
    cluster.assertAtMost("segments that were merged too soon", 2 - segments(cluster).size(), 0);
    cluster.nodes().forEach(node -> cluster.spillAt(node, cluster.random().logUniform(1, 1 << 18)));
    long query = cluster.submitOver(first, DrillPrograms.paths(edges, 30));
    cluster.advance(cluster.random().between(2, 7) * SECOND);
    cluster.assertAtMost(
        "queries that ended too soon", cluster.status(query).state().ended() ? 1 : 0, 0);
    cluster.inject(FaultType.KILL, cluster.random().pick(cluster.workers()), 5 * SECOND);
    cluster.finish(query);
  }

  static void manyAppends(DrillCluster cluster) {
    List<List<Value>> edges = DrillPrograms.tree(cluster.random(), 3001, 20);
    long first = cluster.submitClustered(DrillPrograms.paths(edges.subList(0, 10), 1), "from");
    cluster.finish(first);
    int most = 0;
    for (int from = 10; from < edges.size(); from += 10) {
      cluster.appendUnder(first, "edge", edges.subList(from, from + 10));
      cluster.advance(100 * MILLISECOND);
      most = from % 70 == 0 ? Math.max(most, segments(cluster).size()) : most;
    }
    cluster.assertAtMost("segments during 300 appends", most, 14);
    await(cluster, "the last compaction", () -> segments(cluster).size() == 1);
    QueryReport last = cluster.finish(cluster.submitOver(first, DrillPrograms.paths(edges, 1)));
    cluster.assertAtMost("stages of a query whose input is its index", last.stages().size(), 1);
  }

  /**
   * Answers and the records of merges are written at once, and neither closes the other's table.
   */
  static void smallAnswersBesideMerges(DrillCluster cluster) {
    List<List<Value>> edges = DrillPrograms.tree(cluster.random(), 101, 20);
    long first = cluster.submitClustered(DrillPrograms.paths(edges.subList(0, 10), 1), "from");
    cluster.finish(first);
    int inStages = 0;
    for (int from = 10; from < edges.size(); from += 10) {
      cluster.appendUnder(first, "edge", edges.subList(from, from + 10));
      for (int lookup = 0; lookup < 10; lookup++) {
        long query = cluster.submitOver(first, DrillPrograms.paths(edges.subList(0, from + 10), 1));
        inStages +=
            cluster.finish(query).stages().getLast().title().contains("small query") ? 0 : 1;
        cluster.advance(300 * MILLISECOND);
      }
    }
    cluster.assertAtMost("queries that fell back on stages", inStages, 0);
    cluster.deleteEverything();
  }

  /** An index by another column is kept through appends and compactions, and misses no row. */
  static void indexFollowsAppends(DrillCluster cluster) {
    String rules =
        ".decl up(x: number, z: number) .output up\nup(x, z) :- edge(x, y, _), edge(z, y, _).";
    List<List<Value>> edges = DrillPrograms.tree(cluster.random(), 1201, 20);
    long first = cluster.submitClustered(DrillPrograms.over(edges.subList(0, 1000), rules), "from");
    cluster.finish(first);
    for (int from = 1000; from < edges.size(); from += 40) {
      cluster.appendUnder(first, "edge", edges.subList(from - 5, from + 40));
      cluster.advance(cluster.random().between(0, 3) * SECOND);
      cluster.finish(
          cluster.submitOver(first, DrillPrograms.over(edges.subList(0, from + 40), rules)));
    }
    long whole =
        cluster.ask(ClusterService::datasets).getFirst().views().stream()
            .filter(view -> view.rows() >= 1000)
            .count();
    cluster.assertAtMost("indexes of all the rows, beyond or short of one", Math.abs(whole - 1), 0);
  }

  /** Returns once the relation is one clustered segment again, and the fault is over. */
  private static void interruptARewrite(DrillCluster cluster, FaultType fault) {
    DatasetEntry before = dataset(cluster);
    await(cluster, "a rewrite", () -> cluster.state().count(Rewrite.class) > 0);
    BooleanSupplier isRewritten = () -> !dataset(cluster).tables().equals(before.tables());
    long delayNanos = cluster.random().logUniform(MILLISECOND, SECOND);
    if (waitFor(cluster, isRewritten, delayNanos)) {
      long scarce =
          cluster.copies().stored().stream()
              .filter(part -> cluster.copies().hosts(part) < 3)
              .count();
      cluster.assertAtMost("parts that replaced others before their third copy", scarce, 0);
    }
    cluster.inject(fault, cluster.random().pick(cluster.nodes()), 5 * SECOND);
    await(
        cluster,
        "the end of the rewrite",
        () ->
            isRewritten.getAsBoolean()
                && segments(cluster).size() == 1
                && segments(cluster).getFirst().isClustered());
    cluster.advance(6 * SECOND);
    cluster.settle();
    DatasetEntry after = dataset(cluster);
    cluster.assertAtMost(
        "changes of version",
        after.version()
            - before.version()
            + after.relations().getFirst().version()
            - before.relations().getFirst().version(),
        0);
  }

  private static void await(DrillCluster cluster, String what, BooleanSupplier condition) {
    if (!waitFor(cluster, condition, 300 * SECOND)) {
      throw new AssertionError("still waiting for " + what);
    }
  }

  /** Reading the catalogue is dear, so this looks only once the log has grown. */
  private static boolean waitFor(DrillCluster cluster, BooleanSupplier condition, long nanos) {
    long deadline = cluster.timeline().now() + nanos;
    while (!condition.getAsBoolean()) {
      if (!cluster.awaitCommit(deadline - cluster.timeline().now())) {
        return false;
      }
    }
    return true;
  }

  private static DatasetEntry dataset(DrillCluster cluster) {
    return cluster.state().all(DatasetEntry.class).getFirst();
  }

  private static List<Table> segments(DrillCluster cluster) {
    return dataset(cluster).tables().stream().map(cluster.state()::table).toList();
  }
}
