package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.MICROSECOND;
import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.compiler.Compiler;
import org.accrete.control.api.QueryReport;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.Graphs;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;
import org.accrete.verification.simulator.world.LatencyModel;

/** Recursions whose state lies beside an index: what a loss costs them, and what slow hops do. */
final class SweepDrills {
  private static final String DISTANCE =
      """
      .decl distance(vertex: number, min length: number) .output distance
      distance(0, 0).
      distance(y, d + w) :- distance(x, d), edge(x, y, w).
      """;

  /** Sets, labels, values of 64 bits, floats, and two stores that feed each other. */
  private static final List<String> PROGRAMS =
      List.of(
          DISTANCE,
          """
          .decl reached(vertex: number) .output reached
          reached(0).
          reached(y) :- reached(x), edge(x, y, _).
          """,
          """
          .decl label(vertex: number, max name: number) .output label
          label(x, x * 6000000007) :- edge(x, _, 0).
          label(x, l) :- edge(x, y, _), label(y, l), x != y.
          """,
          """
          .decl time(vertex: number, min seconds: float) .output time
          time(0, 0.0).
          time(y, t + to_float(w) / 4.0) :- time(x, t), (edge(x, y, w); edge(y, x, w)).
          """,
          """
          .decl even, odd(vertex: number, min length: number) .output even, odd
          even(0, 0).
          odd(y, d + w) :- even(x, d), edge(x, y, w).
          even(y, d + w + x % 2) :- odd(x, d), edge(x, y, w).
          """);

  /** Facts travel so quickly that workers often run out of them, and waves seldom flush them. */
  private static final LatencyModel QUICK_FACTS =
      new LatencyModel(
          2 * MICROSECOND,
          100,
          MILLISECOND,
          MILLISECOND,
          2 * MILLISECOND,
          500 * MICROSECOND,
          MILLISECOND,
          0);

  static final List<Drill> ALL =
      List.of(
          new Drill("SWEEPS", DrillSettings.slow(6).withVectorsOf(4), SweepDrills::amongFaults),
          new Drill("SWEEP_OF_A_DEEP_TREE", withHopsOf(25), SweepDrills::ofADeepTree),
          new Drill("SWEEP_UNDER_A_NEW_LEADER", withHopsOf(25), SweepDrills::underANewLeader),
          new Drill("SCAN_BESIDE_A_RECURSION", withHopsOf(25), SweepDrills::scanBesideARecursion),
          new Drill("CHECKPOINTS_BESIDE_AN_INDEX", DrillSettings.slow(5), SweepDrills::atAnyAge),
          new Drill(
              "PACKETS_OF_A_WIDE_FRONTIER",
              DrillSettings.of(8).at(QUICK_FACTS),
              SweepDrills::packetsOfAWideFrontier),
          new Drill("THIRD_COPIES_WAIT_FOR_A_SWEEP", withHopsOf(25), SweepDrills::beforeTheRepair),
          new Drill(
              "SWEEP_AMONG_RELAYS",
              DrillSettings.of(56).at(withHopsOf(12).latencies()).withVectorsOf(256),
              SweepDrills::amongRelays),
          new Drill("HOPS_OF_5_MS", withHopsOf(5), cluster -> overManyRoutes(cluster, 5, 140, 3)),
          new Drill(
              "HOPS_OF_25_MS", withHopsOf(25), cluster -> overManyRoutes(cluster, 25, 260, 1.5)));

  private SweepDrills() {}

  /** A row takes so long that a layer of hundreds of vertices stands for one of half a million. */
  private static DrillSettings withHopsOf(long millis) {
    long hop = millis * MILLISECOND;
    return DrillSettings.of(8)
        .at(
            new LatencyModel(
                20 * MICROSECOND,
                20 * MICROSECOND,
                MILLISECOND,
                MILLISECOND,
                hop,
                hop,
                MILLISECOND,
                0));
  }

  /** Later faults may come during the sweep or the seal, and the third one starts checkpoints. */
  static void amongFaults(DrillCluster cluster) {
    SeededRandom random = cluster.random();
    List<Value> vertices = IntStream.range(0, 400).mapToObj(Value::of).toList();
    long first =
        cluster.submit(DrillPrograms.over(Graphs.any(random, vertices), random.pick(PROGRAMS)));
    long nanos = (long) (cluster.finish(first).stages().getLast().seconds() * SECOND);
    long query = cluster.submitAgain(first);
    cluster.advance(nanos * random.between(5, 100) / 100);
    for (NodeId victim : random.shuffled(cluster.workers()).subList(0, random.between(1, 3))) {
      if (random.chance(0.3)) {
        cluster.takeSnapshot(query);
      }
      cluster.inject(
          random.oneOf(FaultType.KILL, FaultType.POWER_CUT, FaultType.ELECTION),
          victim,
          random.logUniform(SECOND / 10, 30 * SECOND));
      cluster.advance(random.logUniform(SECOND / 10, 3 * SECOND));
    }
    cluster.finish(query);
  }

