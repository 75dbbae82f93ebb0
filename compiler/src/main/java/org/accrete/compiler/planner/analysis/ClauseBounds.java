package org.accrete.compiler.planner.analysis;

import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.DoubleBinaryOperator;
import java.util.stream.DoubleStream;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Step;

/**
 * Interval arithmetic over one clause's body: bounds on its variables, and whether any binding that
 * matches all of its atoms can meet an evaluation error. It errs towards "can".
 */
public final class ClauseBounds {
  private static final Interval TRUTH = Interval.between(0, 1);

  private final Map<Register, Interval> matched = new HashMap<>();
  private final Map<Register, Interval> guards = new HashMap<>();
  private final Map<Register, Interval> computed = new HashMap<>();
  private boolean mayFail;

  /** The bounds of a relation's column. */
  interface Columns {
    Interval of(String relation, int column);
  }

  ClauseBounds(List<Goal> body, Columns columns) {
    for (Goal goal : body) {
      if (goal instanceof Goal.Match(Atom atom)) {
        for (int column : atom.columns()) {
          matched.merge(
              atom.at(column), columns.of(atom.relation(), column), Interval::intersection);
        }
      } else if (goal
          instanceof Goal.Test(Expression.Apply(ScalarOperator operator, var sides, _))) {
        addGuard(operator, sides.getFirst(), sides.getLast());
        addGuard(mirrored(operator), sides.getLast(), sides.getFirst());
      }
    }
    Goal.evaluable(body).forEach(this::evaluate);
  }

  public boolean mayFail() {
    return mayFail;
  }

  /** Holds for the bindings that satisfy the whole body. */
  public Interval of(Register variable) {
    Interval all = Interval.of(variable.type());
    return matched
        .getOrDefault(variable, computed.getOrDefault(variable, all))
        .intersection(guards.getOrDefault(variable, all));
  }

  /** The same for an expression over the body's variables. */
  public Interval of(Expression expression) {
    boolean before = mayFail;
    Interval values = evaluate(expression);
    mayFail = before;
    return values;
  }

  /** Whether the atoms' bounds alone show that a comparison of integers holds. */
  public boolean implies(Expression condition) {
    if (!(condition instanceof Expression.Apply(ScalarOperator operator, var sides, _))
        || sides.size() != 2) {
      return false;
    }
    Interval left = unguarded(sides.getFirst());
    Interval right = unguarded(sides.getLast());
    boolean same = sides.getFirst() instanceof Register && sides.getFirst().equals(sides.getLast());
    return switch (operator) {
      case LESS -> left.high() < right.low();
      case GREATER -> left.low() > right.high();
      case LESS_OR_EQUAL -> same || left.high() <= right.low();
      case GREATER_OR_EQUAL -> same || left.low() >= right.high();
      case EQUAL ->
          sides.getFirst() instanceof Expression.Text && sides.getFirst().equals(sides.getLast());
      case NOT_EQUAL -> left.high() < right.low() || left.low() > right.high();
      default -> false;
    };
  }

  private Interval unguarded(Expression operand) {
    Interval unknown = Interval.of(Type.FLOAT);
    if (!isInteger(operand.type())) {
      return unknown;
    }
    return switch (operand) {
      case Register variable -> matched.getOrDefault(variable, unknown);
      case Expression.Constant(long bits, Type type) -> Interval.of(type, bits, bits);
      default -> unknown;
    };
  }

  /** A comparison with a constant guards every use of the variable, wherever it is written. */
  private void addGuard(ScalarOperator operator, Expression side, Expression other) {
    if (!(side instanceof Register variable && other instanceof Expression.Constant constant)) {
      return;
    }
    Type type = variable.type();
    Interval limit = Interval.of(constant.type(), constant.bits(), constant.bits());
    Interval all = Interval.of(type);
    int step = isInteger(type) ? 1 : 0;
    Interval allowed =
        switch (operator) {
          case LESS -> Interval.between(all.low(), limit.high() - step);
          case LESS_OR_EQUAL -> Interval.between(all.low(), limit.high());
          case GREATER -> Interval.between(limit.low() + step, all.high());
          case GREATER_OR_EQUAL -> Interval.between(limit.low(), all.high());
          default -> all;
        };
    // Floats have two zeros, and only "greater than 0.0" rules out both.
    boolean nonZero =
        constant.bits() == 0
            && (operator == ScalarOperator.GREATER
                || (operator == ScalarOperator.NOT_EQUAL && step == 1));
    guards.merge(variable, nonZero ? allowed.withoutZero() : allowed, Interval::intersection);
  }

  private static ScalarOperator mirrored(ScalarOperator comparison) {
    return switch (comparison) {
      case LESS -> ScalarOperator.GREATER;
      case LESS_OR_EQUAL -> ScalarOperator.GREATER_OR_EQUAL;
      case GREATER -> ScalarOperator.LESS;
      case GREATER_OR_EQUAL -> ScalarOperator.LESS_OR_EQUAL;
      default -> comparison;
    };
  }

