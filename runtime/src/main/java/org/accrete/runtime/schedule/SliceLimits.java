package org.accrete.runtime.schedule;

import org.accrete.core.memory.Rows;
import org.accrete.runtime.port.RuntimeLimits;

/**
 * How large a {@link Slice} may become. A larger one has fewer partial aggregates for each row, but
 * they take more memory, and a crash repeats all of it.
 *
 * @param hubWork a window of keys that takes more work than this has a hub. It is a few seconds'
 *     worth, but is not timed, or a pause would have a stage given up
 */
public record SliceLimits(long rows, long nanos, long hubWork) {
  /**
   * The clock limits only aggregating. Among hundreds of nodes, sending this takes half a minute.
   */
  static final long MOST_BYTES = 1L << 30;

  /** As long as a young stage goes without checkpoints, so a crash costs no more than there. */
  private static final int GENERATIONS = 200;

  public static SliceLimits of(RuntimeLimits limits) {
    long step = Math.max(limits.stepRows(), 4L * limits.vectorRows());
    return new SliceLimits(
        Math.min(Rows.MAX_ROWS, (long) limits.stepRows() * limits.stepRows()),
        GENERATIONS * limits.generationNanos(),
        2 * step * step);
  }
}
