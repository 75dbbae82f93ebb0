package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.accrete.compiler.Compiler;
import org.accrete.control.api.Caller;
import org.accrete.control.api.QueryReport;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.ClusterView;
import org.accrete.core.query.QueryState;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;

/** Equal disks that are too small for all that is asked of them. */
final class DiskDrills {
  /** By then a load's blocks, and segments that have been merged, no longer take room. */
  private static final long UNTIL_BLOCKS_ARE_DELETED = 30 * SECOND;

  private static final String ENDLESS =
      ".decl n(x: number) .output n  n(range(0, 50)).  n(x * 3 + k) :- n(x), k = range(1, 4).";

  static final List<Drill> ALL =
      List.of(
          new Drill(
              "DISKS_FILLED_BY_ONE_QUERY", DrillSettings.slow(8), DiskDrills::filledByOneQuery),
          new Drill("DISKS_FILLED_BY_INDEXES", DrillSettings.slow(4), DiskDrills::filledByIndexes),
          new Drill(
              "DISKS_SHARED_BY_EIGHT", DrillSettings.slow(4), DiskDrills::sharedByEightQueries),
          new Drill("DISKS_TOO_SMALL", DrillSettings.of(4), DiskDrills::tooSmallForAnIndex),
          new Drill(
              "DISKS_TOO_SMALL_FOR_COMPONENTS",
              DrillSettings.of(4),
              DiskDrills::tooSmallForComponents));

  private DiskDrills() {}

  /** It fails alone and soon, and no partition moves. */
  static void filledByOneQuery(DrillCluster cluster) {
    long first =
        cluster.submit(DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 60, 9), 1));
    cluster.finish(first);
    long capacity = cluster.mostBytesUsed() + 40_000;
    cluster.limitDisks(capacity);
    cluster.expectShortage();
    ClusterView before = cluster.state().view();
    long runaway =
        cluster.submit(
            new Example(
                ENDLESS, Compiler.compile(Example.FILE, ENDLESS), Map.of(), new Outcome.Endless()));
    require(
        cluster,
        "a small query beside it completes",
        isComplete(cluster, cluster.submitAgain(first)));
    while (cluster.mostBytesUsed() < 0.98 * capacity && !cluster.status(runaway).state().ended()) {
      cluster.advance(SECOND / 10);
    }
    long fullAt = cluster.timeline().now();
    require(cluster, "it is told why", cluster.finish(runaway).reason().contains("disks are full"));
    cluster.assertAtMost(
        "seconds from full to failed", (cluster.timeline().now() - fullAt) / 1e9, 15);
    cluster.advance(5 * SECOND);
    require(cluster, "the next query completes", isComplete(cluster, cluster.submitAgain(first)));
    require(
        cluster,
        "no partition moves",
        cluster.state().view().placement().equals(before.placement()));
    cluster.assertAtMost(
        "new epochs", cluster.state().epoch().number() - before.epoch().number(), 0);
  }

  /** Each query needs another index, and the disks have room for only some. */
  static void filledByIndexes(DrillCluster cluster) {
    List<List<Value>> edges = DrillPrograms.tree(cluster.random(), 3000, 3000);
    List<String> probes = List.of("x, y, _", "y, x, _", "x, _, y", "y, _, x", "_, x, y", "_, y, x");
    long first = cluster.submit(DrillPrograms.over(edges, ".decl none(x: number) .output none"));
    cluster.finish(first);
    cluster.advance(UNTIL_BLOCKS_ARE_DELETED);
    long input = cluster.mostBytesUsed();
    for (String probe : probes) {
      String rules =
          ".decl r(x: number) .output r  r(2999).  r(y) :- r(x), y > 2990, edge(" + probe + ").";
      cluster.finish(cluster.submitOver(first, DrillPrograms.over(edges, rules)));
      cluster.advance(3 * SECOND);
      if (probe.equals(probes.getFirst())) {
        cluster.limitDisks(input + 3 * (cluster.mostBytesUsed() - input));
      }
    }
    int kept = cluster.state().count(CachedIndex.class);
    require(cluster, "some indexes are kept, and not all", kept > 0 && kept < probes.size());
  }

  /** Nothing in their plans tells how large they will be, and there is room for about one. */
  static void sharedByEightQueries(DrillCluster cluster) {
    String rules =
        ".decl n(x: number) .output n  n(range(0, 4)).  n(x * 4 + k) :- n(x), x < 5000, k ="
            + " range(0, 4).";
    Example job = Example.of(rules, Map.of(), ExampleSize.COMPONENTS);
    long alone = cluster.submit(job);
    long peak = 0;
    while (!cluster.status(alone).state().ended()) {
      cluster.advance(SECOND / 20);
      peak = Math.max(peak, cluster.mostBytesUsed());
    }
    cluster.ask(service -> service.forget(Caller.OPERATOR, alone));
    cluster.advance(3 * SECOND);
    cluster.limitDisks(3 * peak / 2);
    List<Long> waiting = new ArrayList<>();
    IntStream.range(0, 8).forEach(_ -> waiting.add(cluster.submitAgain(alone)));
    int givenUp = 0;
    for (int second = 0; !waiting.isEmpty() && second < 2000; second++) {
      cluster.advance(SECOND);
      for (long query : List.copyOf(waiting)) {
        if (cluster.status(query).state().ended()) {
          givenUp += cluster.finish(query).stages().size() - 1;
          cluster.ask(service -> service.forget(Caller.OPERATOR, query));
          waiting.remove(query);
        }
      }
    }
    cluster.assertAtMost("queries that never ended", waiting.size(), 0);
    require(cluster, "some query yields", givenUp > 0);
    cluster.assertAtMost("stages given up", givenUp, 28);
  }

  /** The input fits, but its index cannot. */
  static void tooSmallForAnIndex(DrillCluster cluster) {
    tooSmallFor(
        cluster, DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 20_000, 20_000), 1));
  }

  /** The input fits, but its spanning forest cannot. */
  static void tooSmallForComponents(DrillCluster cluster) {
    tooSmallFor(cluster, DrillPrograms.component(cluster.random(), 20_000));
  }

  private static void tooSmallFor(DrillCluster cluster, Example job) {
    List<List<Value>> edges = Objects.requireNonNull(job.inputs().get("edge"));
    long first = cluster.submit(DrillPrograms.over(edges, ".decl none(x: number) .output none"));
    cluster.finish(first);
    require(
        cluster,
        "the input has its third copy",
        cluster.copies().stored().stream().allMatch(part -> cluster.copies().hosts(part) == 3));
    cluster.advance(UNTIL_BLOCKS_ARE_DELETED);
    // That leaves a tenth of what two of the input's three copies take.
    cluster.limitDisks(cluster.mostBytesUsed() * 16 / 15);
    cluster.expectShortage();
    cluster.advance(2 * SECOND);
    QueryReport ended = cluster.finish(cluster.submitOver(first, job));
    require(cluster, "it is told what it needs", ended.reason().contains("needs at least"));
    cluster.assertAtMost("stages that it ran first", ended.stages().size(), 0);
  }

  private static boolean isComplete(DrillCluster cluster, long query) {
    return cluster.finish(query).state() == QueryState.COMPLETE;
  }

  private static void require(DrillCluster cluster, String what, boolean holds) {
    cluster.assertAtMost("failures of '" + what + "'", holds ? 0 : 1, 0);
  }
}
