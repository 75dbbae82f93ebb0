package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.List;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;

/** Refreshes of saved relations, among faults, appends and rewrites. */
final class RefreshDrills {

  private static final List<FaultType> FAULTS =
      List.of(
          FaultType.KILL,
          FaultType.POWER_CUT,
          FaultType.EMPTY_DISK,
          FaultType.BLACKOUT,
          FaultType.ELECTION,
          FaultType.PAUSE);

  /** Every append takes rows out of the first program's outputs, which the second reads. */
  private static final List<String> PROGRAMS =
      List.of(
          DrillPrograms.EDGES
              + """
              .decl leaf(x: number) .decl depth(x: number, min d: number) .output leaf, depth
              .decl degree(x: number, count y: number)
              .decl fork(x: number, n: number) .output fork
              leaf(y) :- edge(_, y, _), !edge(y, _, _).
              depth(0, 0). depth(y, d + w) :- depth(x, d), edge(x, y, w).
              degree(x, y) :- edge(x, y, _).
              fork(x, n) :- degree(x, n), n > 1.
              """,
          DrillPrograms.EDGES
              + """
              .decl leaf(x: number) .decl depth(x: number, d: number) .input leaf, depth
              .decl tip(x: number, d: number) .decl inner(x: number) .output tip, inner
              tip(x, d) :- leaf(x), depth(x, d).
              inner(y) :- edge(_, y, _), !leaf(y).
              .error "{x} is no leaf" :- leaf(x), edge(x, _, _).
              """);

  static final List<Drill> ALL =
      List.of(
          new Drill(
              "FAULTS_IN_REFRESHES",
              DrillSettings.slow(5).withLargeRows(100),
              RefreshDrills::faultsInRefreshes),
          new Drill(
              "APPENDS_DURING_REFRESHES",
              DrillSettings.slow(4),
              RefreshDrills::appendsDuringRefreshes),
          new Drill(
              "MANY_REFRESHES",
              DrillSettings.of(4).withLargeRows(100),
              RefreshDrills::manyRefreshes),
          new Drill(
              "TOMBSTONES_IN_A_CONVERSION",
              DrillSettings.of(4).withLargeRows(100).withPartitionsFollowingSize(),
              RefreshDrills::tombstonesInAConversion));

  private RefreshDrills() {}

  /** Some edges come twice, and some so late that whole subtrees are reached only then. */
  static void faultsInRefreshes(DrillCluster cluster) {
    List<List<Value>> edges = DrillPrograms.tree(cluster.random(), 621, 20);
    SavedChain chain = new SavedChain(cluster, edges.subList(0, 500), PROGRAMS);
    List<List<Value>> later = cluster.random().shuffled(edges.subList(500, edges.size()));
    int from = 0;
    for (FaultType fault : cluster.random().shuffled(FAULTS)) {
      chain.append(later.subList(Math.max(0, from - 5), from + 20));
      from += 20;
      long refresh = chain.beginRefresh();
      for (long commits = cluster.random().between(0, 15); commits > 0; commits--) {
        cluster.awaitCommit(SECOND);
      }
      cluster.inject(fault, cluster.random().pick(cluster.nodes()), 5 * SECOND);
      chain.await(refresh);
      cluster.advance(6 * SECOND);
      cluster.settle();
      chain.check();
    }
    cluster.deleteEverything();
  }

  /** The second program's check fails unless both read the same edges. */
  static void appendsDuringRefreshes(DrillCluster cluster) {
    List<List<Value>> edges = DrillPrograms.tree(cluster.random(), 621, 20);
    SavedChain chain = new SavedChain(cluster, edges.subList(0, 500), PROGRAMS);
    for (int from = 500; from < edges.size(); from += 40) {
      chain.append(edges.subList(from, from + 20));
      long first = chain.beginRefresh();
      chain.append(edges.subList(from + 20, from + 40));
      long second = chain.beginRefresh();
      chain.await(first);
      chain.await(second);
      chain.check();
    }
  }

  /** Compaction has time to merge all that it may, before each refresh and after it. */
  static void manyRefreshes(DrillCluster cluster) {
    List<List<Value>> edges = DrillPrograms.tree(cluster.random(), 3201, 20);
    SavedChain chain = new SavedChain(cluster, edges.subList(0, 3000), PROGRAMS);
    long work = 0;
    for (int from = 3000; from < edges.size(); from += 10) {
      chain.append(edges.subList(from, from + 10));
      cluster.advance(3 * SECOND);
      long done =
          chain.await(chain.beginRefresh()).queries().stream()
              .flatMap(query -> query.stages().stream())
              .mapToLong(stage -> stage.usage().work())
              .sum();
      work = from < 3020 ? 0 : Math.max(work, done);
    }
    chain.check();
    cluster.assertAtMost(
        "rows that a refresh handles, once it has its indexes", work, edges.size() / 2.0);
    cluster.advance(10 * SECOND);
    // An index lacks the last segment, and the last tombstones, until the next refresh.
    cluster.assertAtMost(
        "tables of a relation",
        chain.dataset().allRelations().stream()
            .mapToInt(each -> each.allTables().size())
            .max()
            .orElseThrow(),
        4);
  }

  static void tombstonesInAConversion(DrillCluster cluster) {
    List<List<Value>> edges = DrillPrograms.tree(cluster.random(), 1041, 20);
    SavedChain chain = new SavedChain(cluster, edges.subList(0, 1000), PROGRAMS);
    chain.append(edges.subList(1000, 1020));
    chain.await(chain.beginRefresh());
    cluster.assertAtMost("data sets without tombstones", tombstones(chain) == 0 ? 1 : 0, 0);
    while (cluster.nodes().size() < 15) {
      cluster.inject(FaultType.NEW_HOST, cluster.nodes().getFirst(), 0);
    }
    for (int waits = 0; waits < 30 && tombstones(chain) > 0; waits++) {
      cluster.advance(10 * SECOND);
    }
    cluster.assertAtMost("tables of tombstones after the conversion", tombstones(chain), 0);
    chain.check();
    chain.append(edges.subList(1020, 1040));
    chain.await(chain.beginRefresh());
    chain.check();
  }

  private static int tombstones(SavedChain chain) {
    return chain.dataset().allRelations().stream().mapToInt(each -> each.removed().size()).sum();
  }
}
