package org.accrete.runtime.schedule;

import org.accrete.core.memory.Rows;
import org.accrete.runtime.port.RuntimeLimits;

/**
 * How large a {@link Slice} may become. A larger one has fewer partial aggregates for each row, but
 * they take more memory, and a crash repeats all of it.
 *
 * @param hubWork a window of keys that takes more work than this has a hub, however cheap its rows
 *     are
 */
public record SliceLimits(long rows, long nanos, long hubWork) {
  /**
   * The clock limits only aggregating. Among hundreds of nodes, sending this takes half a minute.
   */
  static final long MOST_BYTES = 1L << 30;

  /** A window of keys that takes longer has a hub. */
  static final long KEY_NANOS = 15_000_000_000L;

  /** After so long, its first rows show that well enough. Two pauses count for less. */
  static final long TELLING_NANOS = KEY_NANOS / 3;

  /** One that needs more memory has a hub too: its tables could not grow in one short step. */
  static final long MOST_KEY_BYTES = 256 << 20;

  /** One that needs more than this must reserve it, and has a hub if it is refused. */
  static final long SMALL_KEY_BYTES = 16 << 20;

  /** A slice that has taken this long is given up. */
  static final long OVERDUE_NANOS = 30_000_000_000L;

  /** A crash may repeat two slices: the one under way, and the last if it is not yet saved. */
  private static final int GENERATIONS = 150;

  public static SliceLimits of(RuntimeLimits limits) {
    long step = Math.max(limits.stepRows(), 4L * limits.vectorRows());
    return new SliceLimits(
        Math.min(Rows.MAX_ROWS, (long) limits.stepRows() * limits.stepRows()),
        GENERATIONS * limits.generationNanos(),
        2 * step * step);
  }
}
