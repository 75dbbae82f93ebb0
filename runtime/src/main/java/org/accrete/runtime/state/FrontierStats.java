package org.accrete.runtime.state;

/**
 * How far some workers have got through the stores that have a horizon, in ranks, and what they
 * have fired there since the last wave.
 *
 * @param least the lowest rank that is pending or was fired, whose consequences may be on their way
 * @param furthest the highest rank that was fired
 * @param superseded facts that had fired with a rank within the horizon, and then improved
 * @param held whether some worker has only facts beyond the horizon
 * @param byAge whether some store no longer fires by rank, and so is left out of the rest
 */
public record FrontierStats(
    long least, long furthest, long fired, long superseded, boolean held, boolean byAge) {
  public static final FrontierStats NONE =
      new FrontierStats(Long.MAX_VALUE, Long.MIN_VALUE, 0, 0, false, false);

  static final FrontierStats BY_AGE =
      new FrontierStats(Long.MAX_VALUE, Long.MIN_VALUE, 0, 0, false, true);

  public FrontierStats plus(FrontierStats other) {
    return new FrontierStats(
        Math.min(least, other.least),
        Math.max(furthest, other.furthest),
        fired + other.fired,
        superseded + other.superseded,
        held || other.held,
        byAge || other.byAge);
  }
}
