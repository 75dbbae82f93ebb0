package org.accrete.runtime.schedule;

import org.accrete.core.env.ClusterSize;
import org.accrete.runtime.port.RuntimeLimits;

/**
 * Decides when one worker sends the rows that it has buffered for one stage. Only time depends on
 * this, since every wave sends them too.
 *
 * <p>A flush is a packet to every node. If a worker flushed whenever it ran out of work, each
 * packet would lead to several smaller ones, until the processors did little else. So an idle
 * worker holds its rows until they are half of its share of all that <em>circulate</em>: those that
 * are in transit or due to fire anywhere, as the last wave counted them. The other half keeps the
 * cluster busy. A wide frontier thus takes about two flushes for each step of the recursion, and a
 * thin one is never held back.
 */
public final class FlushPolicy {
  /** A busy worker flushes after this many steps, so that a thin channel is not kept waiting. */
  private static final int STEPS_PER_FLUSH = 16;

  private static final double SHARE_HELD = 0.5;
  private static final int WAITS_PER_GENERATION = 50;

  private final long budgetPerFlush;
  private final long longestWaitNanos;
  private final double share;
  private long budgetSinceFlush;
  private long wantedRows;
  private long idleSinceNanos;
  private boolean holds;

  /** The worker has this {@code share} of all partitions. */
  public FlushPolicy(RuntimeLimits limits, int members, double share) {
    this.share = share;
    // With relays, links gather small writes by themselves.
    int steps = STEPS_PER_FLUSH * (ClusterSize.hasManyDirectLinks(members) ? members / 2 : 1);
    budgetPerFlush = (long) steps * limits.stepRows();
    longestWaitNanos = longestWaitNanos(limits);
  }

  /** How long rows are held while nothing arrives, as happens when the frontier has shrunk. */
  public static long longestWaitNanos(RuntimeLimits limits) {
    return limits.generationNanos() / WAITS_PER_GENERATION;
  }

  /** A wave has had everything sent, and says how many rows circulate. */
  public void onWave(long circulatingRows) {
    wantedRows = (long) (SHARE_HELD * share * (double) circulatingRows);
    holds = false;
  }

  /** Whether to flush now, after a step that had this budget. */
  public boolean isDue(int budgetRows, boolean idle, long bufferedRows, long nowNanos) {
    budgetSinceFlush += budgetRows;
    idleSinceNanos = holds ? idleSinceNanos : nowNanos;
    holds =
        idle
            && bufferedRows > 0
            && bufferedRows < wantedRows
            && nowNanos - idleSinceNanos < longestWaitNanos;
    boolean due = idle ? !holds : budgetSinceFlush >= budgetPerFlush && bufferedRows >= wantedRows;
    budgetSinceFlush = due ? 0 : budgetSinceFlush;
    return due;
  }

  /** If so, the worker must step again within the {@link #longestWaitNanos}. */
  public boolean holdsRows() {
    return holds;
  }
}
