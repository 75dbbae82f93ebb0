package org.accrete.runtime.progress.termination;

import org.jspecify.annotations.Nullable;

/**
 * Decides from successive waves that some kind of work has ended for good (Mattern's four
 * counters).
 *
 * <p>One wave proves nothing, because it visits workers at different times: a batch sent after its
 * sender was visited can cancel one received before its receiver was. But counts never fall, so if
 * a second wave, begun after the first ended, finds the same sums, then no worker's counts changed
 * between its two visits. At the moment between the waves every worker was therefore idle with
 * nothing on its way, and only a batch can make an idle worker busy.
 *
 * <p>The waves must be of one epoch, and each must have been answered for every partition.
 */
public final class TerminationDetector {
  private @Nullable BatchCounts quietBefore;

  /** Takes the next wave's findings, and says whether the work has ended. */
  public boolean observe(boolean idle, BatchCounts counts) {
    boolean quiet = idle && counts.balanced();
    boolean ended = quiet && counts.equals(quietBefore);
    quietBefore = quiet ? counts : null;
    return ended;
  }

  /** Whether the next wave might settle it. */
  public boolean awaitsConfirmation() {
    return quietBefore != null;
  }
}
