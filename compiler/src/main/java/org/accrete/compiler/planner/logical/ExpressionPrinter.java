package org.accrete.compiler.planner.logical;

import static java.util.Map.entry;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;

/** Writes expressions much as the rule language does. */
public record ExpressionPrinter(Function<Register, String> names) {
  private static final Map<ScalarOperator, String> INFIX =
      Map.ofEntries(
          entry(ScalarOperator.ADD, "+"),
          entry(ScalarOperator.SUBTRACT, "-"),
          entry(ScalarOperator.MULTIPLY, "*"),
          entry(ScalarOperator.DIVIDE, "/"),
          entry(ScalarOperator.MODULO, "%"),
          entry(ScalarOperator.EQUAL, "="),
          entry(ScalarOperator.NOT_EQUAL, "!="),
          entry(ScalarOperator.LESS, "<"),
          entry(ScalarOperator.LESS_OR_EQUAL, "<="),
          entry(ScalarOperator.GREATER, ">"),
          entry(ScalarOperator.GREATER_OR_EQUAL, ">="));

  public String print(Expression expression) {
    return switch (expression) {
      case Register register -> names.apply(register);
      case Expression.Constant(long bits, Type type) ->
          Values.print(type, bits, new SymbolDictionary());
      case Expression.Text(String text) -> '"' + text + '"';
      case Expression.Apply(var operator, var operands, _) when INFIX.containsKey(operator) ->
          operands.stream().map(this::operand).collect(joining(" " + INFIX.get(operator) + " "));
      case Expression.Apply(var operator, var operands, _) ->
          call(operator.name().toLowerCase(Locale.ROOT), operands);
      case Expression.OrElse(var operand, var fallback) ->
          call("or_else", List.of(operand, fallback));
      case Expression.ErrorCode(var operand) -> call("error_of", List.of(operand));
      case Expression.Raise(var code, var operand) -> call("unless_error", List.of(code, operand));
      case Expression.RangeOf range -> call("range_of", range.operands());
      case Expression.Hash(var operands) -> call("hash", operands);
    };
  }

  public String call(String function, List<? extends Expression> operands) {
    return operands.stream().map(this::print).collect(joining(", ", function + "(", ")"));
  }

  private String operand(Expression operand) {
    return operand instanceof Expression.Apply apply && INFIX.containsKey(apply.operator())
        ? "(" + print(operand) + ")"
        : print(operand);
  }
}
