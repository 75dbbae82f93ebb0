package org.accrete.engine.expression;

import org.accrete.base.columns.Symbols;
import org.accrete.language.plan.Expression;

/** Computes one expression for many rows at once. It reuses buffers, so it is for one thread. */
public final class Evaluator {
  private final CompiledExpression vector;
  private final RowFaults faults;

  private Evaluator(CompiledExpression vector, RowFaults faults) {
    this.vector = vector;
    this.faults = faults;
  }

  public static Evaluator of(Expression expression, Symbols symbols, int maxRows) {
    return new Evaluator(
        new ExpressionCompiler(symbols, maxRows).of(expression, 0), new RowFaults(maxRows));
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
