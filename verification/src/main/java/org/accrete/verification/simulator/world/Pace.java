package org.accrete.verification.simulator.world;

import static org.accrete.verification.simulator.world.Timeline.MICROSECOND;
import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;

import org.accrete.verification.programs.Dice;

/**
 * How long things usually take in one simulation, in nanoseconds. Races hide in the ratios, so each
 * is drawn on its own. Facts may be very slow, so that a tiny query lasts for many generations.
 *
 * @param straggling how often something takes ten to a hundred times longer than usual
 */
public record Pace(
    long step, long task, long urgentFrame, long bulkFrame, long commit, double straggling) {
  /** A good local network and idle machines. */
  public static final Pace BRISK =
      new Pace(20 * MICROSECOND, MILLISECOND, 200 * MICROSECOND, MILLISECOND, MILLISECOND, 0);

  public static Pace draw(Dice dice) {
    return new Pace(
        dice.magnitude(10 * MICROSECOND, 2 * MILLISECOND),
        dice.magnitude(50 * MICROSECOND, 10 * MILLISECOND),
        dice.magnitude(50 * MICROSECOND, 3 * MILLISECOND),
        dice.magnitude(300 * MICROSECOND, 30 * MILLISECOND),
        dice.magnitude(300 * MICROSECOND, 20 * MILLISECOND),
        dice.oneOf(0.0, 0.002, 0.02));
  }

  /** One duration of a kind that usually takes this long. */
  long around(long usual, Dice dice) {
    long nanos = usual / 4 + dice.below(1024) * usual * 3 / 2048;
    return dice.chance(straggling)
        ? Math.min(nanos * dice.between(10, 100), Timeline.SECOND)
        : nanos;
  }
}
