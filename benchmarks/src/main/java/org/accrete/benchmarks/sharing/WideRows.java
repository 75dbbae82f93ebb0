package org.accrete.benchmarks.sharing;

import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.accrete.base.rows.Heading;
import org.accrete.workloads.direct.Solution;

/** The same edges with 3 columns and with 25, which makes 200 bytes that do not compress. */
record WideRows(Laboratory laboratory) {
  private static final int COLUMNS = 25;

  /** So that the wide relation is no larger than other scenarios' data. */
  private static final int SHRINKAGE = 8;

  /**
   * Unread columns could only slow the query that builds the index, so every round loads afresh.
   * The two take turns to go first, and the round that warms the nodes does not count.
   */
  void run() throws InterruptedException {
    Formula narrow = Paths.edges(laboratory.rows() / SHRINKAGE);
    Formula wide = widen(narrow);
    Solution solution = Paths.solve(narrow);
    List<Double> ratios = new ArrayList<>();
    for (int round = 0; round <= laboratory.repeats(); round++) {
      List<Errand> errands =
          List.of(Paths.load(laboratory, narrow, solution), Paths.load(laboratory, wide, solution));
      double[] seconds = new double[2];
      for (int which : List.of(round % 2, 1 - round % 2)) {
        laboratory.testbed().awaitHealth();
        seconds[which] = errands.get(which).run(laboratory.client()).seconds();
      }
      errands.forEach(errand -> laboratory.client().drop(errand.dataset()));
      if (round > 0) {
        laboratory.note("first query", "narrow %.2f s, wide %.2f s", seconds[0], seconds[1]);
        ratios.add(seconds[1] / seconds[0]);
      }
    }
    DoubleSummaryStatistics logs = ratios.stream().mapToDouble(Math::log).summaryStatistics();
    double squares =
        ratios.stream().mapToDouble(each -> Math.pow(Math.log(each) - logs.getAverage(), 2)).sum();
    laboratory.note(
        "wide over narrow",
        "%.3f, standard error %.3f",
        Math.exp(logs.getAverage()),
        Math.sqrt(squares / Math.max(1, ratios.size() - 1) / ratios.size()));
  }

  private static Formula widen(Formula narrow) {
    List<String> names = new ArrayList<>(narrow.heading().columns());
    List<LongUnaryOperator> columns = new ArrayList<>(narrow.columns());
    while (columns.size() < COLUMNS) {
      int column = columns.size();
      names.add("property" + column);
      columns.add(edge -> Formula.scatter(edge * COLUMNS + column));
    }
    return new Formula(
        Heading.ofNumbers("edge", names.toArray(String[]::new)), narrow.rows(), columns);
  }
}