  /** Nothing has been saved, and yet no hop is waited for twice, and few rows are sent twice. */
  static void ofADeepTree(DrillCluster cluster) {
    long[] checkpointFrames = {0};
    long first =
        cluster.submitClustered(
            distances(DrillPrograms.tree(cluster.random(), 20_000, 120)), "from");
    cluster
        .network()
        .watch(frame -> checkpointFrames[0] += frame.traffic() == Traffic.CHECKPOINTS ? 1 : 0);
    QueryReport calm = cluster.finish(first);
    long query = cluster.submitAgain(first);
    long calmNanos = (long) (calm.seconds() * SECOND);
    cluster.advance(calmNanos * cluster.random().between(60, 95) / 100);
    cluster.inject(FaultType.KILL, cluster.random().pick(cluster.workers()), 600 * SECOND);
    QueryReport ended = cluster.finish(query);
    cluster.assertAtMost("checkpoint frames", checkpointFrames[0], 0);
    cluster.assertAtMost(
        "percent of the time without a crash", 100 * ended.seconds() / calm.seconds(), 125);
    cluster.assertAtMost(
        "percent of the rows merged without a crash", 100.0 * merged(ended) / merged(calm), 140);
  }

  /** The new leader saw the stage begin, so it knows that checkpoints are not yet worth while. */
  static void underANewLeader(DrillCluster cluster) {
    long query =
        cluster.submitClustered(
            distances(DrillPrograms.tree(cluster.random(), 20_000, 120)), "from");
    cluster.advance(2 * SECOND);
    long[] checkpointFrames = {0};
    cluster
        .network()
        .watch(frame -> checkpointFrames[0] += frame.traffic() == Traffic.CHECKPOINTS ? 1 : 0);
    cluster.inject(FaultType.KILL, cluster.state().epoch().leader(), 600 * SECOND);
    cluster.assertAtMost("recoveries too few", 1 - cluster.finish(query).recoveries().size(), 0);
    cluster.assertAtMost("checkpoint frames", checkpointFrames[0], 0);
  }

  /** The scan of the loops keeps every worker busy for about as long as the path's hops take. */
  static void scanBesideARecursion(DrillCluster cluster) {
    Example path =
        distances(
            IntStream.range(1, 12_000)
                .mapToObj(
                    to -> List.of(Value.of(to < 150 ? to - 1 : to), Value.of(to), Value.of(1)))
                .toList());
    String text =
        path.text()
            + """
            .decl odd(rest: number) .output odd
            odd((w + 2 * k) % 2) :- edge(_, y, w), k = range(y, y + 40).
            """;
    Map<String, Set<List<Value>>> answer =
        new HashMap<>(((Outcome.Fixpoint) path.expected()).relations());
    answer.put("odd", Set.of(List.of(Value.of(1))));
    Example both =
        new Example(
            text,
            Compiler.compile(Example.FILE, text),
            path.inputs(),
            new Outcome.Fixpoint(answer));
    long first = cluster.submitClustered(path, "from");
    double alone = cluster.finish(first).seconds();
    double seconds = cluster.finish(cluster.submitOver(first, both)).seconds();
    cluster.assertAtMost("percent of the time without the scan", 100 * seconds / alone, 160);
  }

  /** The survivors have two copies of all input, so none is copied until the query has ended. */
  static void beforeTheRepair(DrillCluster cluster) {
    long query =
        cluster.submitClustered(
            distances(DrillPrograms.tree(cluster.random(), 20_000, 60)), "from");
    cluster.settle();
    cluster.advance(SECOND);
    long[] copied = {0};
    cluster
        .network()
        .watch(frame -> copied[0] += frame.traffic() == Traffic.PARTS ? frame.bytes().length : 0);
    cluster.destroy(List.of(cluster.random().pick(cluster.workers())));
    cluster.advance(4 * SECOND);
    long input = cluster.copies().stored().stream().mapToLong(Part::bytes).sum();
    cluster.assertAtMost(
        "percent of the input copied meanwhile", 100.0 * (double) copied[0] / (double) input, 1);
    cluster.finish(query);
    cluster.advance(5 * SECOND);
    ThirdCopyDrills.requireAtLeast(cluster, 3);
  }

  /** A layer takes two links, since its rows are merged at a relay. One relay is lost. */
  static void amongRelays(DrillCluster cluster) {
    int depth = 30;
    List<List<Value>> edges = layers(cluster.random(), depth, 600);
    long first = cluster.submitClustered(distances(edges), "from");
    QueryReport calm = cluster.finish(first);
    cluster.assertAtMost("joins for 100 edges", 100.0 * calm.tuplesJoined() / edges.size(), 600);
    cluster.assertAtMost("milliseconds for each layer", 1000 * calm.seconds() / depth, 60);

    long query = cluster.submitAgain(first);
    cluster.advance(((long) (calm.seconds() * SECOND)) * cluster.random().between(20, 80) / 100);
    cluster.destroy(List.of(cluster.random().pick(cluster.workers())));
    cluster.assertAtMost(
        "seconds that the loss cost", cluster.finish(query).seconds() - calm.seconds(), 60);
  }

