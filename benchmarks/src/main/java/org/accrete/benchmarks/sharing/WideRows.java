package org.accrete.benchmarks.sharing;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.accrete.base.rows.Heading;

/** The same edges with 3 columns and with 25, which makes 200 bytes that do not compress. */
record WideRows(Laboratory laboratory) {
  private static final int COLUMNS = 25;

  /** So that the wide relation is no larger than other scenarios' data. */
  private static final int SHRINKAGE = 8;

  void run() throws InterruptedException {
    Formula narrow = Paths.edges(laboratory.rows() / SHRINKAGE);
    Formula wide = widen(narrow);
    // Unread columns could only slow the query that builds the index, so each is a first one.
    for (int round = 0; round < laboratory.repeats(); round++) {
      Errand thin = Paths.load(laboratory, narrow);
      String dataset = laboratory.load(wide, Paths.SOURCE);
      Errand thick = new Errand(Paths.program(wide), dataset, thin.expected());
      new Laboratory(laboratory.testbed(), narrow.rows(), 1, false)
          .compare(new TreeMap<>(Map.of("narrow rows", thin, "wide rows", thick)));
      laboratory.client().drop(thin.dataset());
      laboratory.client().drop(thick.dataset());
    }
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
