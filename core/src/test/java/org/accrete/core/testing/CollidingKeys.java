package org.accrete.core.testing;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.accrete.core.columns.Hashing;

/** What an attacker can work out from {@link Hashing}. */
public final class CollidingKeys {
  private static final long UNDO_FIRST = inverse(0x9E3779B97F4A7C15L);
  private static final long UNDO_SECOND = inverse(0xD6E8FEB86659FD93L);

  private CollidingKeys() {}

  /** One of many numbers whose hashes have a low half of zeros. */
  public static long number(long nth) {
    long hash = nth << 32;
    long x = (hash ^ hash >>> 32) * UNDO_SECOND;
    return (x ^ x >>> 32) * UNDO_FIRST ^ Hashing.SEED;
  }

  /** One of many symbols with one hash. */
  public static byte[] symbol(long nth) {
    return ByteBuffer.allocate(2 * Long.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putLong(nth)
        .putLong(Hashing.extend(Hashing.extend(Hashing.SEED, 2 * Long.BYTES), nth))
        .array();
  }

  private static long inverse(long odd) {
    return BigInteger.valueOf(odd).modInverse(BigInteger.ONE.shiftLeft(Long.SIZE)).longValue();
  }
}
