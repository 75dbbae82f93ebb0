package org.accrete.benchmarks.contention;

import java.util.List;
import java.util.Locale;
import java.util.function.LongUnaryOperator;
import org.accrete.client.api.QueryStatus;
import org.accrete.workloads.direct.DirectSolution;

/** How many rows shortest paths join for each edge that Dijkstra's algorithm relaxes. */
record WastedJoinsScenario(ScenarioContext context) {

  void run() throws InterruptedException {
    for (long rows : List.of(context.rows() / 64, context.rows() / 8, context.rows())) {
      measure(
          "random, weights to 256", ShortestPathQueries.edges(rows, ShortestPathQueries::weight));
      measure("random, weights 1", ShortestPathQueries.edges(rows, _ -> 1));
      measure(
          "random, weights to 2^15",
          ShortestPathQueries.edges(rows, WastedJoinsScenario::anyMagnitude));
      measure("grid, weights to 256", grid(rows, ShortestPathQueries::weight));
      measure("grid, weights to 2^15", grid(rows, WastedJoinsScenario::anyMagnitude));
    }
  }

  private void measure(String name, FormulaRelation edges) throws InterruptedException {
    DirectSolution dijkstra = ShortestPathQueries.solve(edges);
    CheckedQuery checkedQuery = ShortestPathQueries.load(context, edges, dijkstra);
    checkedQuery.run(context.client());
    StringBuilder runs = new StringBuilder();
    for (int run = 0; run < context.repeats(); run++) {
      QueryStatus status = checkedQuery.run(context.client());
      double waste = (double) status.tuplesJoined() / dijkstra.joined();
      runs.append(String.format(Locale.ROOT, "  %.2fx in %.2f s", waste, status.seconds()));
    }
    context.note(name + ", " + edges.rows() + " edges", "%s", runs.toString().strip());
    context.client().drop(checkedQuery.dataset());
  }

  /** Every number of bits is as likely as any other. */
  private static long anyMagnitude(long edge) {
    return 1
        + (FormulaRelation.scatter(~edge)
            >>> (49 + Math.floorMod(FormulaRelation.scatter(edge + 1), 15)));
  }

  /** A square whose opposite sides are joined, so that every vertex has four neighbours. */
  private static FormulaRelation grid(long rows, LongUnaryOperator weights) {
    long side = (long) Math.sqrt(rows / 4.0);
    long[] steps = {1, -1, side, -side};
    return FormulaRelation.of(
        "edge from to weight",
        4 * side * side,
        edge -> edge / 4,
        edge -> Math.floorMod(edge / 4 + steps[(int) (edge % 4)], side * side),
        weights);
  }
}