  /**
   * A thousand paths lie side by side. Rounds would take one packet on each link for each layer.
   */
  static void packetsOfAWideFrontier(DrillCluster cluster) {
    int depth = 150;
    int width = 1_000;
    List<List<Value>> edges =
        IntStream.rangeClosed(1, depth * width)
            .mapToObj(to -> List.of(Value.of(Math.max(0, to - width)), Value.of(to), Value.of(1)))
            .toList();
    long query = cluster.submitClustered(distances(edges), "from");
    long[] packets = {0};
    cluster.network().watch(frame -> packets[0] += frame.traffic() == Traffic.FACTS ? 1 : 0);
    cluster.finish(query);
    int links = cluster.nodes().size() * (cluster.nodes().size() - 1);
    cluster.assertAtMost(
        "packets on a link for each layer", (double) packets[0] / links / depth, 6);
  }

  private static long merged(QueryReport report) {
    return report.stages().getLast().usage().work() - report.tuplesJoined();
  }

  /** The crash comes before the first checkpoint, during it, or long after it. */
  static void atAnyAge(DrillCluster cluster) {
    long first = cluster.submit(distances(layers(cluster.random(), 100, 400)));
    double seconds = cluster.finish(first).stages().getLast().seconds();
    cluster.assertAtMost("seconds that the stage is too short to tell", 100 - seconds, 0);
    long query = cluster.submitAgain(first);
    cluster.advance(cluster.random().logUniform(15 * SECOND, (long) (seconds * SECOND)));
    cluster.inject(FaultType.POWER_CUT, cluster.random().pick(cluster.nodes()), 5 * SECOND);
    cluster.assertAtMost(
        "seconds that the crash cost", cluster.finish(query).seconds() - seconds, 60);
  }

  /** Firing best first wastes fewer joins but waits for more hops, so both are bounded. */
  static void overManyRoutes(
      DrillCluster cluster, long hopMillis, int mostJoins, double mostLatencies) {
    int depth = 150;
    List<List<Value>> edges = layers(cluster.random(), depth, 400);
    QueryReport report = cluster.finish(cluster.submitClustered(distances(edges), "from"));
    QueryReport.Stage stage = report.stages().getLast();
    cluster.assertAtMost(
        "joins for 100 edges", 100.0 * report.tuplesJoined() / edges.size(), mostJoins);
    cluster.assertAtMost("hops for each layer", (double) stage.usage().hops() / depth, 1.5);
    cluster.assertAtMost(
        "latencies for each layer", 1000 * stage.seconds() / hopMillis / depth, mostLatencies);
  }

  /**
   * Vertex 0 leads to the first layer. Each other edge stays in its layer, or goes one or two on.
   */
  private static List<List<Value>> layers(SeededRandom random, int depth, int width) {
    List<List<Value>> edges = new ArrayList<>();
    for (int to = 0; to < depth * width; to++) {
      for (int route = random.oneOf(2, 2, 3); route > 0; route--) {
        int layer = to / width - (route == 1 ? 1 : random.between(0, 2));
        int from = layer < 0 ? -1 : layer * width + random.below(width);
        edges.add(List.of(Value.of(from + 1), Value.of(to + 1), Value.of(random.between(1, 100))));
      }
    }
    return edges;
  }

  /**
   * The graph is too large for the reference evaluator, so Dijkstra's algorithm gives the answer.
   */
  static Example distances(List<List<Value>> edges) {
    Map<Value, List<List<Value>>> byOrigin =
        edges.stream().collect(Collectors.groupingBy(List::getFirst));
    Map<Value, List<Value>> settled = new HashMap<>();
    Queue<List<Value>> queue = new PriorityQueue<>(Comparator.comparingLong(SweepDrills::length));
    for (List<Value> next = List.of(Value.of(0), Value.of(0)); next != null; next = queue.poll()) {
      if (settled.putIfAbsent(next.getFirst(), next) == null) {
        for (List<Value> edge : byOrigin.getOrDefault(next.getFirst(), List.of())) {
          queue.add(List.of(edge.get(1), Value.of(length(next) + length(edge))));
        }
      }
    }
    String text = DrillPrograms.EDGES + DISTANCE;
    return new Example(
        text,
        Compiler.compile(Example.FILE, text),
        Map.of("edge", edges),
        new Outcome.Fixpoint(Map.of("distance", Set.copyOf(settled.values()))));
  }

  private static long length(List<Value> row) {
    return ((Value.Whole) row.getLast()).value().longValueExact();
  }
}
