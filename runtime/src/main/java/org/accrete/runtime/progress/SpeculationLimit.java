package org.accrete.runtime.progress;

import java.util.Arrays;

/**
 * Bounds the waste of a whole stage, where the {@link DeltaSteppingWindow} only answers that of the
 * last few waves. Between two bursts of waste the window opens again, and the next burst repeats
 * every firing.
 *
 * <p>Each fact must fire once anyway, so nothing is limited until a share of all firings so far has
 * been superseded. From then on the window reaches only as far as the frontier has lately got in a
 * few moves. What fires is then about to be final, and the stage fires each fact about two and a
 * half times at most.
 */
final class SpeculationLimit {
  private static final double MOST_WASTE = 0.3;

  /**
   * So many firings for each row of input may be wasted before any is paid for. A large cluster
   * wastes millions before its first waves return, which is nothing beside the work ahead.
   */
  private static final double GRACE_PER_ROW = 0.02;

  private static final int MOVES = 8;

  /** The frontier's last ranks, oldest first. A wave that finds it where it was adds none. */
  private final long[] ranks = new long[2 * MOVES];

  private boolean hasRanks;

  /** Firings that were wasted beyond what is allowed. It is negative while there is credit. */
  private double debt;

  SpeculationLimit(long inputRows) {
    debt = -GRACE_PER_ROW * (double) inputRows;
  }

  /** The {@code allowance} is of firings that may be wasted because waiting would cost more. */
  void account(long fired, long wasted, double allowance) {
    debt += (double) wasted - MOST_WASTE * (double) fired - allowance;
  }

  void frontierIsAt(long rank) {
    if (!hasRanks) {
      Arrays.fill(ranks, rank);
      hasRanks = true;
    } else if (rank != ranks[ranks.length - 1]) {
      System.arraycopy(ranks, 1, ranks, 0, ranks.length - 1);
      ranks[ranks.length - 1] = rank;
    }
  }

  boolean applies() {
    return debt > 0;
  }

  /** A wave that misses the best fact sees too high a rank, so the least of several is used. */
  double widestWindow() {
    return applies() ? 2 * Math.max(0, leastFrom(MOVES) - leastFrom(0)) : Double.POSITIVE_INFINITY;
  }

  private double leastFrom(int first) {
    return (double) Arrays.stream(ranks, first, first + MOVES).min().orElseThrow();
  }
}
