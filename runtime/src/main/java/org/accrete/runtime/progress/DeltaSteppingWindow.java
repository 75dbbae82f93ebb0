package org.accrete.runtime.progress;

import org.accrete.runtime.state.FrontierStats;

/**
 * Keeps a stage whose values worsen at each step from running far ahead of its best unfinished
 * fact. Facts fire only within a window above that, which narrows while many of them are superseded
 * and widens while few are. It starts boundless, and on most large inputs it never holds anybody
 * back. A {@link SpeculationLimit} keeps it from opening again once the stage has wasted much.
 *
 * <p>If values improve at each step instead, as the lengths of longest paths do, the best fact is
 * the one furthest ahead. The window is then given up, and facts fire by age.
 *
 * <p>Invariant: when nothing has fired since the last wave, the best pending fact is within the
 * horizon. Facts beyond it merely stay pending, so termination and recovery need not know of it.
 */
final class DeltaSteppingWindow {
  private static final double BOUNDLESS = Double.POSITIVE_INFINITY;

  /** The fraction of firings that may be wasted. */
  private static final double WASTE = 0.2;

  /** So many in each partition may be wasted anyway: waiting for waves would cost more. */
  private static final double WASTE_PER_MILLISECOND = 1.5;

  /** Values must be improving if the frontier has moved back this much more often than on. */
  private static final int MOST_RETREATS = 8;

  /** A move of the horizon takes this many waves to show. */
  private static final int EAGER_WAVES = 4;

  /**
   * A firing shows as wasted only when the frontier comes near it. So a window widens in step with
   * the frontier, and not at each wave, of which many may pass until then.
   */
  private static final double GROWTH_PER_ADVANCE = 2;

  private final int partitions;
  private final SpeculationLimit limit;
  private long horizon = Long.MAX_VALUE;

  /**
   * How far the horizon lies beyond the best unfinished fact, which last had rank {@code least}.
   */
  private double width = BOUNDLESS;

  private long least = Long.MIN_VALUE;

  /** The last stretch beyond the horizon that turned out to hold no facts. */
  private double lastGap;

  /**
   * Firings that may be wasted, and those that were. Each wave halves what the earlier ones added.
   */
  private double tolerated;

  private double superseded;
  private long lastNanos;
  private int retreats;
  private int eagerWaves;

  /** It serves the stage in all its epochs, since a boundless start wastes much. */
  DeltaSteppingWindow(int partitions, long inputRows, long nowNanos) {
    limit = new SpeculationLimit(inputRows);
    this.partitions = partitions;
    lastNanos = nowNanos;
  }

  /** The highest rank that may fire. */
  long horizon() {
    return horizon;
  }

  boolean ordersByAge() {
    return retreats > MOST_RETREATS;
  }

  /** Whether workers are waiting for the next wave, or soon will be. */
  boolean binds() {
    return eagerWaves > 0;
  }

  /** A rewind moves the frontier back, which says nothing about the values. */
  void beginEpoch(long nowNanos) {
    retreats = ordersByAge() ? retreats : 0;
    lastNanos = nowNanos;
  }

  /** Rows {@code circulate} while any are in transit or due to fire. */
  void observe(FrontierStats frontier, boolean circulate, long nowNanos) {
    double millis = (double) (nowNanos - lastNanos) / 1e6;
    double allowance = WASTE_PER_MILLISECOND * partitions * millis;
    tolerated = tolerated / 2 + Math.max(WASTE * (double) frontier.fired(), allowance);
    superseded = superseded / 2 + (double) frontier.superseded();
    limit.account(frontier.fired(), frontier.wasted(), allowance);
    lastNanos = nowNanos;
    eagerWaves = Math.max(0, eagerWaves - 1);
    if (frontier.byAge() || ordersByAge()) {
      retreats = MOST_RETREATS + 1;
      horizon = Long.MAX_VALUE;
      return;
    } else if (frontier.least() == Long.MAX_VALUE && !frontier.held()) {
      return;
    } else if (limit.applies() && circulate && frontier.least() > horizon) {
      // The best fact is probably on its way, and the next best may lie far beyond it.
      eagerWaves = EAGER_WAVES;
      return;
    }
    limit.frontierIsAt(frontier.least());
    double used = distance(frontier.least(), frontier.furthest());
    boolean moves = frontier.fired() > 0 || frontier.least() != least;
    if (moves && (frontier.held() || used > width / 4)) {
      eagerWaves = EAGER_WAVES;
    }
    retreats =
        Math.max(-MOST_RETREATS, retreats + Integer.signum(Long.compare(least, frontier.least())));
    width = Math.min(adjusted(frontier, used), limit.widestWindow());

    least = frontier.least();
    long reach = least + (long) width;
    horizon = width >= 0x1p63 || reach < least ? Long.MAX_VALUE : reach;
  }

  /**
   * The next window. Too much waste narrows it, by half at most. It stays as it is while the
   * frontier does, and otherwise widens the faster the less is wasted.
   *
   * @param used how far beyond the best fact the furthest firing was
   */
  private double adjusted(FrontierStats frontier, double used) {
    // Two empty stretches in a row tell the scale of the ranks; one may be a source's zero.
    double gap = distance(horizon, frontier.least());
    double scale = Math.min(gap, lastGap);
    lastGap = gap > 0 ? gap : lastGap;
    double excess = superseded / (tolerated + 4);

    if (excess > 1) {

      superseded /= excess;
      double felt = used < width / 8 && frontier.fired() > partitions ? used : width;
      return felt * Math.max(0.5, 1 / Math.sqrt(excess));
    } else if (frontier.least() <= least) {
      return width;
    }
    double earned = Math.min(width, GROWTH_PER_ADVANCE * distance(least, frontier.least()));
    return Math.max(width + earned * StrictMath.pow(1 - excess, 4) + 0.5, scale);
  }

  private static double distance(long from, long to) {
    return Math.max(0, (double) to - (double) from);
  }
}
