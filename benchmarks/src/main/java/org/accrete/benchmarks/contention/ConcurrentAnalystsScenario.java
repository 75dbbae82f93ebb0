package org.accrete.benchmarks.contention;

import java.io.IOException;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.concurrent.Callable;
import org.accrete.client.Client;
import org.accrete.client.api.QueryStatus;

/** Forty analysts submit the same heavy query at once, on data that has no index yet. */
record ConcurrentAnalystsScenario(ScenarioContext context) {
  private static final int ANALYSTS = 40;

  void run() throws IOException, InterruptedException {
    CheckedQuery checkedQuery =
        ShortestPathQueries.load(context, ShortestPathQueries.edges(context.rows()));
    List<Callable<Double>> queries = new ArrayList<>();
    for (int number = 0; number < ANALYSTS; number++) {
      Client analyst = context.analyst(number);
      queries.add(() -> checkedQuery.run(analyst).seconds());
    }
    DoubleSummaryStatistics seconds =
        ScenarioContext.together(queries).stream().mapToDouble(each -> each).summaryStatistics();
    QueryStatus alone = checkedQuery.run(context.client());
    context.note(
        "forty at once",
        "the first ends after %.2f s and the last after %.2f s; one alone takes %.2f s and joins"
            + " %,d",
        seconds.getMin(),
        seconds.getMax(),
        alone.seconds(),
        alone.tuplesJoined());
    context.client().drop(checkedQuery.dataset());
  }
}
