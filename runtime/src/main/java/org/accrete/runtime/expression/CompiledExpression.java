package org.accrete.runtime.expression;

/**
 * A compiled expression. A row with an error still gets some harmless value of the right type, so
 * that operators never need to skip rows.
 */
interface CompiledExpression {
  /** Returns the values: in {@code buffer}, or wherever they already are. */
  long[] compute(long[][] registers, int rows, long[] buffer, RowErrors errors);

  @SuppressWarnings("ReferenceEquality")
  default void computeInto(long[][] registers, int rows, long[] out, RowErrors errors) {
    long[] values = compute(registers, rows, out, errors);
    if (values != out) {
      System.arraycopy(values, 0, out, 0, rows);
    }
  }
}
