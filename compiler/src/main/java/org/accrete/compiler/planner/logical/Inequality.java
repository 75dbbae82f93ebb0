package org.accrete.compiler.planner.logical;

import java.util.Optional;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.ScalarOperator;

/** A test that can hold only if one side is at most the other. */
public record Inequality(Expression lesser, Expression greater) {
  public static Optional<Inequality> of(Goal goal) {
    if (!(goal instanceof Goal.Test(Expression.Apply(ScalarOperator operator, var sides, _)))) {
      return Optional.empty();
    }
    return switch (operator) {
      case LESS, LESS_OR_EQUAL -> Optional.of(new Inequality(sides.getFirst(), sides.getLast()));
      case GREATER, GREATER_OR_EQUAL ->
          Optional.of(new Inequality(sides.getLast(), sides.getFirst()));
      default -> Optional.empty();
    };
  }
}
