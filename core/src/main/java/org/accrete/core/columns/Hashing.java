package org.accrete.core.columns;

import java.util.List;

/**
 * The hash that routes keys. Files on disk are laid out by it, so it must never change. Tables that
 * grow in memory use {@link SecretHash}.
 */
public final class Hashing {
  /** The hash of a key with no columns. */
  public static final long SEED = 0x243F6A8885A308D3L;

  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private Hashing() {}

  /** Extends a key's hash by one column's {@linkplain Type#portableBits portable bits}. */
  public static long extend(long hash, long bits) {
    long x = (hash ^ bits) * GOLDEN_RATIO;
    x = (x ^ (x >>> 32)) * 0xD6E8FEB86659FD93L;
    return x ^ (x >>> 32);
  }

  /** Hashes the given columns of one row. */
  public static long key(long[] row, List<Type> types, List<Integer> columns) {
    long hash = SEED;
    for (int column : columns) {
      hash = extend(hash, row[column] & types.get(column).portableBits());
    }
    return hash;
  }

  /** Extends {@code hashes[0..rows)} by one column each. */
  public static void extendAll(long[] hashes, long[] values, long portableBits, int rows) {
    for (int row = 0; row < rows; row++) {
      hashes[row] = extend(hashes[row], values[row] & portableBits);
    }
  }

  /** The hash of a key that is one number. No two numbers have the same. */
  public static long ofOne(long value) {
    return extend(SEED, value);
  }

  /** Undoes {@link #ofOne}. The factors are the inverses of those in {@link #extend}. */
  public static long invert(long hash) {
    long x = (hash ^ (hash >>> 32)) * 0xCFEE444D8B59A89BL;
    return (x ^ (x >>> 32)) * 0xF1DE83E19937733DL ^ SEED;
  }

  /** Replaces each of some values by {@link #ofOne} of it. */
  public static void hashEach(long[] values, int from, int to) {
    for (int i = from; i < to; i++) {
      values[i] = ofOne(values[i]);
    }
  }

  /** Undoes {@link #hashEach}. */
  public static void invertEach(long[] hashes, int from, int to) {
    for (int i = from; i < to; i++) {
      hashes[i] = invert(hashes[i]);
    }
  }

  /** Uses the high half of the hash, which leaves the low half to tables inside a partition. */
  public static int partition(long hash, int partitions) {
    return (int) (((hash >>> 32) * partitions) >>> 32);
  }

  /**
   * A number of {@code bits} bits, for a table in memory that can afford only one multiplication.
   */
  public static int slot(long value, int bits) {
    return (int) ((value * GOLDEN_RATIO) >>> (Long.SIZE - bits));
  }

  /** Hashes a symbol's bytes. */
  public static long bytes(byte[] bytes) {
    return bytes(bytes, 0, bytes.length);
  }

  static long bytes(byte[] bytes, int from, int to) {
    long hash = extend(SEED, to - from);
    int start = from;
    for (; start + Long.BYTES <= to; start += Long.BYTES) {
      hash = extend(hash, (long) ColumnCodec.LONGS.get(bytes, start));
    }
    return start < to ? extend(hash, lastWord(bytes, start, to)) : hash;
  }

  /** Fewer than eight bytes, as a number. */
  static long lastWord(byte[] bytes, int start, int to) {
    long word = 0;
    for (int i = to - 1; i >= start; i--) {
      word = word << 8 | (bytes[i] & 0xFF);
    }
    return word;
  }
}
