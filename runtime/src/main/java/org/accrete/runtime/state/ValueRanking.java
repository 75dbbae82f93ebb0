package org.accrete.runtime.state;

import org.accrete.core.columns.Type;
import org.accrete.core.plan.Store;

/**
 * Turns a merged value into a rank, where lower is better, so that one signed comparison serves
 * {@code min} and {@code max} of every numeric type.
 */
public record ValueRanking(long floatBits, long flippedBits) {
  public static ValueRanking of(Type type, Store.Merge merge) {
    long sign = type == Type.UNSIGNED ? Long.MIN_VALUE : 0;
    return new ValueRanking(
        type == Type.FLOAT ? Long.MAX_VALUE : 0, merge == Store.Merge.MIN ? sign : ~sign);
  }

  public long rank(long value) {
    return value ^ ((value >> 63) & floatBits) ^ flippedBits;
  }
}
