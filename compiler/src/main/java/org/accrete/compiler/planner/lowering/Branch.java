package org.accrete.compiler.planner.lowering;

import java.util.List;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;

/**
 * One case of a body: goals with no aggregates among them.
 *
 * @param errors in an error check, the codes of the errors that a binding may have met
 * @param hasFailed whether one of those is certain, so that some variable may have no value
 */
record Branch(List<Goal> goals, List<Expression> errors, boolean hasFailed) {
  static final Branch EMPTY = new Branch(List.of(), List.of(), false);

  Branch and(Goal... more) {
    return new Branch(Lists.concat(goals, List.of(more)), errors, hasFailed);
  }

  Branch suspecting(Expression error) {
    return new Branch(goals, Lists.plus(errors, error), hasFailed);
  }

  Branch failedWith(Expression error) {
    return new Branch(goals, Lists.plus(errors, error), true);
  }

  /** The goals of just the bindings that met an error, with its code in the variable. */
  List<Goal> failing(Register code) {
    Expression worst = errors.getFirst();
    for (Expression error : errors.subList(1, errors.size())) {
      worst = Expressions.numeric(ScalarOperator.MAX, worst, error);
    }
    return and(new Goal.Define(code, worst), new Goal.Test(code)).goals();
  }
}
