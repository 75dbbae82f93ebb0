package org.accrete.benchmarks.sharing;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.accrete.base.rows.Heading;
import org.accrete.workloads.direct.Solution;

/** The same edges with 3 columns and with 25, which makes 200 bytes that do not compress. */
record WideRows(Laboratory laboratory) {
  private static final int COLUMNS = 25;

  /** So that the wide relation is no larger than other scenarios' data. */
  private static final int SHRINKAGE = 8;

  /** Every round loads afresh. The one that warms the nodes does not count. */
  void run() throws InterruptedException {
    Formula narrow = Paths.edges(laboratory.rows() / SHRINKAGE);
    Formula wide = widen(narrow);
    Solution solution = Paths.solve(narrow);
    List<Double> first = new ArrayList<>();
    List<Double> kept = new ArrayList<>();
    for (int round = 0; round <= laboratory.repeats(); round++) {
      List<Errand> errands =
          List.of(Paths.load(laboratory, narrow, solution), Paths.load(laboratory, wide, solution));
      first.add(race("first", errands, round));
      kept.add(race("kept", errands, round));
      errands.forEach(errand -> laboratory.client().drop(errand.dataset()));
    }
    summarise("first", first.subList(1, first.size()));
    summarise("kept", kept.subList(1, kept.size()));
  }

  /** The two take turns to go first. Returns the logarithm of wide over narrow. */
  private double race(String sort, List<Errand> errands, int round) throws InterruptedException {
    double[] seconds = new double[2];
    for (int which : List.of(round % 2, 1 - round % 2)) {
      laboratory.testbed().awaitHealth();
      seconds[which] = errands.get(which).run(laboratory.client()).seconds();
    }
    laboratory.note(sort, "narrow %.2f s, wide %.2f s", seconds[0], seconds[1]);
    return Math.log(seconds[1] / seconds[0]);
  }

  private void summarise(String sort, List<Double> logarithms) {
    int count = logarithms.size();
    double mean = logarithms.stream().mapToDouble(each -> each / count).sum();
    double squares = logarithms.stream().mapToDouble(each -> Math.pow(each - mean, 2)).sum();
    laboratory.note(
        "wide over narrow, " + sort,
        "%.3f, standard error %.3f",
        Math.exp(mean),
        Math.sqrt(squares / Math.max(1, count - 1) / count));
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
