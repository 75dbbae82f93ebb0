package org.accrete.runtime.expression;

import java.util.function.LongBinaryOperator;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.ScalarOperator;

/** One operator on one type, applied down columns. With one operand, right is the same as left. */
interface ExpressionKernel {
  void apply(long[] left, long[] right, long[] out, int rows, RowErrors errors);

  /** An operator on one row's values. */
  interface Scalar {
    long apply(long left, long right, int row, RowErrors errors);
  }

  /** Costs a call for each row, so the common operators have loops of their own instead. */
  static ExpressionKernel checked(Scalar scalar) {
    return (left, right, out, rows, errors) -> {
      for (int row = 0; row < rows; row++) {
        out[row] = scalar.apply(left[row], right[row], row, errors);
      }
    };
  }

  /** As {@link #checked}, for an operator that cannot fail. */
  static ExpressionKernel total(LongBinaryOperator scalar) {
    return (left, right, out, rows, _) -> {
      for (int row = 0; row < rows; row++) {
        out[row] = scalar.applyAsLong(left[row], right[row]);
      }
    };
  }

  /**
   * The kernel of any operator with one or two operands.
   *
   * @param type of the first operand
   */
  static ExpressionKernel of(ScalarOperator operator, Type type, SymbolDictionary symbols) {
    return switch (operator) {
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO, POWER, NEGATE, ABS ->
          switch (type) {
            case NUMBER -> SignedKernels.of(operator);
            case UNSIGNED -> UnsignedKernels.of(operator);
            case FLOAT -> FloatKernels.of(operator);
            case SYMBOL -> throw undefined(operator);
          };
      case SQRT,
          CBRT,
          EXP,
          LOG,
          LOG2,
          LOG10,
          SIN,
          COS,
          TAN,
          ASIN,
          ACOS,
          ATAN,
          SINH,
          COSH,
          TANH,
          ASINH,
          ACOSH,
          ATANH,
          FLOOR,
          CEIL,
          ROUND,
          ATAN2,
          HYPOT ->
          MathKernels.of(operator);
      case BIT_AND -> total((left, right) -> left & right);
      case BIT_OR -> total((left, right) -> left | right);
      case BIT_XOR -> total((left, right) -> left ^ right);
      case BIT_NOT -> total((value, _) -> ~value);
      case SHIFT_LEFT -> total((value, count) -> value << count);
      case SHIFT_RIGHT ->
          type == Type.NUMBER
              ? total((value, count) -> value >> count)
              : of(ScalarOperator.SHIFT_RIGHT_UNSIGNED, type, symbols);
      case SHIFT_RIGHT_UNSIGNED -> total((value, count) -> value >>> count);
      case LOGICAL_AND -> total((left, right) -> left != 0 && right != 0 ? 1 : 0);
      case LOGICAL_OR -> total((left, right) -> left != 0 || right != 0 ? 1 : 0);
      case LOGICAL_XOR -> total((left, right) -> (left != 0) != (right != 0) ? 1 : 0);
      case LOGICAL_NOT -> total((value, _) -> value == 0 ? 1 : 0);
      case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, MIN, MAX ->
          new ComparisonKernels(type, symbols).of(operator);
      case TO_NUMBER -> ConversionKernels.of(type, Type.NUMBER, symbols);
      case TO_UNSIGNED -> ConversionKernels.of(type, Type.UNSIGNED, symbols);
      case TO_FLOAT -> ConversionKernels.of(type, Type.FLOAT, symbols);
      case TO_STRING -> ConversionKernels.of(type, Type.SYMBOL, symbols);
      case CAT -> checked(new SymbolKernels(symbols)::concatenate);
      case STRLEN -> total((symbol, _) -> symbols.length(symbol));
      case CONTAINS -> total(new SymbolKernels(symbols)::contains);
      case MATCH -> checked(new SymbolKernels(symbols)::match);
      case SORT_PREFIX -> RangeSearch.sortPrefix(type, symbols);
      case SUBSTR, RANGE_END, IF -> throw undefined(operator);
    };
  }

  static IllegalArgumentException undefined(ScalarOperator operator) {
    return new IllegalArgumentException("a plan applies " + operator + " to the wrong operands");
  }
}
