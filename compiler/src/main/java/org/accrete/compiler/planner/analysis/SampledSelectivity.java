package org.accrete.compiler.planner.analysis;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleBinaryOperator;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;

/**
 * The fraction of a relation's rows that meet a condition on their own columns, from its sample.
 */
public final class SampledSelectivity {
  /** A smaller sample says less than the usual guess. */
  private static final int FEWEST_ROWS = 32;

  private final Atom atom;
  private final RelationStats table;

  private SampledSelectivity(Atom atom, RelationStats table) {
    this.atom = atom;
    this.table = table;
  }

  /**
   * Empty unless one of the body's tables has all the variables of the goal. That is a test, a
   * definition that is tested, or an atom that repeats a variable. It is also empty for an equality
   * that no sampled row meets, about which the number of distinct values says more.
   */
  public static Optional<Double> of(
      Goal goal, List<Goal> body, Function<String, Optional<RelationStats>> tables) {
    List<Register> variables = goal.variables();
    if (variables.isEmpty() || (goal instanceof Goal.Match && !Lists.hasRepeats(goal.binds()))) {
      return Optional.empty();
    }
    return Lists.ofKind(Goal.Match.class, goal instanceof Goal.Match ? List.of(goal) : body)
        .stream()
        .map(Goal.Match::atom)
        .filter(atom -> atom.variables().containsAll(variables))
        .flatMap(atom ->
            tables
                .apply(atom.relation())
                .filter(table -> table.rows() >= FEWEST_ROWS)
                .map(table -> new SampledSelectivity(atom, table))
                .stream())
        .findFirst()
        .flatMap(sample -> sample.shareOf(goal));
  }

  private Optional<Double> shareOf(Goal goal) {
    return switch (goal) {
      case Goal.Test(Expression.Apply test) -> shareOf(test, goal);
      case Goal.Define(Register variable, Expression value) ->
          shareOf(equality(variable, value), goal);
      case Goal.Match _ -> {
        Register twice =
            atom.variables().stream()
                .filter(each -> Collections.frequency(atom.variables(), each) > 1)
                .findFirst()
                .orElseThrow();
        long[] one = table.sampleOf(atom.only(twice::equals).columns().getFirst());
        long[] other = table.sampleOf(atom.only(twice::equals).columns().getLast());
        yield share(one.length, row -> one[row] == other[row], true);
      }
      default -> Optional.empty();
    };
  }

  private Optional<Double> shareOf(Expression.Apply test, Goal goal) {
    int rows = sampleOf(goal.variables().getFirst()).length;
    return comparison(test.operator())
        .flatMap(passes ->
            order(test.operands().getFirst())
                .flatMap(left ->
                    order(test.operands().getLast())
                        .flatMap(right ->
                            share(
                                rows,
                                row ->
                                    passes.test(
                                        Long.compare(
                                            left.applyAsLong(row), right.applyAsLong(row))),
                                test.operator() == ScalarOperator.EQUAL))));
  }

  private static Expression.Apply equality(Expression left, Expression right) {
    return new Expression.Apply(ScalarOperator.EQUAL, List.of(left, right), Type.NUMBER);
  }

  private static Optional<Double> share(int rows, IntPredicate passes, boolean isEquality) {
    long hits = IntStream.range(0, rows).filter(passes).count();
    return rows < FEWEST_ROWS || (isEquality && hits == 0)
        ? Optional.empty()
        : Optional.of((hits + 0.1) / (rows + 0.1));
  }

  /** For each sampled row, a number that is ordered as the expression's values are. */
  private Optional<IntToLongFunction> order(Expression expression) {
    Type type = expression.type();
    if (expression instanceof Expression.Constant(long bits, _)) {
      return Optional.of(_ -> type.sortable(bits));
    } else if (expression instanceof Register variable && type != Type.SYMBOL) {
      long[] values = sampleOf(variable);
      return Optional.of(row -> type.sortable(values[row]));
    }
    return approximate(expression)
        .map(value ->
            row ->
                type.sortable(
                    type == Type.FLOAT
                        ? Double.doubleToLongBits(value.applyAsDouble(row))
                        : (long) value.applyAsDouble(row)));
  }

  /** Computes in doubles, and ignores errors. */
  private Optional<IntToDoubleFunction> approximate(Expression expression) {
    Type type = expression.type();
    if (expression instanceof Expression.Constant(long bits, _)) {
      return Optional.of(_ -> Interval.value(type, bits));
    } else if (expression instanceof Register variable && type != Type.SYMBOL) {
      long[] values = sampleOf(variable);
      return Optional.of(row -> Interval.value(type, values[row]));
    } else if (expression instanceof Expression.Apply(ScalarOperator operator, var operands, _)) {
      return arithmetic(operator, type)
          .flatMap(operation ->
              approximate(operands.getFirst())
                  .flatMap(left ->
                      (operands.size() == 1 ? Optional.of(left) : approximate(operands.getLast()))
                          .map(right ->
                              row ->
                                  operation.applyAsDouble(
                                      left.applyAsDouble(row),
                                      operands.size() == 1 ? 0 : right.applyAsDouble(row)))));
    }
    return Optional.empty();
  }

  private long[] sampleOf(Register variable) {
    return table.sampleOf(atom.columnsOf(List.of(variable)).getFirst());
  }

  private static Optional<DoubleBinaryOperator> arithmetic(ScalarOperator operator, Type type) {
    return switch (operator) {
      case ADD -> Optional.of((a, b) -> a + b);
      case SUBTRACT -> Optional.of((a, b) -> a - b);
      case MULTIPLY -> Optional.of((a, b) -> a * b);
      case DIVIDE -> Optional.of((a, b) -> type == Type.FLOAT ? a / b : (double) (long) (a / b));
      case MODULO -> Optional.of((a, b) -> a % b);
      case POWER -> Optional.of(StrictMath::pow);
      case ABS -> Optional.of((a, _) -> Math.abs(a));
      case SQRT -> Optional.of((a, _) -> StrictMath.sqrt(a));
      case LOG10 -> Optional.of((a, _) -> StrictMath.log10(a));
      case TO_FLOAT -> Optional.of((a, _) -> a);
      default -> Optional.empty();
    };
  }

  /** On the sign of a comparison. */
  private static Optional<IntPredicate> comparison(ScalarOperator operator) {
    return switch (operator) {
      case LESS -> Optional.of(sign -> sign < 0);
      case LESS_OR_EQUAL -> Optional.of(sign -> sign <= 0);
      case GREATER -> Optional.of(sign -> sign > 0);
      case GREATER_OR_EQUAL -> Optional.of(sign -> sign >= 0);
      case EQUAL -> Optional.of(sign -> sign == 0);
      case NOT_EQUAL -> Optional.of(sign -> sign != 0);
      default -> Optional.empty();
    };
  }
}
