package org.accrete.core.query;

import java.util.Collection;
import java.util.List;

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

  /**
   * The most that each may keep of these holdings for all of them to fit (max-min fairness), so
   * that only those who hold most give anything up.
   */
  public static long level(Collection<Long> holdings, long capacity) {
    List<Long> ascending = holdings.stream().sorted().toList();
    long left = capacity;
    for (int i = 0; i < ascending.size(); i++) {
      long even = left / (ascending.size() - i);
      if (ascending.get(i) > even) {
        return even;
      }
      left -= ascending.get(i);
    }
    return Long.MAX_VALUE;
  }
}
