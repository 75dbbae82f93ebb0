package org.accrete.runtime.exchange;

import java.util.Arrays;

/**
 * What all the stages of one worker have unmerged at each node. Each stage has {@link
 * CreditWindows} of its own, and dozens of full windows would not fit in a slow node's heap. So
 * many stages share a few windows, as they share the processors that empty them.
 */
public final class SharedCredit {
  private static final int SHARED_WINDOWS = 3;

  private long[] spent = {};
  private int stages;

  /** Every node learns the same number, though not at the same moment. */
  public void setRunningStages(int stages) {
    this.stages = stages;
  }

  int runningStages() {
    return stages;
  }

  boolean isContended() {
    return stages > SHARED_WINDOWS;
  }

  boolean isSpent(int member, int windowBytes) {
    return spent[member] > (long) SHARED_WINDOWS * windowBytes;
  }

  void spend(int member, long bytes) {
    if (member >= spent.length) {
      spent = Arrays.copyOf(spent, member + 1);
    }
    spent[member] += bytes;
  }
}
