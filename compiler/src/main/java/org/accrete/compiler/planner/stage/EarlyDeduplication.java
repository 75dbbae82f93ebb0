package org.accrete.compiler.planner.stage;

import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.core.plan.Expression.Register;

/**
 * The move that stores a join's rows half way, if they differ mostly in variables that are no
 * longer needed. That removes the repeats, each of which would otherwise do the rest of the join
 * again.
 */
final class EarlyDeduplication {
  private EarlyDeduplication() {}

  /** The plan as it would be estimated after a cut here, unless that would remove few rows. */
  static Optional<PartialPlan> of(PartialPlan before, PlannerThresholds thresholds) {
    CostEstimate cost = before.estimate();
    Clause done = before.clause().prefix("", before.remaining());
    List<Register> live = done.head().variables();
    double distinct = cost.domain(live);
    // A single atom's columns would be read in place, and so keep their repeats.
    if (done.body().stream().filter(goal -> !(goal instanceof Goal.Define)).count() < 2
        || !cost.domains().keySet().containsAll(live)
        || distinct * thresholds.requiredRatio((long) AccessPathEnumerator.MANY_REPEATS)
            > cost.rows()) {
      return Optional.empty();
    }
    // A further store is not worth having for fewer rows than a large relation's.
    double storing = (double) thresholds.largeRows() + distinct * AccessPathEnumerator.BUILD_COST;
    PartialPlan stored = before.copy();
    stored.updateEstimate(each ->
        each.addCost(storing)
            .addCostPerRow(CostEstimate.EXCHANGE)
            .times(distinct / Math.max(distinct, cost.rows())));
    return Optional.of(stored);
  }
}
