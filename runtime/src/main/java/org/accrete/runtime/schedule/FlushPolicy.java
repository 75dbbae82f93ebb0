package org.accrete.runtime.schedule;

import org.accrete.core.env.ClusterSize;
import org.accrete.runtime.port.RuntimeLimits;

/**
 * Decides when one worker sends the rows that it has buffered for one stage. Only time depends on
 * this, since every wave sends them too.
 *
 * <p>A flush is a packet to every node. If a worker flushed whenever it ran out of work, each
 * packet would lead to several smaller ones, until the processors did little else. So a worker
 * holds its rows until they are half of its share of all that <em>circulate</em>: those that are in
 * transit or due to fire anywhere, as the last wave counted them. The other half keeps the cluster
 * busy. A worker that gets less than its share holds them for as long as making that many would
 * have taken. A wide frontier thus takes about two flushes for each step of the recursion, and a
 * thin one is never held back.
 */
public final class FlushPolicy {
  /** A busy worker flushes after this many steps, so that a thin channel is not kept waiting. */
  private static final int STEPS_PER_FLUSH = 16;

  /** In a deep recursion the others soon run out of work without its rows. */
  private static final int STEPS_PER_FLUSH_IF_DEEP = 2;

  private static final double SHARE_HELD = 0.5;
  private static final int WAITS_PER_GENERATION = 50;

  private final long budgetPerFlush;
  private final long waitNanos;
  private final long longestPeriodNanos;
  private final double share;
  private long budgetSinceFlush;
  private long wantedRows;
  private long periodNanos;
  private long flushedNanos;
  private long idleSinceNanos;
  private boolean holds;

  /** What recent steps took and made. Each wave halves what the earlier ones added. */
  private long busyNanos;

  private long rowsMade;
  private long lastBufferedRows;

  /** The worker has this {@code share} of all partitions. */
  public FlushPolicy(RuntimeLimits limits, int members, double share, boolean isDeep) {
    this.share = share;
    // With relays, links gather small writes by themselves.
    int steps = STEPS_PER_FLUSH * (ClusterSize.hasManyDirectLinks(members) ? members / 2 : 1);
    boolean hurries = isDeep && ClusterSize.isSmall(members);
    budgetPerFlush = (long) (hurries ? STEPS_PER_FLUSH_IF_DEEP : steps) * limits.stepRows();
    waitNanos = waitNanos(limits);
    longestPeriodNanos =
        isDeep && members <= ClusterSize.MOST_DIRECTLY_LINKED ? limits.generationNanos() / 4 : 0;
  }

  /** Rows are held so long while nothing arrives, as happens when the frontier has shrunk. */
  public static long waitNanos(RuntimeLimits limits) {
    return limits.generationNanos() / WAITS_PER_GENERATION;
  }

  /** A wave has had everything sent, and says how many rows circulate. */
  public void onWave(long circulatingRows, long nowNanos) {
    wantedRows = (long) (SHARE_HELD * share * (double) circulatingRows);
    double nanosPerRow = rowsMade == 0 ? 0 : (double) busyNanos / (double) rowsMade;
    periodNanos = Math.min(longestPeriodNanos, (long) (nanosPerRow * (double) wantedRows));
    busyNanos /= 2;
    rowsMade /= 2;
    holds = false;
    flushed(nowNanos);
  }

  /** A step that did some work took so long. */
  public void worked(long nanos) {
    busyNanos += nanos;
  }

  /** Whether to flush now, after a step that had this budget. */
  public boolean isDue(int budgetRows, boolean idle, long bufferedRows, long nowNanos) {
    budgetSinceFlush += budgetRows;
    rowsMade += bufferedRows - lastBufferedRows;
    lastBufferedRows = bufferedRows;
    idleSinceNanos = holds ? idleSinceNanos : nowNanos;
    holds =
        idle
            && bufferedRows > 0
            && bufferedRows < wantedRows
            && (nowNanos - idleSinceNanos < waitNanos || nowNanos - flushedNanos < periodNanos);
    boolean due = idle ? !holds : budgetSinceFlush >= budgetPerFlush && bufferedRows >= wantedRows;
    budgetSinceFlush = due ? 0 : budgetSinceFlush;
    if (due && bufferedRows > 0) {
      flushed(nowNanos);
    }
    return due;
  }

  private void flushed(long nowNanos) {
    flushedNanos = nowNanos;
    lastBufferedRows = 0;
  }

  /** If so, the worker must step again within the {@link #waitNanos}. */
  public boolean holdsRows() {
    return holds;
  }
}
