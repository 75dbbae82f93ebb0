package org.accrete.base.columns;

import java.util.Arrays;
import java.util.HexFormat;

/**
 * An order-independent fingerprint of a set of rows: the wrapping sum of their hashes. The digest
 * of disjoint parts is the sum of theirs.
 */
public final class Digest {
  private Digest() {}

  /** One row's share. Pass a symbol as {@link Hashing#bytes} of its bytes. */
  public static long ofRow(long... values) {
    long hash = Hashing.SEED;
    for (long value : values) {
      hash = Hashing.extend(hash, value);
    }
    return hash;
  }

  public static long of(RowBlock block) {
    long[] hashes = new long[block.rows()];
    Arrays.fill(hashes, Hashing.SEED);
    for (int column = 0; column < block.columns().length; column++) {
      long[] values = block.columns()[column];
      if (block.types().get(column) == Type.SYMBOL) {
        values =
            Arrays.stream(values, 0, block.rows())
                .map(id -> Hashing.bytes(block.symbols().bytes(id)))
                .toArray();
      }
      Hashing.extendAll(hashes, values, -1L, block.rows());
    }
    long digest = 0;
    for (long hash : hashes) {
      digest += hash;
    }
    return digest;
  }

  /** The form that users see. */
  public static String format(long digest) {
    return HexFormat.of().toHexDigits(digest);
  }
}
