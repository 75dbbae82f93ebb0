package org.accrete.runtime.expression;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;

/**
 * Evaluates an {@link Expression.RangeOf}. All rows take each step of the binary search together,
 * so that their loads overlap.
 */
final class RangeSearch {
  /** By column, and then by splitter. */
  private final long[][] splitters;

  private final long[] labels;

  RangeSearch(Expression.RangeOf range) {
    splitters = new long[range.operands().size()][];
    Arrays.setAll(
        splitters,
        column -> range.splitters().stream().mapToLong(each -> each.get(column)).toArray());
    labels = range.labels().stream().mapToLong(Long::longValue).toArray();
  }

  static ExpressionKernel sortPrefix(Type type, SymbolDictionary symbols) {
    if (type == Type.SYMBOL) {
      return ExpressionKernel.total((symbol, _) ->
          ByteBuffer.wrap(Arrays.copyOf(symbols.bytes(symbol), Long.BYTES)).getLong()
              ^ Long.MIN_VALUE);
    }
    return (values, _, out, rows, _) -> {
      for (int row = 0; row < rows; row++) {
        out[row] = type.sortable(values[row]);
      }
    };
  }

  void label(long[][] keys, int rows, long[] out) {
    Arrays.fill(out, 0, rows, 0);
    for (int left = labels.length; left > 1; left -= left / 2) {
      step(keys, rows, left / 2, out);
    }
    for (int row = 0; row < rows; row++) {
      out[row] = labels[(int) out[row]];
    }
  }

  /** Moves each row on by so many ranges, if it is not before that one. */
  private void step(long[][] keys, int rows, int stride, long[] ranges) {
    long[] firstKeys = keys[0];
    long[] firstSplitters = splitters[0];
    for (int row = 0; row < rows; row++) {
      int at = (int) ranges[row] + stride - 1;
      long key = firstKeys[row];
      long splitter = firstSplitters[at];
      for (int column = 1; key == splitter && column < keys.length; column++) {
        key = keys[column][row];
        splitter = splitters[column][at];
      }
      // A branch would be mispredicted half the time. The halves' difference cannot overflow.
      long isBefore = ((key >> 1) - (splitter >> 1) - (~key & splitter & 1)) >> 63;
      ranges[row] += stride & ~isBefore;
    }
  }
}
