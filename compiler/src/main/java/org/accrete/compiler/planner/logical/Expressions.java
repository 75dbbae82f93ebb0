package org.accrete.compiler.planner.logical;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;

/** Building and inspecting expressions. In a clause, their registers stand for variables. */
public final class Expressions {
  private Expressions() {}

  public static Expression number(long value) {
    return new Expression.Constant(value, Type.NUMBER);
  }

  public static Expression real(double value) {
    return new Expression.Constant(Values.ofFloat(value), Type.FLOAT);
  }

  /** An operation on floats. */
  public static Expression real(ScalarOperator operator, Expression... operands) {
    return new Expression.Apply(operator, List.of(operands), Type.FLOAT);
  }

  public static Expression toFloat(Expression value) {
    return value.type() == Type.FLOAT ? value : real(ScalarOperator.TO_FLOAT, value);
  }

  public static Expression zero(Type type) {
    return type == Type.SYMBOL ? new Expression.Text("") : new Expression.Constant(0, type);
  }

  /** A comparison, or an operation on numbers. */
  public static Expression numeric(ScalarOperator operator, Expression left, Expression right) {
    return new Expression.Apply(operator, List.of(left, right), Type.NUMBER);
  }

  public static Expression numeric(ScalarOperator operator, Expression left, long right) {
    return numeric(operator, left, number(right));
  }

  /** Errs towards true, which costs only time. */
  public static boolean canFail(Expression expression) {
    return switch (expression) {
      case Register _, Expression.Constant _, Expression.Text _, Expression.ErrorCode _ -> false;
      case Expression.Raise _ -> true;
      case Expression.OrElse orElse -> canFail(orElse.fallback());
      case Expression.RangeOf range -> range.operands().stream().anyMatch(Expressions::canFail);
      case Expression.Hash hash -> hash.operands().stream().anyMatch(Expressions::canFail);
      case Expression.Apply apply ->
          !isTotal(apply.operator()) || apply.operands().stream().anyMatch(Expressions::canFail);
    };
  }

  /** Whether it has a result for all operands. */
  public static boolean isTotal(ScalarOperator operator) {
    return switch (operator) {
      case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, MIN, MAX -> true;
      case BIT_AND, BIT_OR, BIT_XOR, BIT_NOT, STRLEN, CONTAINS, IF, SORT_PREFIX -> true;
      case LOGICAL_AND, LOGICAL_OR, LOGICAL_XOR, LOGICAL_NOT -> true;
      default -> false;
    };
  }

  public static List<Register> variables(Expression expression) {
    List<Register> found = new ArrayList<>();
    addVariables(expression, found);
    return found;
  }

  /** Planning a long rule does little else, so this builds nothing on the way. */
  private static void addVariables(Expression expression, List<Register> found) {
    switch (expression) {
      case Register register -> found.add(register);
      case Expression.Apply apply -> addVariables(apply.operands(), found);
      case Expression.Constant _, Expression.Text _ -> {}
      case Expression.OrElse(var operand, var fallback) ->
          addVariables(List.of(operand, fallback), found);
      case Expression.ErrorCode(var operand) -> addVariables(operand, found);
      case Expression.Raise(var code, var operand) -> addVariables(List.of(code, operand), found);
      case Expression.RangeOf range -> addVariables(range.operands(), found);
      case Expression.Hash hash -> addVariables(hash.operands(), found);
    }
  }

  private static void addVariables(List<Expression> operands, List<Register> found) {
    for (int at = 0; at < operands.size(); at++) {
      addVariables(operands.get(at), found);
    }
  }

  public static Expression rename(Expression expression, UnaryOperator<Register> renaming) {
    return substitute(expression, renaming::apply);
  }

  public static Expression substitute(
      Expression expression, Function<Register, Expression> values) {
    UnaryOperator<Expression> within = operand -> substitute(operand, values);
    return switch (expression) {
      case Register register -> values.apply(register);
      case Expression.Constant _, Expression.Text _ -> expression;
      case Expression.Apply(var operator, var operands, var type) ->
          new Expression.Apply(operator, operands.stream().map(within).toList(), type);
      case Expression.OrElse(var operand, var fallback) ->
          new Expression.OrElse(within.apply(operand), within.apply(fallback));
      case Expression.ErrorCode(var operand) -> new Expression.ErrorCode(within.apply(operand));
      case Expression.Raise(var code, var operand) ->
          new Expression.Raise(within.apply(code), within.apply(operand));
      case Expression.RangeOf(var operands, var splitters, var labels) ->
          new Expression.RangeOf(operands.stream().map(within).toList(), splitters, labels);
      case Expression.Hash(var operands) ->
          new Expression.Hash(operands.stream().map(within).toList());
    };
  }
}
