package org.accrete.workloads.direct;

import java.util.List;
import org.accrete.core.rows.RowSource;

/** The programs that have a direct algorithm. */
public enum DirectSolver {
  LINEAGE,
  COMPONENTS,
  SHORTEST_PATHS,
  HEIGHT,
  SAME_GENERATION,
  TRANSITIVE_CLOSURE,
  POINTS_TO;

  /** Solves once. Sources are read more than once and never held, so only the arrays must fit. */
  public DirectSolution solve(List<RowSource> sources) {
    return solve(sources, 1);
  }

  /** Solves several times and reports the best, which gives the compiler time to warm up. */
  public DirectSolution solve(List<RowSource> sources, int runs) {
    long start = System.nanoTime();
    DirectAlgorithm algorithm = prepare(sources);
    double preparation = secondsSince(start);
    double best = Double.POSITIVE_INFINITY;
    long joined = 0;
    for (int run = 0; run < runs; run++) {
      start = System.nanoTime();
      joined = algorithm.run();
      best = Math.min(best, secondsSince(start));
    }
    return new DirectSolution(algorithm.outputs(), best, preparation, joined);
  }

  private DirectAlgorithm prepare(List<RowSource> sources) {
    InputRelations input = new InputRelations(sources);
    return switch (this) {
      case LINEAGE -> new LineageTraversal(input.get("member"), input.get("galaxy"));
      case COMPONENTS -> new UnionFindComponents(input.get("edge"));
      case SHORTEST_PATHS -> new Dijkstra(input.get("edge"), input.get("source"));
      case HEIGHT -> new LongestPaths(input.get("edge"));
      case SAME_GENERATION -> new SameGeneration(input.get("parent"));
      case TRANSITIVE_CLOSURE -> new TransitiveClosure(input.get("cites"));
      case POINTS_TO -> new PointsTo(input);
    };
  }

  private static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }
}
