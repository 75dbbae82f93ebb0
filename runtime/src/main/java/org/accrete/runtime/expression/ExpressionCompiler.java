package org.accrete.runtime.expression;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.ScalarOperator;

/**
 * Compiles expressions. Intermediate values live on a stack of buffers, so memory grows with an
 * expression's depth and not with its size. Registers and constants are read where they are.
 */
final class ExpressionCompiler {
  /** A subexpression, and the buffer that it may fill. */
  private static final class Operand {
    private final CompiledExpression vector;
    private final long[] buffer;

    Operand(CompiledExpression vector, long[] buffer) {
      this.vector = vector;
      this.buffer = buffer;
    }

    long[] values(long[][] registers, int rows, RowErrors errors) {
      return vector.compute(registers, rows, buffer, errors);
    }
  }

  /** One value of a conditional. It means nothing in the rows whose test chooses the other. */
  private interface Choice {
    long[] values(long[][] registers, long[] tests, int rows, RowErrors errors);
  }

  private static final long[] NO_BUFFER = {};

  private final SymbolDictionary symbols;
  private final int maxRows;
  private final Map<Integer, long[]> stack = new HashMap<>();
  private final Map<Long, long[]> constants = new HashMap<>();

  ExpressionCompiler(SymbolDictionary symbols, int maxRows) {
    this.symbols = symbols;
    this.maxRows = maxRows;
  }

  /** Compiles an expression that may use the stack from {@code free} upwards. */
  CompiledExpression of(Expression expression, int free) {
    return switch (expression) {
      case Expression.Register(int index, _) -> (registers, _, _, _) -> registers[index];
      case Expression.Constant constant -> constant(constant.bits());
      case Expression.Text text -> constant(symbols.intern(text.text()));
      case Expression.Apply apply when apply.operator() == ScalarOperator.SUBSTR ->
          substring(apply, free);
      case Expression.Apply apply when apply.operator() == ScalarOperator.RANGE_END ->
          rangeEnd(apply.operands(), free);
      case Expression.Apply apply when apply.operator() == ScalarOperator.IF ->
          conditional(apply.operands(), free);
      case Expression.RangeOf range -> rangeOf(range, free);
      case Expression.Apply apply -> apply(apply, free);
      case Expression.OrElse orElse -> orElse(orElse, free);
      case Expression.ErrorCode errorCode -> errorCode(errorCode, free);
      case Expression.Raise raise -> raise(raise, free);
      case Expression.Hash hash -> hash(hash, free);
    };
  }

  /** What the buffers of the expressions compiled so far take. */
  long heapBytes() {
    return (long) (stack.size() + constants.size()) * maxRows * Long.BYTES;
  }

  private Operand operand(Expression expression, int slot) {
    long[] buffer =
        switch (expression) {
          case Expression.Register _, Expression.Constant _, Expression.Text _ -> NO_BUFFER;
          default -> stack.computeIfAbsent(slot, _ -> new long[maxRows]);
        };
    return new Operand(of(expression, slot + 1), buffer);
  }

  private CompiledExpression constant(long bits) {
    long[] values = constants.computeIfAbsent(bits, _ -> new long[maxRows]);
    Arrays.fill(values, bits);
    return (_, _, _, _) -> values;
  }

  private CompiledExpression apply(Expression.Apply apply, int free) {
    List<Expression> operands = apply.operands();
    ExpressionKernel kernel =
        ExpressionKernel.of(apply.operator(), operands.getFirst().type(), symbols);
    Operand first = operand(operands.getFirst(), free);
    Operand second = operands.size() == 1 ? null : operand(operands.get(1), free + 1);
    return (registers, rows, out, errors) -> {
      long[] left = first.values(registers, rows, errors);
      long[] right = second == null ? left : second.values(registers, rows, errors);
      kernel.apply(left, right, out, rows, errors);
      return out;
    };
  }

  private CompiledExpression substring(Expression.Apply apply, int free) {
    SymbolKernels kernels = new SymbolKernels(symbols);
    Operand text = operand(apply.operands().get(0), free);
    Operand start = operand(apply.operands().get(1), free + 1);
    Operand length = operand(apply.operands().get(2), free + 2);
    return (registers, rows, out, errors) -> {
      long[] texts = text.values(registers, rows, errors);
      long[] starts = start.values(registers, rows, errors);
      long[] lengths = length.values(registers, rows, errors);
      for (int row = 0; row < rows; row++) {
        out[row] = kernels.substring(texts[row], starts[row], lengths[row]);
      }
      return out;
    };
  }

  private CompiledExpression rangeEnd(List<Expression> bounds, int free) {
    Operand start = operand(bounds.get(0), free);
    Operand end = operand(bounds.get(1), free + 1);
    Operand step = bounds.size() > 2 ? operand(bounds.get(2), free + 2) : null;
    return (registers, rows, out, errors) -> {
      long[] starts = start.values(registers, rows, errors);
      long[] ends = end.values(registers, rows, errors);
      long[] steps = step == null ? null : step.values(registers, rows, errors);
      for (int row = 0; row < rows; row++) {
        double from = Double.longBitsToDouble(starts[row]);
        double to = Double.longBitsToDouble(ends[row]);
        double by = steps == null ? (from < to ? 1 : -1) : Double.longBitsToDouble(steps[row]);
        out[row] =
            MathKernels.isStepTooSmall(from, to, by)
                ? errors.raise(row, EvaluationError.Kind.STEP_TOO_SMALL)
                : ends[row];
      }
      return out;
    };
  }

