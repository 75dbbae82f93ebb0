package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import org.accrete.compiler.planner.analysis.ClauseBounds;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Inequality;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;

/**
 * The limits that a clause's inequalities set on one variable, in terms of some others. From {@code
 * abs(x - y) <= r}, or from {@code (x - y) ^ 2 + (u - v) ^ 2 < r * r}, it follows that {@code y} is
 * between {@code x - r} and {@code x + r}.
 *
 * <p>The limits are floats, and are wider than all rounding, theirs and the tests'. So they hold
 * whenever the tests do, but not only then.
 */
final class RangeLimits {
  /** Of the terms' sizes. That covers a thousand roundings, and no expression nests so deep. */
  private static final double RELATIVE_SLACK = 0x1p-42;

  /** The square of a smaller difference may be rounded to zero. */
  private static final double ABSOLUTE_SLACK = 1e-150;

  /** Sums and products of two values of this size stay finite. */
  private static final double LARGEST = 1e100;

  /** Multiples between this and its inverse neither underflow nor magnify an underflow much. */
  private static final double LARGEST_MULTIPLE = 1e50;

  private final Register variable;
  private final List<Register> known;
  private final ClauseBounds bounds;
  private final List<Limit> lower = new ArrayList<>();
  private final List<Limit> upper = new ArrayList<>();

  /** A sum of multiples of expressions over the known variables, and a constant. */
  record Limit(Map<Expression, Double> terms, double constant) {
    static Limit of(double constant) {
      return new Limit(Map.of(), constant);
    }

    Limit plus(Limit other, double factor) {
      Map<Expression, Double> sum = new LinkedHashMap<>(terms);
      other.terms.forEach((term, multiple) -> sum.merge(term, multiple * factor, Double::sum));
      return new Limit(sum, constant + other.constant * factor);
    }

    boolean hasModerateMultiples() {
      return terms.values().stream()
          .map(Math::abs)
          .allMatch(size -> size <= LARGEST_MULTIPLE && size >= 1 / LARGEST_MULTIPLE);
    }

    Expression toExpression() {
      Expression sum = Expressions.real(constant);
      for (Map.Entry<Expression, Double> term : terms.entrySet()) {
        Expression value = Expressions.toFloat(term.getKey());
        sum =
            Expressions.real(
                ScalarOperator.ADD,
                term.getValue() == 1
                    ? value
                    : Expressions.real(
                        ScalarOperator.MULTIPLY, Expressions.real(term.getValue()), value),
                sum);
      }
      return sum;
    }
  }

  /** The variable lies between the two. */
  record Band(Register variable, Limit from, Limit to) {
    /** Empty if it differs from row to row. */
    OptionalDouble width() {
      return from.terms.equals(to.terms)
          ? OptionalDouble.of(to.constant - from.constant)
          : OptionalDouble.empty();
    }
  }

  private RangeLimits(Register variable, List<Register> known, ClauseBounds bounds) {
    this.variable = variable;
    this.known = known;
    this.bounds = bounds;
  }

  /** Empty unless both ends depend on the known variables. A band of fixed width is preferred. */
  static Optional<Band> of(
      Register variable, List<Register> known, List<Inequality> tests, ClauseBounds bounds) {
    RangeLimits limits = new RangeLimits(variable, known, bounds);
    tests.forEach(limits::add);
    return limits.lower.stream()
        .flatMap(from -> limits.upper.stream().map(to -> new Band(variable, from, to)))
        .min(Comparator.comparingDouble(band -> band.width().orElse(Double.POSITIVE_INFINITY)));
  }

  private void add(Inequality test) {
    solve(
        linear(test.lesser()).plus(linear(test.greater()), -1),
        size(test.lesser()) + size(test.greater()));
    if (isKnown(test.greater())) {
      limitParts(test.lesser(), linear(test.greater()), size(test.greater()));
    }
  }

