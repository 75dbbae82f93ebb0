package org.accrete.benchmarks.contention;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.accrete.core.rows.RelationSchema;
import org.accrete.workloads.direct.DirectSolution;

/** The same edges with 3 columns and with 25, which makes 200 bytes that do not compress. */
record WideRowsScenario(ScenarioContext context) {
  private static final int COLUMNS = 25;

  /** So that the wide relation is no larger than other scenarios' data. */
  private static final int SHRINKAGE = 8;

  /** Every round loads afresh. The one that warms the nodes does not count. */
  void run() throws InterruptedException {
    FormulaRelation narrow = ShortestPathQueries.edges(context.rows() / SHRINKAGE);
    FormulaRelation wide = widen(narrow);
    DirectSolution solution = ShortestPathQueries.solve(narrow);
    List<Double> first = new ArrayList<>();
    List<Double> kept = new ArrayList<>();
    for (int round = 0; round <= context.repeats(); round++) {
      List<CheckedQuery> checkedQueries =
          List.of(
              ShortestPathQueries.load(context, narrow, solution),
              ShortestPathQueries.load(context, wide, solution));
      first.add(race("first", checkedQueries, round));
      kept.add(race("kept", checkedQueries, round));
      checkedQueries.forEach(checkedQuery -> context.client().drop(checkedQuery.dataset()));
    }
    summarise("first", first.subList(1, first.size()));
    summarise("kept", kept.subList(1, kept.size()));
  }

  /** The two take turns to go first. Returns the logarithm of wide over narrow. */
  private double race(String phase, List<CheckedQuery> checkedQueries, int round)
      throws InterruptedException {
    double[] seconds = new double[2];
    for (int which : List.of(round % 2, 1 - round % 2)) {
      context.testbed().awaitHealth();
      seconds[which] = checkedQueries.get(which).run(context.client()).seconds();
    }
    context.note(phase, "narrow %.2f s, wide %.2f s", seconds[0], seconds[1]);
    return Math.log(seconds[1] / seconds[0]);
  }

  private void summarise(String phase, List<Double> logarithms) {
    int count = logarithms.size();
    double mean = logarithms.stream().mapToDouble(each -> each / count).sum();
    double squares = logarithms.stream().mapToDouble(each -> Math.pow(each - mean, 2)).sum();
    context.note(
        "wide over narrow, " + phase,
        "%.3f, standard error %.3f",
        Math.exp(mean),
        Math.sqrt(squares / Math.max(1, count - 1) / count));
  }

  private static FormulaRelation widen(FormulaRelation narrow) {
    List<String> names = new ArrayList<>(narrow.schema().columns());
    List<LongUnaryOperator> columns = new ArrayList<>(narrow.columns());
    while (columns.size() < COLUMNS) {
      int column = columns.size();
      names.add("property" + column);
      columns.add(edge -> FormulaRelation.scatter(edge * COLUMNS + column));
    }
    return new FormulaRelation(
        RelationSchema.ofNumbers("edge", names.toArray(String[]::new)), narrow.rows(), columns);
  }
}