  private void evaluate(Goal goal) {
    switch (goal) {
      case Goal.Define(var variable, var value) -> computed.putIfAbsent(variable, evaluate(value));
      case Goal.Range(var variable, var bounds) ->
          computed.putIfAbsent(variable, of(bounds.get(0)).union(of(bounds.get(1))));
      case Goal.Test(Expression condition) -> evaluate(condition);
      case Goal.Subquery subquery -> {
        boolean counts = subquery.function() == Step.Aggregate.Function.COUNT;
        Interval any = unknown(subquery.result().type(), goal.canFail());
        computed.putIfAbsent(subquery.result(), counts ? RelationBounds.COUNTS : any);
      }
      case Goal.Match _, Goal.Absent _ -> {}
    }
  }

  private Interval evaluate(Expression expression) {
    return switch (expression) {
      case Register variable -> of(variable);
      case Expression.Constant(long bits, Type type) -> Interval.of(type, bits, bits);
      case Expression.Apply apply -> apply(apply);
      case Expression.Raise(var code, var operand) -> {
        mayFail |= evaluate(code).high() > 0;
        yield evaluate(operand);
      }
      default -> unknown(expression.type(), Expressions.canFail(expression));
    };
  }

  private Interval apply(Expression.Apply apply) {
    List<Interval> operands = apply.operands().stream().map(this::evaluate).toList();
    if (apply.operator() == ScalarOperator.IF) {
      return operands.get(1).union(operands.get(2));
    } else if (operands.stream().anyMatch(Interval::isEmpty)) {
      // Every other operator needs a value of each operand.
      return Interval.EMPTY;
    }
    Interval left = operands.getFirst();
    Interval right = operands.getLast();
    Type type = apply.type();
    return switch (apply.operator()) {
      case ADD -> corners(left, right, type, (a, b) -> a + b);
      case SUBTRACT -> corners(left, right, type, (a, b) -> a - b);
      case MULTIPLY -> {
        mayFail |=
            (left.mayBeZero() && !right.isFinite()) || (right.mayBeZero() && !left.isFinite());
        boolean isSquare = apply.operands().getFirst().equals(apply.operands().getLast());
        yield isSquare ? square(left, type) : corners(left, right, type, (a, b) -> a * b);
      }
      case NEGATE -> corners(left, left, type, (a, _) -> -a);
      case DIVIDE, MODULO -> divide(left, right, type, apply.operator() == ScalarOperator.MODULO);
      case MIN ->
          new Interval(
              Math.min(left.low(), right.low()), Math.min(left.high(), right.high()), false);
      case MAX ->
          new Interval(
              Math.max(left.low(), right.low()), Math.max(left.high(), right.high()), false);
      case ABS -> fitted(left.absolute(), type);
      case POWER ->
          isInteger(type) && right.onlyValue().equals(OptionalLong.of(2))
              ? square(left, type)
              : function(apply, left, right);
      case TO_NUMBER, TO_UNSIGNED, TO_FLOAT -> convert(left, apply.operands().getFirst(), type);
      case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, CONTAINS -> TRUTH;
      case BIT_AND ->
          left.low() >= 0 || right.low() >= 0
              ? Interval.between(0, left.low() >= 0 ? left.high() : right.high())
              : Interval.of(type);
      default -> function(apply, left, right);
    };
  }

  private Interval function(Expression.Apply apply, Interval first, Interval last) {
    return FunctionBounds.of(apply.operator(), first, last)
        .filter(_ -> apply.type() == Type.FLOAT)
        .orElseGet(() -> unknown(apply.type(), !Expressions.isTotal(apply.operator())));
  }

  private Interval square(Interval value, Type type) {
    return corners(value.absolute(), value.absolute(), type, (a, _) -> a * a);
  }

  /** For operations whose extremes lie at the operands' ends. */
  private Interval corners(
      Interval left, Interval right, Type type, DoubleBinaryOperator operation) {
    DoubleSummaryStatistics results =
        DoubleStream.of(
                operation.applyAsDouble(left.low(), right.low()),
                operation.applyAsDouble(left.low(), right.high()),
                operation.applyAsDouble(left.high(), right.low()),
                operation.applyAsDouble(left.high(), right.high()))
            .summaryStatistics();
    return Double.isNaN(results.getMin())
        ? unknown(type, true)
        : fitted(Interval.between(results.getMin(), results.getMax()), type);
  }

  private Interval divide(Interval left, Interval right, Type type, boolean isRemainder) {
    mayFail |= right.mayBeZero();
    if (type == Type.FLOAT) {
      return right.low() > 0 || right.high() < 0
          ? corners(left, right, type, (a, b) -> a / b)
          : unknown(type, !left.isFinite() && !right.isFinite());
    }
    mayFail |= type == Type.NUMBER && left.low() <= Interval.of(type).low() && right.low() < 0;
    double size = isRemainder ? Math.min(left.magnitude(), right.magnitude()) : left.magnitude();
    return Interval.between(left.low() >= 0 && right.low() >= 0 ? 0 : -size, size)
        .intersection(Interval.of(type));
  }

  private Interval convert(Interval value, Expression operand, Type type) {
    return operand.type() == Type.SYMBOL
        ? unknown(type, true)
        : fitted(Interval.between(Math.floor(value.low()), Math.ceil(value.high())), type);
  }

  private Interval fitted(Interval result, Type type) {
    mayFail |= isInteger(type) && !result.fits(type);
    return result.intersection(Interval.of(type));
  }

  private Interval unknown(Type type, boolean canFail) {
    mayFail |= canFail;
    return Interval.of(type);
  }

  private static boolean isInteger(Type type) {
    return type == Type.NUMBER || type == Type.UNSIGNED;
  }
}
