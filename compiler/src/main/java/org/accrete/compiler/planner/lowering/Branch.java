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
    return and(new Goal.Define(code, worstOf(errors)), new Goal.Test(code)).goals();
  }

  /** A balanced tree, so that hundreds of codes do not make a deep expression. */
  static Expression worstOf(List<Expression> codes) {
    int half = codes.size() / 2;
    return half == 0
        ? codes.getFirst()
        : Expressions.numeric(
            ScalarOperator.MAX,
            worstOf(codes.subList(0, half)),
            worstOf(codes.subList(half, codes.size())));
  }
}
