package org.accrete.runtime.expression;

import java.util.Arrays;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.plan.Expression;

/** Computes one expression for many rows at once. It reuses buffers, so it is for one thread. */
public final class ExpressionEvaluator {
  /** Reading this many bytes of symbols takes some milliseconds. */
  private static final long BYTES_PER_CALL = 1 << 22;

  private final CompiledExpression vector;
  private final RowErrors errors;

  private final SymbolDictionary symbols;
  private final TextCost cost;
  private final int[] read;
  private final long heapBytes;

  private ExpressionEvaluator(Expression expression, SymbolDictionary symbols, int maxRows) {
    ExpressionCompiler compiler = new ExpressionCompiler(symbols, maxRows);
    vector = compiler.of(expression, 0);
    heapBytes = compiler.heapBytes();
    errors = new RowErrors(maxRows);
    this.symbols = symbols;
    cost = TextCost.of(expression);
    read = expression.registers().stream().distinct().mapToInt(Integer::intValue).toArray();
  }

  public static ExpressionEvaluator of(
      Expression expression, SymbolDictionary symbols, int maxRows) {
    return new ExpressionEvaluator(expression, symbols, maxRows);
  }

  /** Each constant and each level of nesting has a vector. */
  public long heapBytes() {
    return heapBytes;
  }

  /** How many rows can be computed at once without keeping the worker from its other duties. */
  public int rowsPerCall() {
    return Math.clamp(
        BYTES_PER_CALL / Math.max(1, cost.perRow(symbols.longest())), 1, Integer.MAX_VALUE);
  }

  /**
   * As {@link #evaluate}, for the rows {@code [from..to)} alone. It writes all their error codes.
   */
  public void evaluateSlice(long[][] registers, int from, int to, long[] out, byte[] errorCodes) {
    long[][] slice = new long[registers.length][];
    for (int register : read) {
      slice[register] = Arrays.copyOfRange(registers[register], from, to);
    }
    long[] values = new long[to - from];
    byte[] codes = new byte[to - from];
    evaluate(slice, to - from, values, codes);
    System.arraycopy(values, 0, out, from, to - from);
    System.arraycopy(codes, 0, errorCodes, from, to - from);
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
