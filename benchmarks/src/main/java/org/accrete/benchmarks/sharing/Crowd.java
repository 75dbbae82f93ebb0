package org.accrete.benchmarks.sharing;

import java.io.IOException;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.concurrent.Callable;
import org.accrete.client.Client;
import org.accrete.cluster.api.QueryStatus;

/** Forty analysts submit the same heavy query at once, on data that has no index yet. */
record Crowd(Laboratory laboratory) {
  private static final int ANALYSTS = 40;

  void run() throws IOException, InterruptedException {
    Errand errand = Paths.load(laboratory, Paths.edges(laboratory.rows()));
    List<Callable<Double>> queries = new ArrayList<>();
    for (int number = 0; number < ANALYSTS; number++) {
      Client analyst = laboratory.analyst(number);
      queries.add(() -> errand.run(analyst).seconds());
    }
    DoubleSummaryStatistics seconds =
        Laboratory.together(queries).stream().mapToDouble(each -> each).summaryStatistics();
    QueryStatus alone = errand.run(laboratory.client());
    laboratory.note(
        "forty at once",
        "the first ends after %.2f s and the last after %.2f s; one alone takes %.2f s and joins"
            + " %,d",
        seconds.getMin(),
        seconds.getMax(),
        alone.seconds(),
        alone.tuplesJoined());
    laboratory.client().drop(errand.dataset());
  }
}
