package org.accrete.runtime.expression;

import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.plan.Expression;

/** Computes one expression for many rows at once. It reuses buffers, so it is for one thread. */
public final class ExpressionEvaluator {
  private final CompiledExpression vector;
  private final RowErrors faults;

  private ExpressionEvaluator(CompiledExpression vector, RowErrors faults) {
    this.vector = vector;
    this.faults = faults;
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
   * @param faultCodes written only if some row faulted: for each row, 0 or its {@link
   *     Fault.Kind#code}
   * @return whether some row faulted
   */
  public boolean evaluate(long[][] registers, int rows, long[] out, byte[] faultCodes) {
    faults.clear();
    vector.computeInto(registers, rows, out, faults);
    if (faults.any()) {
      faults.copyTo(faultCodes, rows);
    }
    return faults.any();
  }
}
