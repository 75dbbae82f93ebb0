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
 * @param faults in an audit, the codes of the faults that a binding may have met
 * @param spoiled whether one of those is certain, so that some variable may have no value
 */
record Branch(List<Goal> goals, List<Expression> faults, boolean spoiled) {
  static final Branch EMPTY = new Branch(List.of(), List.of(), false);

  Branch and(Goal... more) {
    return new Branch(Lists.concat(goals, List.of(more)), faults, spoiled);
  }

  Branch suspecting(Expression fault) {
    return new Branch(goals, Lists.plus(faults, fault), spoiled);
  }

  Branch spoiledBy(Expression fault) {
    return new Branch(goals, Lists.plus(faults, fault), true);
  }

  /** The goals of just the bindings that met a fault, with its code in the variable. */
  List<Goal> faulting(Register code) {
    Expression worst = faults.getFirst();
    for (Expression fault : faults.subList(1, faults.size())) {
      worst = Expressions.numeric(ScalarOperator.MAX, worst, fault);
    }
    return and(new Goal.Define(code, worst), new Goal.Test(code)).goals();
  }
}
