package org.accrete.benchmarks.sharing;

import java.util.List;
import java.util.function.LongUnaryOperator;
import org.accrete.base.rows.RowSource;
import org.accrete.workloads.direct.Answer;
import org.accrete.workloads.direct.Direct;
import org.accrete.workloads.direct.Solution;

/** Shortest paths, as the heavy query of several scenarios. */
final class Paths {
  static final Formula SOURCE = Formula.of("source vertex", 1, _ -> 0);

  private static final int EDGES_PER_VERTEX = 16;

  private Paths() {}

  /** A random graph in which all vertices are alike. */
  static Formula edges(long rows) {
    return edges(rows, Paths::weight);
  }

  static Formula edges(long rows, LongUnaryOperator weights) {
    return Formula.of(
        "edge from to weight",
        rows,
        edge -> edge / EDGES_PER_VERTEX,
        edge -> Math.floorMod(Formula.scatter(edge), Math.ceilDiv(rows, EDGES_PER_VERTEX)),
        weights);
  }

  static long weight(long edge) {
    return 1 + (Formula.scatter(~edge) & 255);
  }

  /** By Dijkstra's algorithm. */
  static Solution solve(RowSource edges) {
    return Direct.SHORTEST_PATHS.solve(List.of(edges, SOURCE));
  }

  /** Reads the first three columns of the edges, however many they have. */
  static String program(RowSource edges) {
    return """
    .decl edge(%s: number)
    .decl source(vertex: number)
    .input edge, source
    .decl distance(vertex: number, min length: number)
    .output distance
    distance(s, 0) :- source(s).
    distance(y, d + w) :- distance(x, d), edge(x, y, w%s).
    """
        .formatted(
            String.join(": number, ", edges.heading().columns()),
            ", _".repeat(edges.heading().arity() - 3));
  }

  static Errand load(Laboratory laboratory, RowSource edges) throws InterruptedException {
    return load(laboratory, edges, solve(edges));
  }

  static Errand load(Laboratory laboratory, RowSource edges, Solution solution)
      throws InterruptedException {
    Answer answer = solution.outputs().values().iterator().next();
    return new Errand(program(edges), laboratory.load(edges, SOURCE), answer);
  }
}
