package org.accrete.benchmarks.sharing;

import java.util.List;
import java.util.Locale;
import java.util.function.LongUnaryOperator;
import org.accrete.cluster.api.QueryStatus;
import org.accrete.workloads.direct.Solution;

/** How many rows shortest paths join for each edge that Dijkstra's algorithm relaxes. */
record Waste(Laboratory laboratory) {

  void run() throws InterruptedException {
    for (long rows : List.of(laboratory.rows() / 64, laboratory.rows() / 8, laboratory.rows())) {
      measure("random, weights to 256", Paths.edges(rows, Paths::weight));
      measure("random, weights 1", Paths.edges(rows, _ -> 1));
      measure("random, weights to 2^15", Paths.edges(rows, Waste::anyMagnitude));
      measure("grid, weights to 256", grid(rows, Paths::weight));
      measure("grid, weights to 2^15", grid(rows, Waste::anyMagnitude));
    }
  }

  private void measure(String name, Formula edges) throws InterruptedException {
    Solution dijkstra = Paths.solve(edges);
    Errand errand = Paths.load(laboratory, edges, dijkstra);
    errand.run(laboratory.client());
    StringBuilder runs = new StringBuilder();
    for (int run = 0; run < laboratory.repeats(); run++) {
      QueryStatus status = errand.run(laboratory.client());
      double waste = (double) status.tuplesJoined() / dijkstra.joined();
      runs.append(String.format(Locale.ROOT, "  %.2fx in %.2f s", waste, status.seconds()));
    }
    laboratory.note(name + ", " + edges.rows() + " edges", "%s", runs.toString().strip());
    laboratory.client().drop(errand.dataset());
  }

  /** Every number of bits is as likely as any other. */
  private static long anyMagnitude(long edge) {
    return 1 + (Formula.scatter(~edge) >>> (49 + Math.floorMod(Formula.scatter(edge + 1), 15)));
  }

  /** A square whose opposite sides are joined, so that every vertex has four neighbours. */
  private static Formula grid(long rows, LongUnaryOperator weights) {
    long side = (long) Math.sqrt(rows / 4.0);
    long[] steps = {1, -1, side, -side};
    return Formula.of(
        "edge from to weight",
        4 * side * side,
        edge -> edge / 4,
        edge -> Math.floorMod(edge / 4 + steps[(int) (edge % 4)], side * side),
        weights);
  }
}
