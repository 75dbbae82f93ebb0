package org.accrete.runtime.state;

import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.Countdown;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.Reduction;
import org.accrete.runtime.expression.ExactSum;

/** Computes a {@link Countdown}'s function of one group's values, the same in any order. */
final class GroupFold implements AutoCloseable {
  private final Countdown countdown;
  private final Type type;
  private final SymbolDictionary symbols;
  private final ExactSum sum;

  /** A quantile's values, as floats in their sortable form. */
  private final NativeArray unsorted;

  private int count;

  /** The least or greatest value. For a sum, the total until {@link #sum} has to take over. */
  private long held;

  private boolean isHeld;

  GroupFold(Countdown countdown, Type type, ScratchBuffers scratch) {
    this.countdown = countdown;
    this.type = type;
    symbols = scratch.symbols;
    sum =
        new ExactSum(
            type == Type.SYMBOL ? Type.NUMBER : type,
            countdown.function() == Countdown.Function.STDDEV
                ? Reduction.Function.STDDEV
                : Reduction.Function.SUM);
    unsorted = new NativeArray(scratch.factMemory);
  }

  void begin() {
    count = 0;
    held = 0;
    isHeld = true;
  }

  void add(long value) {
    switch (countdown.function()) {
      case COUNT -> {}
      case MIN -> held = count == 0 || compare(value, held) < 0 ? value : held;
      case MAX -> held = count == 0 || compare(value, held) > 0 ? value : held;
      case SUM -> {
        if (count == 0) {
          held = value;
        } else if (isHeld
            && type == Type.NUMBER
            && ((held ^ (held + value)) & (value ^ (held + value))) >= 0) {
          held += value;
        } else {
          addExactly(value);
        }
      }
      case MEAN, STDDEV -> addExactly(value);
      case QUANTILE -> {
        unsorted.reserve(count + 1);
        unsorted.set(count, Type.FLOAT.sortable(Values.ofFloat(asDouble(value))));
      }
    }
    count++;
  }

  private void addExactly(long value) {
    if (isHeld) {
      sum.clear();
      sum.add(held);
      isHeld = false;
    }
    sum.add(value);
  }

  /** Writes the value in this column, and the status in the next. */
  void writeTo(Rows results, int row, int column) {
    Countdown.Function function = countdown.function();
    long value = held;
    long status = 0;
    if (function == Countdown.Function.COUNT) {
      value = count;
    } else if (function != Countdown.Function.SUM
        && count < (function == Countdown.Function.STDDEV ? 2 : 1)) {
      value = type == Type.SYMBOL ? symbols.intern("") : 0;
      status = Countdown.NO_RESULT;
    } else if (function == Countdown.Function.QUANTILE) {
      double quantile = quantile();
      value = Double.isNaN(quantile) ? 0 : Values.ofFloat(quantile);
      status = Double.isNaN(quantile) ? EvaluationError.Kind.NOT_A_NUMBER.code() : 0;
    } else if (!isHeld) {
      sum.count(count);
      ExactSum.Result result = sum.result(Reduction.Function.valueOf(function.name()));
      value = result.value();
      status = result.errorCode();
    }
    results.set(row, column, value);
    results.set(row, column + 1, status);
  }

  private int compare(long left, long right) {
    return type == Type.SYMBOL
        ? symbols.compare(left, right)
        : Long.compare(type.sortable(left), type.sortable(right));
  }

  private double asDouble(long value) {
    if (type == Type.FLOAT) {
      return Double.longBitsToDouble(value);
    }
    // Halving keeps the lowest bit, so that the conversion rounds once.
    return type == Type.UNSIGNED && value < 0
        ? 2.0 * (double) (value >>> 1 | (value & 1))
        : (double) value;
  }

  /** Goes from the nearer end, as numpy does, unless the gap is infinite. */
  private double quantile() {
    double place = (count - 1) * countdown.fraction();
    double low = select((int) Math.floor(place));
    double high = select((int) Math.ceil(place));
    double share = place % 1;
    if (low == high) {
      return low;
    } else if (Double.isInfinite(high - low)) {
      return low * (1 - share) + high * share;
    }
    return share < 0.5 ? low + (high - low) * share : high - (high - low) * (1 - share);
  }

  /** The value of this rank, by Hoare's selection. A hash chooses the pivots. */
  private double select(int rank) {
    int from = 0;
    int to = count - 1;
    while (from < to) {
      long pivot =
          unsorted.get(from + Hashing.partition(Hashing.ofOne(to - (long) from), to - from + 1));
      int left = from;
      int right = to;
      while (left <= right) {
        while (unsorted.get(left) < pivot) {
          left++;
        }
        while (unsorted.get(right) > pivot) {
          right--;
        }
        if (left <= right) {
          long moved = unsorted.get(left);
          unsorted.set(left++, unsorted.get(right));
          unsorted.set(right--, moved);
        }
      }
      from = rank > right ? left : from;
      to = rank < left ? right : to;
    }
    return Double.longBitsToDouble(Type.FLOAT.sortable(unsorted.get(rank)));
  }

  @Override
  public void close() {
    unsorted.close();
  }
}
