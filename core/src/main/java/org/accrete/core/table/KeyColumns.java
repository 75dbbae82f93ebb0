package org.accrete.core.table;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.Type;

/** Some columns of a row, ready to be hashed as {@link Hashing#key} would. */
public final class KeyColumns {
  private final int[] columns;
  private final long[] portableBits;

  public KeyColumns(List<Type> types, List<Integer> columns) {
    this.columns = columns.stream().mapToInt(Integer::intValue).toArray();
    this.portableBits = columns.stream().mapToLong(c -> types.get(c).portableBits()).toArray();
  }

  /** The first {@code count} columns. */
  public static KeyColumns leading(List<Type> types, int count) {
    return new KeyColumns(types, IntStream.range(0, count).boxed().toList());
  }

  /** The columns' positions. Not to be changed. */
  public int[] columns() {
    return columns;
  }

  /** Hashes the rows {@code values[..][0..count)}. */
  public void hashAll(long[][] values, int count, long[] hashes) {
    Arrays.fill(hashes, 0, count, Hashing.SEED);
    for (int i = 0; i < columns.length; i++) {
      Hashing.extendAll(hashes, values[columns[i]], portableBits[i], count);
    }
  }

  /** One of {@code 2^bits} buckets. More bits refine the buckets and keep their order. */
  public static int bucket(long hash, int bits) {
    return (int) ((hash & 0xFFFFFFFFL) >>> (Integer.SIZE - bits));
  }

  /** The fewest bits that give at least this many buckets. */
  public static int bitsFor(int buckets) {
    return buckets <= 1 ? 0 : Integer.SIZE - Integer.numberOfLeadingZeros(buckets - 1);
  }
}
