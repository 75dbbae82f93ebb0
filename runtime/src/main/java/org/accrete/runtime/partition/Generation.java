package org.accrete.runtime.partition;

import org.accrete.runtime.port.Rewind;

/**
 * Generations are ints that rise through a stage's life, so that a stamp costs four bytes. The high
 * bits are the <em>attempt</em>, which is the epoch's place among the stage's rewinds, and the low
 * bits count ticks within it. All come after {@link Rewind#NOTHING}.
 */
public final class Generation {
  /** After every generation: what a partition covers once its stage is known to be finished. */
  public static final int EVERYTHING = Integer.MAX_VALUE - 2;

  private static final int TICK_BITS = 19;

  /** A stage that has been rewound this often can go no further. */
  public static final int MAX_ATTEMPTS = EVERYTHING >>> TICK_BITS;

  private Generation() {}

  public static int first(int attempt) {
    return attempt << TICK_BITS | 1;
  }

  public static int attempt(int generation) {
    return generation >>> TICK_BITS;
  }

  /** False only after about six days in one epoch. */
  public static boolean hasSuccessor(int generation) {
    return (generation + 1) >>> TICK_BITS == generation >>> TICK_BITS;
  }
}
