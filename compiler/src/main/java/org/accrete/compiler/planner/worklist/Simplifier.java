package org.accrete.compiler.planner.worklist;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;

/** Rewrites a clause to do less, given the relations that it reads. */
public final class Simplifier {
  private Simplifier() {}

  /** Empty if the clause can derive nothing. Recursive relations have no extent. */
  public static Optional<Clause> simplify(Clause clause, Map<String, RelationStats> relations) {
    Clause narrowed = clause.unified().withoutUnusedColumns();
    return simplify(narrowed.body(), relations, narrowed.projected().isEmpty())
        .map(body -> clause.with(narrowed.head(), body));
  }

  private static Optional<List<Goal>> simplify(
      List<Goal> goals, Map<String, RelationStats> relations, boolean makesConstants) {
    List<Goal> body = new ArrayList<>();
    for (Goal goal : goals) {
      RelationStats stats = goal.relation().map(relations::get).orElse(null);
      if (goal instanceof Goal.Subquery subquery) {
        Optional<Goal> inner = simplify(subquery.body(), relations, true).map(subquery::with);
        if (inner.isEmpty() && !subquery.hasDefault()) {
          return Optional.empty();
        }
        body.add(
            inner.orElse(
                new Goal.Define(subquery.result(), Expressions.zero(subquery.result().type()))));
      } else if (stats != null && (stats.rows() == 0 || goal.variables().isEmpty())) {
        if ((stats.rows() == 0) == (goal instanceof Goal.Match)) {
          return Optional.empty();
        }
      } else if (stats != null
          && stats.rows() == 1
          && makesConstants
          && goal instanceof Goal.Match(Atom atom)) {
        body.addAll(constants(atom, stats.rowSources().getFirst()).orElse(List.of(goal)));
      } else {
        body.add(goal);
      }
    }
    // Ties between plans go to the earlier goal, which must not depend on how the rule is written.
    body.sort(Comparator.comparing(Simplifier::canonicalOrder));
    return Optional.of(body.stream().distinct().toList());
  }

  private static String canonicalOrder(Goal goal) {
    return goal.relation().orElse("");
  }

  /** A relation of one row, such as a parameter, is as good as constants. */
  private static Optional<List<Goal>> constants(Atom atom, RelationSource source) {
    List<Goal> goals = new ArrayList<>();
    for (int column : atom.columns()) {
      source
          .firstValue(column)
          .ifPresent(value -> goals.add(new Goal.Define(atom.at(column), value)));
    }
    return goals.size() == atom.columns().size() ? Optional.of(goals) : Optional.empty();
  }
}
