package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.accrete.control.api.QueryResult;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.verification.programs.Example;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;
import org.accrete.verification.simulator.world.SimulatedNetwork.BlockedFrames;

/** Ways in which a snapshot could be gone before its two minutes are up. */
final class SnapshotDrills {
  private static final int REPEATS = 30;

  static final List<Drill> ALL =
      List.of(
          new Drill(
              "SNAPSHOT_ASKED_AT_ONCE",
              DrillSettings.slow(4),
              SnapshotDrills::askedManyTimesAtOnce),
          new Drill(
              "SNAPSHOT_OF_NOTHING_NEW",
              DrillSettings.slow(4),
              SnapshotDrills::askedWhileNothingIsNew),
          new Drill(
              "SNAPSHOT_AT_A_DEAF_NODE", DrillSettings.slow(5), SnapshotDrills::askedAtADeafNode),
          new Drill(
              "SNAPSHOT_AND_WRONG_CLOCKS",
              DrillSettings.slow(4),
              SnapshotDrills::keptByLeadersWithWrongClocks),
          new Drill(
              "SNAPSHOT_AND_A_LONE_WRONG_CLOCK",
              DrillSettings.slow(1).withOneCoordinator(),
              SnapshotDrills::keptByLeadersWithWrongClocks),
          new Drill("LISTING", DrillSettings.of(3), SnapshotDrills::listedWithACountedRelation),
          new Drill(
              "SNAPSHOT_WITHOUT_HOLDERS",
              DrillSettings.slow(6),
              SnapshotDrills::whoseHoldersAreAway));

  private SnapshotDrills() {}

  /** A relation that is only counted has no rows to fetch. */
  static void listedWithACountedRelation(DrillCluster cluster) {
    String text = ".decl a(x: number) .output a a(1). .decl b(x: number) .printsize b b(2).";
    cluster.finish(cluster.submit(Example.of(text, Map.of())));
    cluster.listQueries();
  }

  static void askedManyTimesAtOnce(DrillCluster cluster) {
    long query = longQuery(cluster);
    List<CompletableFuture<QueryResult>> repeats =
        Stream.generate(() ->
                cluster.askAt(cluster.workers().getFirst(), service -> service.snapshot(query)))
            .limit(REPEATS)
            .toList();
    long taken = repeats.stream().map(cluster::await).map(QueryResult::sequence).distinct().count();
    cluster.assertAtMost("snapshots taken for one request", taken, 2);
  }

  /** The stage that is running has no output, so each request is answered at once. */
  static void askedWhileNothingIsNew(DrillCluster cluster) {
    String text =
        """
        .decl first(vertex: number) .output first
        first(x) :- x = range(0, 10).
        .decl slow(vertex: number, min length: number) .printsize slow
        slow(0, 0) :- !first(10).
        slow(x + 1, d + k) :- slow(x, d), x < 100, k = range(0, TRIES).
        """;
    long query = cluster.submit(DrillPrograms.withRepeatedWork(text, Map.of(), 1_000));
    cluster.advance(5 * SECOND);
    QueryResult first = cluster.ask(service -> service.snapshot(query));
    for (int repeat = 0; repeat < REPEATS; repeat++) {
      cluster.ask(service -> service.snapshot(query));
    }
    cluster.read(first);
  }

  /** A client gives up on a node that cannot hear the leader, but that node goes on asking. */
  static void askedAtADeafNode(DrillCluster cluster) {
    long query = longQuery(cluster);
    NodeId deaf = cluster.workers().getFirst();
    cluster
        .network()
        .outage((_, to) -> to.equals(deaf), EnumSet.allOf(Traffic.class), BlockedFrames.VANISHED);
    cluster.advance(5 * SECOND);
    var _ = cluster.askAt(deaf, service -> service.snapshot(query));
    QueryResult handed =
        cluster.await(
            cluster.askAt(cluster.workers().getLast(), service -> service.snapshot(query)));
    cluster.advance(15 * SECOND);
    cluster.read(handed);
  }

  /** Every machine's wall clock is up to an hour out, and differently after each restart. */
  static void keptByLeadersWithWrongClocks(DrillCluster cluster) {
    long query = longQuery(cluster);
    QueryResult handed = cluster.ask(service -> service.snapshot(query));
    for (int cuts = 0; cuts < 10; cuts++) {
      cluster.inject(FaultType.BLACKOUT, cluster.nodes().getLast(), SECOND);
      cluster.advance(5 * SECOND);
    }
    cluster.read(handed);
  }

  static void whoseHoldersAreAway(DrillCluster cluster) {
    long query = longQuery(cluster);
    cluster.advance(30 * SECOND);
    QueryResult handed = cluster.ask(service -> service.snapshot(query));
    cluster.twoHolders().forEach(holder -> cluster.inject(FaultType.KILL, holder, 10 * SECOND));
    cluster.advance(15 * SECOND);
    cluster.read(handed);
  }

  private static long longQuery(DrillCluster cluster) {
    long query =
        cluster.submit(DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 100, 1), 1_000));
    cluster.advance(5 * SECOND);
    return query;
  }
}