  private CompiledExpression conditional(List<Expression> operands, int free) {
    Operand test = operand(operands.get(0), free);
    Choice then = choice(operands.get(1), true, free + 1);
    Choice otherwise = choice(operands.get(2), false, free + 2);
    RowErrors ofThen = new RowErrors(maxRows);
    RowErrors ofOtherwise = new RowErrors(maxRows);
    return (registers, rows, out, errors) -> {
      ofThen.clear();
      ofOtherwise.clear();
      long[] holds = test.values(registers, rows, errors);
      long[] thens = then.values(registers, holds, rows, ofThen);
      long[] otherwises = otherwise.values(registers, holds, rows, ofOtherwise);
      for (int row = 0; row < rows; row++) {
        errors.inherit(row, holds[row] != 0 ? ofThen : ofOtherwise);
        out[row] = holds[row] != 0 ? thens[row] : otherwises[row];
      }
      return out;
    };
  }

  /** A symbol stays in the dictionary, so none is made for a row that does not choose it. */
  private Choice choice(Expression value, boolean ifTestHolds, int slot) {
    Operand operand = operand(value, slot);
    if (!makesSymbols(value)) {
      return (registers, _, rows, errors) -> operand.values(registers, rows, errors);
    }
    List<Integer> read = value.registers().stream().distinct().toList();
    RowErrors met = new RowErrors(maxRows);
    return (registers, tests, rows, errors) -> {
      int[] chosen =
          IntStream.range(0, rows).filter(row -> (tests[row] != 0) == ifTestHolds).toArray();
      long[][] gathered = new long[registers.length][];
      for (int register : read) {
        gathered[register] =
            Arrays.stream(chosen).mapToLong(row -> registers[register][row]).toArray();
      }
      met.clear();
      long[] values = operand.values(gathered, chosen.length, met);
      // Backwards, since the values may lie in the same buffer.
      for (int at = chosen.length - 1; at >= 0; at--) {
        operand.buffer[chosen[at]] = values[at];
        if (met.has(at)) {
          errors.raise(chosen[at], EvaluationError.Kind.ofCode(met.code(at)));
        }
      }
      return operand.buffer;
    };
  }

  private static boolean makesSymbols(Expression expression) {
    return expression instanceof Expression.Apply apply
        && (apply.type() == Type.SYMBOL
            || apply.operands().stream().anyMatch(ExpressionCompiler::makesSymbols));
  }

  private CompiledExpression rangeOf(Expression.RangeOf range, int free) {
    Operand[] operands = new Operand[range.operands().size()];
    Arrays.setAll(operands, at -> operand(range.operands().get(at), free + at));
    RangeSearch search = new RangeSearch(range);
    long[][] keys = new long[operands.length][];
    return (registers, rows, out, errors) -> {
      Arrays.setAll(keys, at -> operands[at].values(registers, rows, errors));
      search.label(keys, rows, out);
      return out;
    };
  }

  private CompiledExpression orElse(Expression.OrElse orElse, int free) {
    CompiledExpression preferred = of(orElse.operand(), free);
    Operand fallback = operand(orElse.fallback(), free);
    RowErrors caught = new RowErrors(maxRows);
    RowErrors ofFallback = new RowErrors(maxRows);
    return (registers, rows, out, errors) -> {
      caught.clear();
      preferred.computeInto(registers, rows, out, caught);
      if (caught.any()) {
        ofFallback.clear();
        long[] fallbacks = fallback.values(registers, rows, ofFallback);
        for (int row = 0; row < rows; row++) {
          if (caught.has(row)) {
            out[row] = fallbacks[row];
            errors.inherit(row, ofFallback);
          }
        }
      }
      return out;
    };
  }

  private CompiledExpression errorCode(Expression.ErrorCode expression, int free) {
    CompiledExpression tried = of(expression.operand(), free);
    RowErrors caught = new RowErrors(maxRows);
    return (registers, rows, out, _) -> {
      caught.clear();
      tried.compute(registers, rows, out, caught);
      for (int row = 0; row < rows; row++) {
        out[row] = caught.code(row);
      }
      return out;
    };
  }

  private CompiledExpression raise(Expression.Raise raise, int free) {
    Operand code = operand(raise.code(), free);
    CompiledExpression value = of(raise.operand(), free);
    return (registers, rows, out, errors) -> {
      long[] codes = code.values(registers, rows, errors);
      for (int row = 0; row < rows; row++) {
        if (codes[row] != 0 && !errors.has(row)) {
          errors.raise(row, EvaluationError.Kind.ofCode(codes[row]));
        }
      }
      return value.compute(registers, rows, out, errors);
    };
  }

  private CompiledExpression hash(Expression.Hash hash, int free) {
    Operand[] columns =
        hash.operands().stream().map(each -> operand(each, free)).toArray(Operand[]::new);
    long[] portableBits =
        hash.operands().stream().mapToLong(each -> each.type().portableBits()).toArray();
    return (registers, rows, out, errors) -> {
      Arrays.fill(out, 0, rows, Hashing.SEED);
      for (int column = 0; column < columns.length; column++) {
        long[] values = columns[column].values(registers, rows, errors);
        Hashing.extendAll(out, values, portableBits[column], rows);
      }
      return out;
    };
  }
}
