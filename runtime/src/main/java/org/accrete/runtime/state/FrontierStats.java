package org.accrete.runtime.state;

/**
 * How far some workers have got through the stores that have a horizon, in ranks, and what they
 * have fired there since the last wave.
 *
 * @param least the lowest rank that is pending or was fired, whose consequences may be on their way
 * @param furthest the highest rank that was fired
 * @param superseded facts that had fired with a rank within the horizon, and then improved
 * @param wasted facts that had fired with any rank, and then improved
 * @param held whether some worker has only facts beyond the horizon
 * @param byAge whether some store no longer fires by rank, and so is left out of the rest
 * @param shortfall by how many pending facts floods fall short of what they aim at
 */
public record FrontierStats(
    long least,
    long furthest,
    long fired,
    long superseded,
    long wasted,
    boolean held,
    boolean byAge,
    long shortfall) {
  public static final FrontierStats NONE =
      new FrontierStats(Long.MAX_VALUE, Long.MIN_VALUE, 0, 0, 0, false, false);

  static final FrontierStats BY_AGE =
      new FrontierStats(Long.MAX_VALUE, Long.MIN_VALUE, 0, 0, 0, false, true);

  /** For a stage that has no flood. */
  public FrontierStats(
      long least,
      long furthest,
      long fired,
      long superseded,
      long wasted,
      boolean held,
      boolean byAge) {
    this(least, furthest, fired, superseded, wasted, held, byAge, 0);
  }

  public FrontierStats withShortfall(long facts) {
    return new FrontierStats(least, furthest, fired, superseded, wasted, held, byAge, facts);
  }

  public FrontierStats plus(FrontierStats other) {
    return new FrontierStats(
        Math.min(least, other.least),
        Math.max(furthest, other.furthest),
        fired + other.fired,
        superseded + other.superseded,
        wasted + other.wasted,
        held || other.held,
        byAge || other.byAge,
        shortfall + other.shortfall);
  }
}
