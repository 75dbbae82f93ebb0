package org.accrete.compiler.planner.stage;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Step;
import org.accrete.core.table.Statistics;

/**
 * Drops scanned rows that lie outside the bounds of the relation that they are to be joined with,
 * before they are sent to it, or looked up in a copy that outgrows the cache. Unlike a copy of that
 * relation, the bounds cost no more on a large cluster. They help where ids are ordered, as those
 * of one snapshot's haloes usually are.
 */
final class RangeFilter {
  /** The tests cost far less than sending a row. */
  private static final int SCANNED_PER_SENT = 2;

  private RangeFilter() {}

  /** Adds the tests to a plan that has only scanned, if few rows pass, and gives their share. */
  static double apply(
      PartialPlan scan,
      Atom next,
      Map<String, RelationStats> relations,
      PlannerThresholds thresholds) {
    Optional<Atom> scanned =
        Lists.ofKind(Goal.Match.class, Lists.without(scan.clause().body(), scan.remaining()))
            .stream()
            .map(Goal.Match::atom)
            .findFirst();
    RelationStats source = scanned.map(atom -> relations.get(atom.relation())).orElse(null);
    if (source == null || source.rows() <= thresholds.largeRows()) {
      return 1;
    }
    RelationStats target = Objects.requireNonNull(relations.get(next.relation()));
    for (int column : next.only(scanned.orElseThrow().variables()::contains).columns()) {
      Register variable = next.at(column);
      Statistics.ColumnBounds bounds = target.bounds(column).orElse(null);
      if (variable.type() != Type.NUMBER || bounds == null) {
        continue;
      }
      long[] sample =
          source.sampleOf(scanned.orElseThrow().columnsOf(List.of(variable)).getFirst());
      double share =
          (1.0 + (double) Arrays.stream(sample).filter(bounds::admit).count())
              / (1 + sample.length);
      if (share < 1 && share * thresholds.requiredRatio(SCANNED_PER_SENT) <= 1) {
        Register value = new Register(scan.registersOf(List.of(variable)).getFirst(), Type.NUMBER);
        scan.add(
            new Step.Filter(
                Expressions.numeric(ScalarOperator.GREATER_OR_EQUAL, value, bounds.least())));
        scan.add(
            new Step.Filter(
                Expressions.numeric(ScalarOperator.LESS_OR_EQUAL, value, bounds.greatest())));
        scan.updateEstimate(cost -> cost.times(share));
        return share;
      }
    }
    return 1;
  }
}
