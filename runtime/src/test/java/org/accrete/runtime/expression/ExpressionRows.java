package org.accrete.runtime.expression;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.Expression;

/** Some registers' values, to evaluate expressions over. */
final class ExpressionRows {
  final SymbolDictionary symbols = new SymbolDictionary();
  private final int rows;
  private final long[][] registers;

  ExpressionRows(int rows, long[]... registers) {
    this.rows = rows;
    this.registers = registers;
  }

  List<String> evaluate(Expression expression) {
    return evaluate(ExpressionEvaluator.of(expression, symbols, rows + 3), expression.type());
  }

  /** Each row's value as text, or the name of its error. */
  List<String> evaluate(ExpressionEvaluator evaluator, Type type) {
    long[] out = new long[rows];
    byte[] codes = new byte[rows];
    Arrays.fill(codes, EvaluationError.Kind.BAD_ARGUMENT.code());
    boolean failed = evaluator.evaluate(registers, rows, out, codes);
    return IntStream.range(0, rows)
        .mapToObj(row ->
            failed && codes[row] != 0
                ? EvaluationError.Kind.ofCode(codes[row]).name()
                : Values.print(type, out[row], symbols))
        .toList();
  }
}
