package org.accrete.workloads;

/**
 * A shuffle of the numbers below {@code size} that needs no memory. It mixes all numbers of as many
 * bits reversibly, and mixes again those that land outside the range (cycle walking).
 */
record Permutation(long size, StatelessRandom random) {
  private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int ROUNDS = 3;

  long at(long position) {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(size);
    long mask = (1L << bits) - 1;
    long value = position;
    do {
      for (int round = 0; round < ROUNDS; round++) {
        value = (value * ODD_MULTIPLIER + random.key()) & mask;
        value ^= value >>> (bits / 2 + 1);
      }
    } while (value >= size);
    return value;
  }
}
