package org.accrete.runtime.schedule;

import java.util.Arrays;

/**
 * How many facts of each firing source one worker must still fire one at a time, after an overdue
 * firing. It outlives epochs, or each would begin by giving up a vector of slow facts again.
 */
public final class VectorBackoff {
  private int[] factsBySource = new int[0];

  void begin(int source, int facts) {
    factsBySource = Arrays.copyOf(factsBySource, Math.max(factsBySource.length, source + 1));
    factsBySource[source] = facts;
  }

  /** Whether the source's next firing must be of one fact, which is then counted. */
  boolean takesOne(int source) {
    if (source >= factsBySource.length || factsBySource[source] == 0) {
      return false;
    }
    factsBySource[source]--;
    return true;
  }
}
