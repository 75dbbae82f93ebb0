package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.MICROSECOND;
import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.compiler.Compiler;
import org.accrete.control.api.QueryReport;
import org.accrete.verification.programs.Example;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;
import org.accrete.verification.simulator.world.LatencyModel;

/**
 * Graphs on which firing the best fact first would join each edge dozens of times, or mostly wait.
 */
final class WasteDrills {
  private static final DrillSettings SETTINGS = DrillSettings.of(4).withVectorsOf(256);

  /** A row takes so long that the leader's reviews come as often as they would on a large graph. */
  private static final LatencyModel LARGE_GRAPH =
      new LatencyModel(
          20 * MICROSECOND,
          100 * MICROSECOND,
          MILLISECOND,
          MILLISECOND,
          5 * MILLISECOND,
          MILLISECOND,
          MILLISECOND,
          0);

  static final List<Drill> ALL =
      List.of(
          new Drill("LATE_SHORTCUTS", SETTINGS, WasteDrills::lateShortcuts),
          new Drill("LONGEST_PATHS", SETTINGS.at(LARGE_GRAPH), WasteDrills::longestPaths),
          new Drill("THIN_RECURSION", SETTINGS, WasteDrills::thinRecursion));

  private WasteDrills() {}

  /** A long path makes ever better offers to a gate, behind which lies a random graph. */
  static void lateShortcuts(DrillCluster cluster) {
    int offers = 12;
    int gap = 60;
    int gate = offers * gap + 1;
    int vertices = 20_000;
    List<List<Value>> edges = new ArrayList<>();
    IntStream.range(0, gate - 1).forEach(from -> edges.add(edge(from, from + 1, 1)));
    for (int offer = 1; offer <= offers; offer++) {
      edges.add(edge(offer * gap, gate, 10 * gap * (offers + 5 - offer)));
    }
    for (int at = 0; at < 3 * vertices; at++) {
      int from = at < 100 ? gate : gate + 1 + cluster.random().below(vertices);
      edges.add(
          edge(
              from, gate + 1 + cluster.random().below(vertices), cluster.random().between(1, 256)));
    }
    QueryReport report =
        cluster.finish(cluster.submitClustered(SweepDrills.distances(edges), "from"));
    cluster.assertAtMost("joins for each edge", (double) report.tuplesJoined() / edges.size(), 3);
  }

  /** Each vertex is reached from the last layer, and from the one before. */
  static void longestPaths(DrillCluster cluster) {
    int width = 50;
    int vertices = 600 * width;
    long[] longest = new long[vertices + 1];
    List<List<Value>> edges = new ArrayList<>();
    for (int to = 1; to <= vertices; to++) {
      for (int back : List.of(1, 2)) {
        int layer = (to - 1) / width - back;
        int from = layer < 0 ? 0 : 1 + layer * width + cluster.random().below(width);
        int weight = cluster.random().between(1, 100);
        edges.add(edge(from, to, weight));
        longest[to] = Math.max(longest[to], longest[from] + weight);
      }
    }
    String text =
        DrillPrograms.EDGES
            + """
            .decl longest(vertex: number, max length: number) .output longest
            longest(0, 0).
            longest(y, d + w) :- longest(x, d), edge(x, y, w).
            """;
    Set<List<Value>> answer =
        IntStream.rangeClosed(0, vertices)
            .mapToObj(vertex -> List.<Value>of(Value.of(vertex), Value.of(longest[vertex])))
            .collect(Collectors.toSet());
    Example example =
        new Example(
            text,
            Compiler.compile(Example.FILE, text),
            Map.of("edge", edges),
            new Outcome.Fixpoint(Map.of("longest", answer)));
    QueryReport calm = cluster.finish(cluster.submitClustered(example, "from"));
    cluster.assertAtMost("joins for each edge", (double) calm.tuplesJoined() / edges.size(), 3);
    againWithACrash(cluster, calm);
  }

  /** Each vertex of a path is in any partition, so nearly every edge would be a hop. */
  static void thinRecursion(DrillCluster cluster) {
    List<List<Value>> edges =
        IntStream.range(0, 17_000).mapToObj(from -> edge(from, from + 1, 1)).toList();
    QueryReport calm =
        cluster.finish(cluster.submitClustered(SweepDrills.distances(edges), "from"));
    cluster.assertAtMost(
        "hops", calm.stages().stream().mapToInt(each -> each.usage().hops()).sum(), 2_000);
    againWithACrash(cluster, calm);
  }

  private static void againWithACrash(DrillCluster cluster, QueryReport calm) {
    long query = cluster.submitAgain(calm.id());
    cluster.advance((long) (calm.seconds() * SECOND * cluster.random().between(0, 100) / 100));
    cluster.inject(FaultType.KILL, cluster.random().pick(cluster.nodes()), SECOND);
    cluster.finish(query);
  }

  private static List<Value> edge(int from, int to, int weight) {
    return List.of(Value.of(from), Value.of(to), Value.of(weight));
  }
}
