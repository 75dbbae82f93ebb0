package org.accrete.runtime.schedule;

import org.accrete.core.memory.Memory;
import org.accrete.core.memory.Rows;
import org.accrete.runtime.port.RuntimeLimits;

/**
 * How large a {@link Slice} may become. A larger one has fewer partial aggregates for each row, but
 * they take more memory, and a crash repeats all of it.
 *
 * @param hubWork a window of keys that takes more work than this has a hub. It is a few seconds'
 *     worth, but is not timed, or a pause would have a stage given up
 */
public record SliceLimits(long rows, long bytes, long nanos, long hubWork) {
  /** As long as a young stage goes without checkpoints, so a crash costs no more than there. */
  private static final int GENERATIONS = 200;

  /** All slices of a node take one part in this many of its memory. */
  private static final int MEMORY_DIVISOR = 3;

  /** For one of so many slices that a node may be working on at once. */
  public static SliceLimits of(RuntimeLimits limits, Memory memory, int sharers) {
    long step = Math.max(limits.stepRows(), 4L * limits.vectorRows());
    return new SliceLimits(
        Math.min(Rows.MAX_ROWS, (long) limits.stepRows() * limits.stepRows()),
        memory.pager().capacityBytes() / MEMORY_DIVISOR / sharers,
        GENERATIONS * limits.generationNanos(),
        2 * step * step);
  }
}
