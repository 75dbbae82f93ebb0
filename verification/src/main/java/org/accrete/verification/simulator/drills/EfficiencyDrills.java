package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.accrete.control.api.QueryReport;
import org.accrete.core.env.Network.Traffic;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;
import org.accrete.verification.simulator.world.Bottleneck;
import org.accrete.verification.simulator.world.LatencyModel;

/** Work, queues and packets that must stay in proportion to what a query needs. */
final class EfficiencyDrills {
  static final List<Drill> ALL =
      List.of(
          new Drill("RISING_COUNT", DrillSettings.of(3), EfficiencyDrills::joinsBehindACount),
          new Drill(
              "RISING_COUNT_OF_A_COMPUTED_GROUP",
              DrillSettings.of(3),
              EfficiencyDrills::joinsBehindACountOfAComputedGroup),
          new Drill(
              "REPLANNED_RECURSION",
              DrillSettings.slow(5).withLargeRows(500),
              EfficiencyDrills::joinsOfAMisestimatedRecursion),
          // No hub is sliced, or the twin that runs without faults could get another layout.
          new Drill(
              "REPLANNED_JOIN",
              DrillSettings.slow(5).withHubRows(100_000).withLargeRows(500),
              EfficiencyDrills::joinsThroughAnUnforeseenHub),
          new Drill("UNEVEN_FACTS", DrillSettings.slow(3), EfficiencyDrills::joinsOfUnevenFacts),
          new Drill(
              "UNEVEN_FACTS_THROUGH_EPOCHS",
              DrillSettings.slow(3),
              EfficiencyDrills::joinsOfUnevenFactsThroughEpochs),
          new Drill(
              "SLOW_BACKUP", DrillSettings.slow(4), EfficiencyDrills::checkpointsForASlowBackup),
          new Drill(
              "MANY_LINKS",
              DrillSettings.of(24).at(LatencyModel.SLOW_WAVES),
              EfficiencyDrills::packetsAmongManyNodes));

  private EfficiencyDrills() {}

  /** One count rises once for each step along a path, and a rule only tests it. */
  static void joinsBehindACount(DrillCluster cluster) {
    joinsBehindACount(cluster, "0");
  }

  /** The same, but the optimiser cannot tell that there is one group, and so cannot remove it. */
  static void joinsBehindACountOfAComputedGroup(DrillCluster cluster) {
    joinsBehindACount(cluster, "x / 1000");
  }

  private static void joinsBehindACount(DrillCluster cluster, String group) {
    int vertices = 100;
    String rules =
        """
        .decl reached(vertex: number)
        .decl votes(group: number, count voter: number)
        .decl chosen(vertex: number) .output chosen
        reached(0).
        reached(y) :- reached(x), edge(x, y, _), x > 0.
        reached(1) :- reached(0).
        votes(%s, x) :- reached(x).
        chosen(y) :- votes(x, n), n >= 2, edge(x, y, _).
        reached(0) :- chosen(_).
        """
            .formatted(group);
    List<List<Value>> edges = new ArrayList<>(DrillPrograms.tree(cluster.random(), vertices, 1));
    edges.addAll(DrillPrograms.star(vertices));
    long joined = cluster.finish(cluster.submit(DrillPrograms.over(edges, rules))).tuplesJoined();
    cluster.assertAtMost("tuples joined for each edge", (double) joined / edges.size(), 3);
  }

  /**
   * Many hosts are reached and few are controlled, where the estimates say the opposite. The query
   * runs calmly, then with a crash, and then with snapshots, at about the time that it is
   * replanned.
   */
  static void joinsOfAMisestimatedRecursion(DrillCluster cluster) {
    String text =
        """
        .decl route, session, administers(x: number, y: number)
        .input route, session, administers
        .decl reached, controlled(host: number) .output reached, controlled
        controlled(0).
        reached(y) :- (controlled(x); reached(x)), route(x, y).
        controlled(y) :- controlled(x), session(x, u), administers(u, y), reached(y).
        """;
    Map<String, List<List<Value>>> network =
        Map.of(
            "route", pairs(800, row -> row / 2, row -> 1 + row % 200),
            "session", pairs(400, host -> host, host -> (host + 198) / 200),
            "administers", pairs(400, host -> (host + 198) / 200, host -> host));
    runAndReplanOnce(cluster, Example.of(text, network, ExampleSize.COMPONENTS), 10_000);
  }

