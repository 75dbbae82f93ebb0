package org.accrete.engine.expression;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.accrete.base.columns.Symbols;
import org.accrete.base.columns.Type;
import org.accrete.base.columns.Values;
import org.accrete.language.plan.Expression;
import org.accrete.language.plan.Fault;

/** Some registers' values, to evaluate expressions over. */
final class Rows {
  final Symbols symbols = new Symbols();
  private final int rows;
  private final long[][] registers;

  Rows(int rows, long[]... registers) {
    this.rows = rows;
    this.registers = registers;
  }

  List<String> evaluate(Expression expression) {
    return evaluate(Evaluator.of(expression, symbols, rows + 3), expression.type());
  }

  /** Each row's value as text, or the name of its fault. */
  List<String> evaluate(Evaluator evaluator, Type type) {
    long[] out = new long[rows];
    byte[] codes = new byte[rows];
    Arrays.fill(codes, Fault.Kind.BAD_ARGUMENT.code());
    boolean faulted = evaluator.evaluate(registers, rows, out, codes);
    return IntStream.range(0, rows)
        .mapToObj(row ->
            faulted && codes[row] != 0
                ? Fault.Kind.ofCode(codes[row]).name()
                : Values.print(type, out[row], symbols))
        .toList();
  }
}
