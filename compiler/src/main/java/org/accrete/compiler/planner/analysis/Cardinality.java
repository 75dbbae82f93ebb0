package org.accrete.compiler.planner.analysis;

import java.util.List;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.RelationStats;

/**
 * The estimated size of a relation.
 *
 * @param distinct how many different values each column has
 */
public record Cardinality(double rows, List<Double> distinct) {
  static Cardinality of(RelationStats input) {
    return new Cardinality(
        (double) input.rows(),
        Lists.upTo(input.types().size()).stream().map(at -> input.distinct(List.of(at))).toList());
  }

  /** How many different values the columns have together, if they are independent. */
  public double distinct(List<Integer> columns) {
    double product = columns.stream().mapToDouble(distinct::get).reduce(1, (a, b) -> a * b);
    return Math.max(1, Math.min(rows, product));
  }
}
