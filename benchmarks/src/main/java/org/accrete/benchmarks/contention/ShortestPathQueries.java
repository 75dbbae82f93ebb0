package org.accrete.benchmarks.contention;

import java.util.List;
import java.util.function.LongUnaryOperator;
import org.accrete.core.rows.RowSource;
import org.accrete.workloads.direct.DirectSolution;
import org.accrete.workloads.direct.DirectSolver;
import org.accrete.workloads.direct.OutputDigest;

/** Shortest paths, as the heavy query of several scenarios. */
final class ShortestPathQueries {
  static final FormulaRelation SOURCE = FormulaRelation.of("source vertex", 1, _ -> 0);

  private static final int EDGES_PER_VERTEX = 16;

  /** Several searches at once, so that the query lasts long enough for a fault to matter. */
  private static final String SEARCHES =
      """
      .decl edge(from: number, to: number, weight: number)
      .decl source(vertex: number)
      .input edge, source
      .decl search(vertex: number, factor: number, min length: number)
      search(s, f, 0) :- source(s), f = range(1, 17).
      search(y, f, d + f * w) :- search(x, f, d), edge(x, y, w).
      .decl distance(vertex: number, min length: number)
      .output distance
      distance(v, d) :- search(v, _, d).
      """;

  private ShortestPathQueries() {}

  /** A random graph in which all vertices are alike. */
  static FormulaRelation edges(long rows) {
    return edges(rows, ShortestPathQueries::weight);
  }

  static FormulaRelation edges(long rows, LongUnaryOperator weights) {
    return FormulaRelation.of(
        "edge from to weight",
        rows,
        edge -> edge / EDGES_PER_VERTEX,
        edge -> Math.floorMod(FormulaRelation.scatter(edge), Math.ceilDiv(rows, EDGES_PER_VERTEX)),
        weights);
  }

  static long weight(long edge) {
    return 1 + (FormulaRelation.scatter(~edge) & 255);
  }

  /** By Dijkstra's algorithm. */
  static DirectSolution solve(RowSource edges) {
    return DirectSolver.SHORTEST_PATHS.solve(List.of(edges, SOURCE));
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
            String.join(": number, ", edges.schema().columns()),
            ", _".repeat(edges.schema().arity() - 3));
  }

  /** As {@link #load}, for a query with the same answer and sixteen times the work. */
  static CheckedQuery loadSearches(ScenarioContext context, RowSource edges)
      throws InterruptedException {
    CheckedQuery paths = load(context, edges);
    return new CheckedQuery(SEARCHES, paths.dataset(), paths.expected());
  }

  static CheckedQuery load(ScenarioContext context, RowSource edges) throws InterruptedException {
    return load(context, edges, solve(edges));
  }

  static CheckedQuery load(ScenarioContext context, RowSource edges, DirectSolution solution)
      throws InterruptedException {
    OutputDigest answer = solution.outputs().values().iterator().next();
    return new CheckedQuery(program(edges), context.load(edges, SOURCE), answer);
  }
}
