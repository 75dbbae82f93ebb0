package org.accrete.compiler.planner.logical;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;

/**
 * An integer expression as a sum of multiples of variables and a constant, in exact arithmetic.
 *
 * @param coefficients none is zero
 */
public record LinearForm(Map<Register, Long> coefficients, long constant) {
  /** Keeps every sum and product of two coefficients far from overflowing. */
  private static final long LARGEST = Integer.MAX_VALUE;

  /** Empty unless the expression is linear. */
  public static Optional<LinearForm> of(Expression expression) {
    if (expression.type() != Type.NUMBER && expression.type() != Type.UNSIGNED) {
      return Optional.empty();
    }
    Optional<LinearForm> form =
        switch (expression) {
          case Register variable -> Optional.of(new LinearForm(Map.of(variable, 1L), 0));
          case Expression.Constant(long bits, Type type) when bits >= 0 || type == Type.NUMBER ->
              Optional.of(new LinearForm(Map.of(), bits));
          case Expression.Apply(ScalarOperator operator, var operands, _) ->
              apply(operator, operands);
          default -> Optional.empty();
        };
    return form.filter(LinearForm::isSmall);
  }

  /** What the goal requires to be zero, if it is a linear equation. */
  public static Optional<LinearForm> ofEquation(Goal goal) {
    return switch (goal) {
      case Goal.Define(Register variable, Expression value) -> difference(variable, value);
      case Goal.Test(Expression.Apply(ScalarOperator operator, var sides, _))
          when operator == ScalarOperator.EQUAL ->
          difference(sides.getFirst(), sides.getLast());
      default -> Optional.empty();
    };
  }

  public static Optional<LinearForm> difference(Expression left, Expression right) {
    return apply(ScalarOperator.SUBTRACT, List.of(left, right));
  }

  private static Optional<LinearForm> apply(ScalarOperator operator, List<Expression> operands) {
    if (operator == ScalarOperator.NEGATE) {
      return of(operands.getFirst()).map(form -> form.times(-1));
    }
    if (operator != ScalarOperator.ADD
        && operator != ScalarOperator.SUBTRACT
        && operator != ScalarOperator.MULTIPLY) {
      return Optional.empty();
    }
    LinearForm left = of(operands.getFirst()).orElse(null);
    LinearForm right = of(operands.getLast()).orElse(null);
    if (left == null || right == null) {
      return Optional.empty();
    } else if (operator != ScalarOperator.MULTIPLY) {
      return Optional.of(left.plus(right.times(operator == ScalarOperator.ADD ? 1 : -1)));
    } else if (left.coefficients.isEmpty()) {
      return Optional.of(right.times(left.constant));
    }
    return right.coefficients.isEmpty()
        ? Optional.of(left.times(right.constant))
        : Optional.empty();
  }

  /** In the order of their numbers. */
  public List<Register> variables() {
    return coefficients.keySet().stream().sorted(Comparator.comparingInt(Register::index)).toList();
  }

  public long coefficient(Register variable) {
    return coefficients.getOrDefault(variable, 0L);
  }

  public LinearForm times(long factor) {
    return combine(new LinearForm(Map.of(), 0), factor);
  }

  /** Whether both are zero for the same values, because they differ at most in sign. */
  public boolean isSameEquation(LinearForm other) {
    return equals(other) || equals(other.times(-1));
  }

  /** The same equation with the common factor of all its numbers taken out. */
  public LinearForm inLowestTerms() {
    long factor =
        coefficients.values().stream()
            .map(BigInteger::valueOf)
            .reduce(BigInteger.valueOf(constant), BigInteger::gcd)
            .abs()
            .longValue();
    if (factor <= 1) {
      return this;
    }
    Map<Register, Long> divided = new HashMap<>(coefficients);
    divided.replaceAll((_, coefficient) -> coefficient / factor);
    return new LinearForm(Map.copyOf(divided), constant / factor);
  }

  /** The variable's value where this form is zero, if that takes no division. */
  public Optional<Expression> solveFor(Register variable) {
    long own = coefficient(variable);
    if (Math.abs(own) != 1) {
      return Optional.empty();
    }
    return times(-own).plus(new LinearForm(Map.of(variable, 1L), 0)).toExpression(variable.type());
  }

  /** Adds before it subtracts, since an unsigned value cannot pass below zero on the way. */
  private Optional<Expression> toExpression(Type type) {
    List<Expression> added = new ArrayList<>();
    List<Expression> subtracted = new ArrayList<>();
    for (Register variable : variables()) {
      long size = Math.abs(coefficient(variable));
      Expression factor = new Expression.Constant(size, type);
      (coefficient(variable) > 0 ? added : subtracted)
          .add(
              size == 1
                  ? variable
                  : new Expression.Apply(ScalarOperator.MULTIPLY, List.of(factor, variable), type));
    }
    if (added.isEmpty() && constant < 0 && type == Type.UNSIGNED) {
      return Optional.empty();
    } else if (added.isEmpty() || constant > 0) {
      added.add(new Expression.Constant(constant, type));
    } else if (constant < 0) {
      subtracted.add(new Expression.Constant(-constant, type));
    }
    Expression sum = added.removeFirst();
    for (Expression term : added) {
      sum = new Expression.Apply(ScalarOperator.ADD, List.of(sum, term), type);
    }
    for (Expression term : subtracted) {
      sum = new Expression.Apply(ScalarOperator.SUBTRACT, List.of(sum, term), type);
    }
    return Optional.of(sum);
  }

  private LinearForm plus(LinearForm other) {
    return combine(other, 1);
  }

  /** This form times the factor, plus the other. */
  private LinearForm combine(LinearForm other, long factor) {
    Map<Register, Long> sum = new HashMap<>(other.coefficients);
    coefficients.forEach((variable, each) -> sum.merge(variable, each * factor, Long::sum));
    sum.values().removeIf(coefficient -> coefficient == 0);
    return new LinearForm(Map.copyOf(sum), constant * factor + other.constant);
  }

  private boolean isSmall() {
    return Stream.concat(Stream.of(constant), coefficients.values().stream())
        .allMatch(number -> -LARGEST <= number && number <= LARGEST);
  }
}
