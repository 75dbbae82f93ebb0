package org.accrete.core.columns;

import java.security.SecureRandom;
import java.util.Arrays;

/**
 * The hash of tables in memory. Anybody can choose keys that collide under {@link Hashing}, which
 * would make such a table quadratic. This one depends on numbers that each process draws at random.
 *
 * <p>So it may only decide where an entry lies in a table. Nothing may be stored, sent or ordered
 * by it, which also keeps simulations repeatable.
 */
public final class SecretHash {
  /** The hash of a key with no columns. */
  public static final long SEED;

  private static final long MULTIPLIER;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  static {
    SecureRandom random = new SecureRandom();
    SEED = random.nextLong();
    MULTIPLIER = random.nextLong() | 1;
  }

  private SecretHash() {}

  /** Extends a key's hash by one value. A symbol is hashed by its whole id. */
  public static long extend(long hash, long value) {
    long x = (hash ^ value) * GOLDEN_RATIO;
    x = (x ^ (x >>> 32)) * MULTIPLIER;
    x = (x ^ (x >>> 32)) * GOLDEN_RATIO;
    return x ^ (x >>> 32);
  }

  /** Extends {@code hashes[0..rows)} by one column each. */
  public static void extendAll(long[] hashes, long[] values, int rows) {
    for (int row = 0; row < rows; row++) {
      hashes[row] = extend(hashes[row], values[row]);
    }
  }

  /** Hashes the first {@code width} columns of the rows. */
  public static void ofRows(long[][] columns, int width, int rows, long[] hashes) {
    Arrays.fill(hashes, 0, rows, SEED);
    for (int column = 0; column < width; column++) {
      extendAll(hashes, columns[column], rows);
    }
  }

  public static int of(long value) {
    return (int) extend(SEED, value);
  }

  static long bytes(byte[] bytes, int from, int to) {
    long hash = extend(SEED, to - from);
    int start = from;
    for (; start + Long.BYTES <= to; start += Long.BYTES) {
      hash = extend(hash, (long) ColumnCodec.LONGS.get(bytes, start));
    }
    return start < to ? extend(hash, Hashing.lastWord(bytes, start, to)) : hash;
  }
}
