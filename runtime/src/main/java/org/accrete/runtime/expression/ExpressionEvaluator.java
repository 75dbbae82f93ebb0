package org.accrete.runtime.expression;

import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.plan.Expression;

/** Computes one expression for many rows at once. It reuses buffers, so it is for one thread. */
public final class ExpressionEvaluator {
  private final CompiledExpression vector;
  private final RowErrors errors;

  private ExpressionEvaluator(CompiledExpression vector, RowErrors errors) {
    this.vector = vector;
    this.errors = errors;
  }

  public static ExpressionEvaluator of(
      Expression expression, SymbolDictionary symbols, int maxRows) {
    return new ExpressionEvaluator(
        new ExpressionCompiler(symbols, maxRows).of(expression, 0), new RowErrors(maxRows));
  }

  /**
   * Writes {@code out[0..rows)} from {@code registers[register][row]}.
   *
   * @param out not a register that the expression reads
   * @param errorCodes written only if some row had an error: for each row, 0 or its {@link
   *     EvaluationError.Kind#code}
   * @return whether some row had an error
   */
  public boolean evaluate(long[][] registers, int rows, long[] out, byte[] errorCodes) {
    errors.clear();
    vector.computeInto(registers, rows, out, errors);
    if (errors.any()) {
      errors.copyTo(errorCodes, rows);
    }
    return errors.any();
  }
}