  /** Looks inside an expression that is at most the limit, which is no larger than {@code size}. */
  private void limitParts(Expression expression, Limit limit, double size) {
    if (!(expression instanceof Expression.Apply(ScalarOperator operator, var operands, _))
        || !(size < LARGEST)) {
      return;
    }
    Expression first = operands.getFirst();
    Limit wider = limit.plus(Limit.of(slack(size)), 1);
    if (operator == ScalarOperator.ABS || operator == ScalarOperator.HYPOT) {
      operands.forEach(each -> limitSize(each, wider, size));
    } else if (operator == ScalarOperator.MAX
        || (operator == ScalarOperator.ADD
            && operands.stream().allMatch(each -> bounds.of(each).low() >= 0))) {
      operands.forEach(each -> limitParts(each, wider, size));
    } else if (operator == ScalarOperator.SQRT) {
      Expression root = wider.toExpression();
      limitParts(
          first,
          limit.terms.isEmpty()
              ? Limit.of(wider.constant * wider.constant)
              : term(Expressions.real(ScalarOperator.MULTIPLY, root, root)),
          size * size);
    } else if ((operator == ScalarOperator.MULTIPLY && first.equals(operands.getLast()))
        || (operator == ScalarOperator.POWER && linear(operands.getLast()).equals(Limit.of(2)))) {
      Expression square =
          Expressions.real(ScalarOperator.MAX, wider.toExpression(), Expressions.real(0));
      limitSize(
          first,
          limit.terms.isEmpty()
              ? Limit.of(Math.sqrt(Math.max(0, wider.constant)))
              : term(Expressions.real(ScalarOperator.SQRT, square)),
          Math.sqrt(size));
    }
  }

  private void limitSize(Expression expression, Limit limit, double size) {
    for (int sign : List.of(1, -1)) {
      solve(Limit.of(0).plus(linear(expression), sign).plus(limit, -1), size + size(expression));
    }
    limitParts(expression, limit, size);
  }

  /**
   * Takes a sum that is at most zero, and whose terms' sizes add up to no more than {@code size}.
   */
  private void solve(Limit sum, double size) {
    Map<Expression, Double> others = new LinkedHashMap<>(sum.terms);
    Double factor = others.remove(variable);
    if (factor != null
        && size < LARGEST
        && Math.max(1, size) / Math.abs(factor) < LARGEST
        && !others.isEmpty()
        && others.keySet().stream().allMatch(this::isKnown)) {
      (factor > 0 ? upper : lower)
          .add(Limit.of(0).plus(new Limit(others, sum.constant - slack(size)), -1 / factor));
    }
  }

  private static double slack(double size) {
    return size * RELATIVE_SLACK + ABSOLUTE_SLACK;
  }

  private boolean isKnown(Expression expression) {
    return known.containsAll(Expressions.variables(expression));
  }

  private static Limit term(Expression expression) {
    return new Limit(Map.of(expression, 1.0), 0);
  }

  /** Whatever is not a sum or a multiple becomes one term. */
  private Limit linear(Expression expression) {
    if (expression instanceof Expression.Constant) {
      return Limit.of(bounds.of(expression).low());
    }
    if (!(expression instanceof Expression.Apply(ScalarOperator operator, var operands, _))) {
      return term(expression);
    }
    List<Limit> parts = operands.stream().map(this::linear).toList();
    Limit left = parts.getFirst();
    Limit right = parts.getLast();
    return switch (operator) {
      case ADD -> left.plus(right, 1);
      case SUBTRACT -> left.plus(right, -1);
      case NEGATE -> Limit.of(0).plus(left, -1);
      case MULTIPLY -> {
        Limit product =
            left.terms.isEmpty()
                ? Limit.of(0).plus(right, left.constant)
                : right.terms.isEmpty() ? Limit.of(0).plus(left, right.constant) : term(expression);
        yield product.hasModerateMultiples() ? product : term(expression);
      }
      case POWER ->
          left.terms.isEmpty() && right.equals(Limit.of(2))
              ? Limit.of(left.constant * left.constant)
              : term(expression);
      default -> term(expression);
    };
  }

  /** The most that it could be if nothing cancelled, which is what its rounding depends on. */
  private double size(Expression expression) {
    double own = bounds.of(expression).magnitude();
    if (!(expression instanceof Expression.Apply(ScalarOperator operator, var operands, _))) {
      return own;
    }
    return switch (operator) {
      case ADD, SUBTRACT, NEGATE -> operands.stream().mapToDouble(this::size).sum();
      case MULTIPLY -> size(operands.getFirst()) * size(operands.getLast());
      case POWER -> Math.max(own, Math.pow(size(operands.getFirst()), 2));
      default -> own;
    };
  }
}
