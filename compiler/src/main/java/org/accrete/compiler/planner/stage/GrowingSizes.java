package org.accrete.compiler.planner.stage;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.query.Cancellation;

/**
 * Estimates the relations of a recursion before it runs. How many rows they will have cannot be
 * known, but their values are copied from finished relations, so how many values a column can have
 * is. That tells a key such as a variable, with a few rows for each value, from one such as a
 * field's name, on which a join would pair everything with everything.
 */
final class GrowingSizes {
  static final GrowingSizes UNKNOWN = new GrowingSizes(List.of(), Map.of(), 1, Map.of());

  /** A relation is taken to have this many rows for each value of its most varied column. */
  private static final double ROWS_PER_VALUE = 2;

  private static final int MOST_ROUNDS = 16;

  private final Map<String, RelationStats> finished;
  private final double computedValues;
  private final Map<String, Long> observedRows;
  private final Map<String, double[]> domains = new HashMap<>();

  /**
   * @param computedValues how many values a computed column is taken to have
   * @param observedRows by store, what an earlier attempt at the recursion had derived
   */
  GrowingSizes(
      List<Definition> group,
      Map<String, RelationStats> finished,
      double computedValues,
      Map<String, Long> observedRows) {
    this.observedRows = observedRows;
    this.finished = finished;
    this.computedValues = computedValues;
    group.forEach(relation -> domains.put(relation.name(), new double[relation.types().size()]));
    boolean changed = true;
    for (int round = 0; changed && round < MOST_ROUNDS; round++) {
      changed = false;
      for (Definition relation : group) {
        Cancellation.check();
        double[] columns = Objects.requireNonNull(domains.get(relation.name()));
        for (Clause clause : relation.clauses()) {
          for (int column = 0; column < columns.length; column++) {
            double values = valuesOf(clause.head().at(column), clause);
            changed |= values > columns[column];
            columns[column] = Math.max(columns[column], values);
          }
        }
      }
    }
  }

  boolean knows(String relation) {
    return domains.containsKey(relation);
  }

  /** How many values the column can have. */
  double domain(String relation, int column) {
    RelationStats stats = finished.get(relation);
    if (stats != null) {
      return stats.distinct(List.of(column));
    }
    double[] columns = domains.get(relation);
    return Math.max(1, columns == null ? computedValues : columns[column]);
  }

  double rows(String relation) {
    Long observed =
        observedRows.isEmpty() ? null : observedRows.get(StageBuilder.displayName(relation));
    if (observed != null) {
      return (double) Math.max(1, observed);
    }
    double[] columns = domains.getOrDefault(relation, new double[] {computedValues});
    double combinations = Arrays.stream(columns).reduce(1, (a, b) -> a * Math.max(1, b));
    return Math.min(combinations, ROWS_PER_VALUE * Arrays.stream(columns).reduce(1, Math::max));
  }

  /**
   * A finished atom bounds the variable. A growing one is trusted only where there is none, since
   * its own column may not have been filled in yet.
   */
  private double valuesOf(Register variable, Clause clause) {
    double fewest = Double.POSITIVE_INFINITY;
    double growing = 0;
    for (Atom atom : clause.atoms()) {
      for (int column : atom.only(variable::equals).columns()) {
        if (knows(atom.relation())) {
          growing = Math.max(growing, domain(atom.relation(), column));
        } else {
          fewest = Math.min(fewest, domain(atom.relation(), column));
        }
      }
    }
    if (Double.isFinite(fewest) || growing > 0) {
      return Double.isFinite(fewest) ? fewest : growing;
    }
    return clause.body().stream()
            .anyMatch(goal -> goal.binds().contains(variable) && goal.reads().isEmpty())
        ? 1
        : computedValues;
  }
}
