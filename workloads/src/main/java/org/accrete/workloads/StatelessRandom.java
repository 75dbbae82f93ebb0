package org.accrete.workloads;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.accrete.core.columns.Hashing;

/** Random numbers with no state: the same position always gives the same. */
record StatelessRandom(long key) {
  static StatelessRandom of(long seed, String purpose) {
    return new StatelessRandom(mix(mix(seed) + Hashing.bytes(purpose.getBytes(UTF_8))));
  }

  /** 64 random bits. No two positions give the same, so this also turns indexes into sparse ids. */
  long bits(long position) {
    return mix(key + position * 0x9E3779B97F4A7C15L);
  }

  /** Uniform from 0 up to, but not including, {@code bound}. */
  long below(long position, long bound) {
    return Math.unsignedMultiplyHigh(bits(position), bound);
  }

  /** Uniform in (0, 1]. */
  double fraction(long position) {
    return ((bits(position) >>> 11) + 1) * 0x1p-53;
  }

  /**
   * SplitMix64's finaliser. It differs from the engine's hash, so ids tell nothing of placement.
   */
  private static long mix(long x) {
    x = (x ^ (x >>> 30)) * 0xBF58476D1CE4E5B9L;
    x = (x ^ (x >>> 27)) * 0x94D049BB133111EBL;
    return x ^ (x >>> 31);
  }
}
