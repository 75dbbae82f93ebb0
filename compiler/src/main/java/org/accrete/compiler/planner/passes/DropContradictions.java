package org.accrete.compiler.planner.passes;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;

/**
 * Drops a clause that can never hold, because a comparison of constants is false. Parameters make
 * such clauses, as in {@code "history" = "mass"}. So does {@code count : { ... } > 1}, whose clause
 * for an empty group has {@code n = 0, n > 1}.
 *
 * <p>A clause that may fail stays. A relation that only dropped clauses read is no longer derived,
 * and the {@link Optimizer} has its rules checked if they may fail.
 */
final class DropContradictions implements Pass {
  @Override
  public LogicalProgram apply(LogicalProgram program, ProgramStatistics statistics) {
    return program.with(
        program.strata().stream()
            .filter(LogicalProgram.Stratum::isPlain)
            .flatMap(stratum -> stratum.definitions().stream())
            .map(definition ->
                definition.with(
                    definition.clauses().stream()
                        .filter(clause -> !isContradictory(clause) || statistics.mayFail(clause))
                        .toList()))
            .toList());
  }

  private static boolean isContradictory(Clause clause) {
    Map<Expression, Expression> constants = new HashMap<>();
    for (Goal.Define define : Lists.ofKind(Goal.Define.class, clause.body())) {
      if (isConstant(define.value())) {
        constants.putIfAbsent(define.variable(), define.value());
      }
    }
    return clause.body().stream()
        .anyMatch(goal ->
            switch (goal) {
              case Goal.Define(Register variable, Expression value) ->
                  isFalse(ScalarOperator.EQUAL, List.of(variable, value), constants);
              case Goal.Test(Expression.Apply(ScalarOperator operator, var sides, _)) ->
                  isFalse(operator, sides, constants);
              default -> false;
            });
  }

  private static boolean isFalse(
      ScalarOperator operator, List<Expression> sides, Map<Expression, Expression> constants) {
    Expression left = constants.getOrDefault(sides.getFirst(), sides.getFirst());
    Expression right = constants.getOrDefault(sides.getLast(), sides.getLast());
    if (!isConstant(left) || !isConstant(right)) {
      return false;
    }
    return switch (operator) {
      case EQUAL -> !left.equals(right);
      case NOT_EQUAL -> left.equals(right);
      case LESS -> left.equals(right) || isLess(right, left);
      case GREATER -> left.equals(right) || isLess(left, right);
      case LESS_OR_EQUAL -> isLess(right, left);
      case GREATER_OR_EQUAL -> isLess(left, right);
      default -> false;
    };
  }

  /** False for symbols, whose order is left to the engine. */
  private static boolean isLess(Expression left, Expression right) {
    return left instanceof Expression.Constant(long leftBits, Type type)
        && right instanceof Expression.Constant(long rightBits, _)
        && type.sortable(leftBits) < type.sortable(rightBits);
  }

  private static boolean isConstant(Expression expression) {
    return expression instanceof Expression.Constant || expression instanceof Expression.Text;
  }
}
