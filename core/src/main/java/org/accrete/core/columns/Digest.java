package org.accrete.core.columns;

import java.util.Arrays;
import java.util.HexFormat;

/**
 * An order-independent fingerprint of a set of rows: the wrapping sum of their hashes. The digest
 * of disjoint parts is the sum of theirs.
 */
public final class Digest {
  private Digest() {}

  /** One row's term of the sum. Pass a symbol as {@link Hashing#bytes} of its bytes. */
  public static long ofRow(long... values) {
    long hash = Hashing.SEED;
    for (long value : values) {
      hash = Hashing.extend(hash, value);
    }
    return hash;
  }

  public static long of(RowBlock block) {
    return of(block, new long[block.rows()]);
  }

  /** The same, with {@code hashes} as room to work in. */
  public static long of(RowBlock block, long[] hashes) {
    Arrays.fill(hashes, Hashing.SEED);
    for (int column = 0; column < block.columns().length; column++) {
      long[] values = block.columns()[column];
      if (block.types().get(column) == Type.SYMBOL) {
        block.symbols().extendAll(hashes, values, block.rows());
      } else {
        Hashing.extendAll(hashes, values, -1L, block.rows());
      }
    }
    return sum(hashes, block.rows());
  }

  private static long sum(long[] hashes, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += hashes[i];
    }
    return sum;
  }

  /** The form that users see. */
  public static String format(long digest) {
    return HexFormat.of().toHexDigits(digest);
  }
}
