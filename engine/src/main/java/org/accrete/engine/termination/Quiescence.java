package org.accrete.engine.termination;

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
public final class Quiescence {
  private @Nullable Tally quietBefore;

  /** Takes the next wave's findings, and says whether the work has ended. */
  public boolean observe(boolean idle, Tally tally) {
    boolean quiet = idle && tally.balanced();
    boolean ended = quiet && tally.equals(quietBefore);
    quietBefore = quiet ? tally : null;
    return ended;
  }

  /** Whether the next wave might settle it. */
  public boolean promising() {
    return quietBefore != null;
  }
}
