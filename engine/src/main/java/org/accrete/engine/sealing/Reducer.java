package org.accrete.engine.sealing;

import java.math.BigInteger;
import java.util.stream.IntStream;
import org.accrete.base.columns.Type;
import org.accrete.base.memory.Rows;
import org.accrete.language.plan.Fault;
import org.accrete.language.plan.Reduction;

/** Applies a {@link Reduction} to distinct rows that are grouped by their leading columns. */
final class Reducer {
  private final Reduction reduction;
  private final int[] key;
  private final int partition;
  private final Rows grouped;
  private final Rows reduced;
  private final ExactSum sum;

  private Reducer(Reduction reduction, int keyWidth, int partition, Rows grouped, Rows reduced) {
    this.reduction = reduction;
    this.key = IntStream.range(0, keyWidth).toArray();
    this.partition = partition;
    this.grouped = grouped;
    this.reduced = reduced;
    sum = new ExactSum(reduction.type());
  }

  /** Appends to {@code reduced}, keeping the groups' order. */
  static void reduce(Reduction reduction, int keyWidth, int partition, Rows grouped, Rows reduced) {
    Reducer reducer = new Reducer(reduction, keyWidth, partition, grouped, reduced);
    for (int start = 0; start < grouped.size(); ) {
      int end = reducer.accumulate(start);
      if (reduction.phase() == Reduction.Phase.PARTIAL) {
        reducer.putPartial(start);
      } else {
        reducer.putResult(start);
      }
      start = end;
    }
  }

  private int accumulate(int start) {
    sum.clear();
    int last = grouped.width() - 1;
    int row = start;
    for (; row < grouped.size() && grouped.agree(start, row, key); row++) {
      if (reduction.phase() == Reduction.Phase.TOTAL) {
        sum.addLimb((int) grouped.get(row, last - 1), grouped.get(row, last));
      } else {
        sum.count(1);
        if (reduction.function() != Reduction.Function.COUNT) {
          sum.add(grouped.get(row, last));
        }
      }
    }
    return row;
  }

  /** The partition's number keeps equal partials apart, and makes a repeated one count once. */
  private void putPartial(int group) {
    for (int limb = 0; limb < sum.limbs(); limb++) {
      if (sum.limb(limb) != 0) {
        put(group, partition, limb, sum.limb(limb));
      }
    }
  }

  private void putResult(int group) {
    boolean isMean = reduction.function() == Reduction.Function.MEAN;
    if (reduction.function() == Reduction.Function.COUNT) {
      put(group, sum.count(), 0);
    } else if (isMean || reduction.type() == Type.FLOAT) {
      double value = sum.dividedBy(isMean ? sum.count() : 1);
      putUnless(
          Double.isNaN(value), Fault.Kind.NOT_A_NUMBER, group, Double.doubleToLongBits(value));
    } else {
      BigInteger value = sum.integer();
      int room = reduction.type() == Type.UNSIGNED ? Long.SIZE : Long.SIZE - 1;
      putUnless(value.bitLength() > room, Fault.Kind.OVERFLOW, group, value.longValue());
    }
  }

  private void putUnless(boolean faulted, Fault.Kind fault, int group, long value) {
    put(group, faulted ? 0 : value, faulted ? fault.code() : 0);
  }

  private void put(int group, long... values) {
    int row = reduced.extend(1);
    for (int column : key) {
      reduced.set(row, column, grouped.get(group, column));
    }
    for (int i = 0; i < values.length; i++) {
      reduced.set(row, key.length + i, values[i]);
    }
  }
}
