package org.accrete.core.query;

/**
 * How analysts share anything of fixed size: each may hold twice what is still free (the dynamic
 * threshold of Choudhury and Hahne). One analyst alone gets two thirds, and however many are
 * greedy, some room is left for one who holds nothing.
 */
public final class FairShare {
  private static final int TIMES_FREE = 2;

  private FairShare() {}

  /** Whether an analyst who holds {@code own} of the {@code total} in use may take more. */
  public static boolean allows(long own, long total, long capacity) {
    return own < TIMES_FREE * (capacity - total);
  }
}