  /**
   * Many starts lead to a hub, which the mean number of links hides. From the starts, that makes
   * 180,000 joins.
   */
  static void joinsThroughAnUnforeseenHub(DrillCluster cluster) {
    String text =
        """
        .decl start, link, end(x: number, y: number)
        .input start, link, end
        .decl joined(from: number, to: number) .output joined
        joined(a, d) :- end(d, c), link(c, b), start(b, a).
        """;
    Map<String, List<List<Value>>> graph =
        Map.of(
            "start", pairs(200, row -> row < 60 ? 0 : row, row -> row),
            "link", pairs(6_000, row -> row, row -> row % 2 * row),
            "end", pairs(1_200, row -> row, row -> 2 * row + 1));
    runAndReplanOnce(cluster, Example.of(text, graph, ExampleSize.COMPONENTS), 90_000);
  }

  private static void runAndReplanOnce(DrillCluster cluster, Example example, long mostJoins) {
    QueryReport calm = cluster.finish(cluster.submit(example));
    List<QueryReport.Stage> givenUp =
        calm.stages().stream().filter(each -> !each.sealed()).toList();
    cluster.assertAtMost("stages given up, other than one", Math.abs(givenUp.size() - 1), 0);
    cluster.assertAtMost("tuples joined", calm.tuplesJoined(), (double) mostJoins);

    QueryReport.Stage first = givenUp.getFirst();
    for (boolean crashes : List.of(true, false)) {
      long query = cluster.submitAgain(calm.id());
      double seconds = first.seconds() * cluster.random().between(0, 20) / 10;
      // A query is timed until its client hears of its end, so the wait must not outlast it.
      for (; seconds > 10 && !cluster.status(query).state().ended(); seconds -= 10) {
        cluster.advance(10 * SECOND);
      }
      cluster.advance((long) (Math.min(10, seconds) * SECOND));
      if (crashes) {
        cluster.inject(FaultType.KILL, cluster.random().pick(cluster.nodes()), SECOND);
      }
      for (int snapshot = 0; snapshot < 3 && !crashes; snapshot++) {
        cluster.takeSnapshot(query);
      }
      cluster.finish(query);
      cluster.settle();
    }
  }

  private static List<List<Value>> pairs(
      int rows, LongUnaryOperator first, LongUnaryOperator second) {
    return LongStream.range(0, rows)
        .mapToObj(
            row -> List.of(Value.of(first.applyAsLong(row)), Value.of(second.applyAsLong(row))))
        .toList();
  }

  /** Leaves cost nothing and the other vertices seconds, so a vector's size is hard to choose. */
  static void joinsOfUnevenFacts(DrillCluster cluster) {
    List<List<Value>> edges = DrillPrograms.tree(cluster.random(), 300, 60);
    long joined = cluster.finish(cluster.submit(DrillPrograms.paths(edges, 300))).tuplesJoined();
    cluster.assertAtMost("tuples joined for 100 edges", 100.0 * joined / edges.size(), 110);
  }

  /** Each epoch repeats the firings that it cuts short, but no worker tries vectors again. */
  static void joinsOfUnevenFactsThroughEpochs(DrillCluster cluster) {
    List<List<Value>> edges = DrillPrograms.tree(cluster.random(), 600, 60);
    long query = cluster.submit(DrillPrograms.paths(edges, 300));
    for (int epoch = 0; epoch < 12; epoch++) {
      cluster.advance(20 * SECOND);
      cluster.inject(FaultType.ELECTION, cluster.state().epoch().leader(), SECOND);
    }
    long joined = cluster.finish(query).tuplesJoined();
    cluster.assertAtMost("tuples joined for 100 edges", 100.0 * joined / edges.size(), 115);
  }

  /** A chunk takes seconds to reach one backup, so its owners hear nothing for long. */
  static void checkpointsForASlowBackup(DrillCluster cluster) {
    Bottleneck slow =
        new Bottleneck(cluster.timeline(), cluster.workers().getFirst(), Traffic.CHECKPOINTS, 100);
    cluster.network().delay(slow::delay);
    long query =
        cluster.submit(DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 1_000, 1_000), 20));
    int recoveries = cluster.finish(query).recoveries().size();
    cluster.assertAtMost("bytes that wait for the backup", slow.mostQueuedBytes(), 8_000);
    cluster.assertAtMost("recoveries with no fault", recoveries, 0);
  }

  /** Busy workers each have a few rows for every node, and waves are too slow to flush them. */
  static void packetsAmongManyNodes(DrillCluster cluster) {
    long[] packets = {0};
    cluster.network().watch(frame -> packets[0] += frame.traffic() == Traffic.FACTS ? 1 : 0);
    String text =
        """
        .decl least(vertex: number, min tries: number) .output least
        least(x, 0) :- x = range(0, 1000).
        least((x * 31 + k) % 1000, n + 1 + k) :- least(x, n), k = range(0, TRIES), k % 20 = 0.
        """;
    cluster.finish(cluster.submit(DrillPrograms.withRepeatedWork(text, Map.of(), 400)));
    cluster.assertAtMost("packets of facts", packets[0], 6_000);
  }
}
