package org.accrete.runtime.expression;

import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.ScalarOperator;

/** Comparisons, {@code min} and {@code max}: all from equality of bits and one strict order. */
final class ComparisonKernels {
  private final Type type;
  private final SymbolDictionary symbols;

  ComparisonKernels(Type type, SymbolDictionary symbols) {
    this.type = type;
    this.symbols = symbols;
  }

  ExpressionKernel of(ScalarOperator operator) {
    return switch (operator) {
      case EQUAL -> (left, right, out, rows, _) -> equal(left, right, out, rows, 1);
      case NOT_EQUAL -> (left, right, out, rows, _) -> equal(left, right, out, rows, 0);
      case LESS -> (left, right, out, rows, _) -> less(left, right, out, rows, 1);
      case GREATER -> (left, right, out, rows, _) -> less(right, left, out, rows, 1);
      case LESS_OR_EQUAL -> (left, right, out, rows, _) -> less(right, left, out, rows, 0);
      case GREATER_OR_EQUAL -> (left, right, out, rows, _) -> less(left, right, out, rows, 0);
      case MIN -> (left, right, out, rows, _) -> choose(left, right, out, rows, 1);
      case MAX -> (left, right, out, rows, _) -> choose(left, right, out, rows, 0);
      default -> throw ExpressionKernel.undefined(operator);
    };
  }

  private static void equal(long[] left, long[] right, long[] out, int rows, long ifSo) {
    for (int row = 0; row < rows; row++) {
      out[row] = left[row] == right[row] ? ifSo : 1 - ifSo;
    }
  }

  private void less(long[] left, long[] right, long[] out, int rows, long ifSo) {
    switch (type) {
      case NUMBER -> {
        for (int row = 0; row < rows; row++) {
          out[row] = left[row] < right[row] ? ifSo : 1 - ifSo;
        }
      }
      case UNSIGNED, FLOAT -> {
        for (int row = 0; row < rows; row++) {
          out[row] = type.sortable(left[row]) < type.sortable(right[row]) ? ifSo : 1 - ifSo;
        }
      }
      case SYMBOL -> {
        for (int row = 0; row < rows; row++) {
          out[row] = symbols.compare(left[row], right[row]) < 0 ? ifSo : 1 - ifSo;
        }
      }
    }
  }

  private void choose(long[] left, long[] right, long[] out, int rows, long leftIfLess) {
    less(left, right, out, rows, leftIfLess);
    for (int row = 0; row < rows; row++) {
      out[row] = right[row] ^ ((left[row] ^ right[row]) & -out[row]);
    }
  }
}
