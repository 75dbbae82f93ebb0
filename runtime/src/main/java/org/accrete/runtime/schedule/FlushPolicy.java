package org.accrete.runtime.schedule;

import org.accrete.core.env.Tune;
import org.accrete.runtime.exchange.Departures;
import org.accrete.runtime.port.RuntimeLimits;

/**
 * Decides when one worker sends the rows that it has buffered for one stage. Only time depends on
 * this, since waves count held rows as in transit, and none is held for long.
 *
 * <p>A flush is a packet to every node. If a worker flushed whenever it ran out of work, each
 * packet would lead to several smaller ones, until the processors did little else. So a node holds
 * its rows until they are most of its share of all that <em>circulate</em>: those that are in
 * transit or due to fire anywhere, as the last wave counted them. A wide frontier thus takes a few
 * flushes for each step of the recursion, and a thin one is never held back. When rows pile up at a
 * slow node, the others take longer to gather their share, so it gets fewer and larger frames.
 */
public final class FlushPolicy {
  /** A busy worker flushes after this many steps, so that a thin channel is not kept waiting. */
  private static final int STEPS_PER_FLUSH = 16;

  /** The longest wait is this fraction of the shortest generation, for each member. */
  private static final int WAITS_PER_GENERATION = 50;

  private static final int MOST_MEMBERS_WAITED_FOR = 200;

  /** No wait is more than this fraction of the evaluation's age, so a wrong one costs little. */
  private static final int AGE_PER_WAIT = 16;

  private final Departures departures;
  private final int worker;
  private final long budgetPerFlush;
  private final long leastWaitNanos;
  private final long longestWaitNanos;
  private final double share;
  private final long startNanos;
  private long budgetSinceFlush;
  private long wantedRows;
  private boolean holds;
  private boolean hurries;
  private long deadlineNanos;

  /** The worker's node has this {@code share} of all partitions. */
  public FlushPolicy(
      Departures departures,
      int worker,
      RuntimeLimits limits,
      int members,
      double share,
      long nowNanos) {
    this.departures = departures;
    this.worker = worker;
    this.share = share;
    startNanos = nowNanos;
    budgetPerFlush = (long) STEPS_PER_FLUSH * limits.stepRows();
    leastWaitNanos = limits.generationNanos() / WAITS_PER_GENERATION;
    longestWaitNanos = leastWaitNanos * Math.min(members, MOST_MEMBERS_WAITED_FOR);
  }

  /**
   * A wave says how many rows circulate. If it also bounds the ranks that may fire, the rows that
   * are held may be what everybody is waiting for.
   */
  public void onWave(long circulatingRows, boolean boundsRanks) {
    wantedRows = (long) (Tune.share * share * (double) circulatingRows);
    hurries = boundsRanks || Tune.wavesFlush;
  }

  /** Whether to flush now, after a step that had this budget. */
  public boolean isDue(int budgetRows, boolean idle, long bufferedRows, long nowNanos) {
    budgetSinceFlush += budgetRows;
    departures.hold(worker, bufferedRows);
    if (bufferedRows > 0 && !holds) {
      holds = true;
      long ofAge = (nowNanos - startNanos) / AGE_PER_WAIT;
      deadlineNanos = nowNanos + Math.clamp(ofAge, leastWaitNanos, longestWaitNanos);
      if (Tune.capMicros >= 0) {
        deadlineNanos = nowNanos + Tune.capMicros * 1000;
      }
    }
    boolean mayGo = idle || budgetSinceFlush >= budgetPerFlush;
    if (holds
        && (hurries
            || nowNanos - deadlineNanos >= 0
            || (mayGo && departures.heldRows() >= wantedRows))) {
      departures.call(worker);
    }
    hurries = false;
    boolean due = departures.awaits(worker) || (mayGo && !holds);
    holds &= !due;
    budgetSinceFlush = due ? 0 : budgetSinceFlush;
    return due;
  }

  /** How soon the worker must step again, so that the rows that it holds leave in time. */
  public long nanosToFlush(long nowNanos) {
    return holds ? Math.max(1, deadlineNanos - nowNanos) : Long.MAX_VALUE;
  }
}
