package org.accrete.verification.simulator.world;

import static org.accrete.verification.simulator.world.Timeline.MICROSECOND;
import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;

import org.accrete.core.env.Network.Traffic;
import org.accrete.verification.programs.SeededRandom;

/**
 * How long things usually take in one simulation, in nanoseconds. Races hide in the ratios, so each
 * is drawn on its own: waves may be slower than facts, and firing slower than checkpoints.
 *
 * @param wake from waking an agent until it steps
 * @param row for each unit of work that a step reports
 * @param straggling how often something takes ten to a hundred times longer than usual
 */
public record LatencyModel(
    long wake,
    long row,
    long task,
    long controlFrame,
    long waveFrame,
    long bulkFrame,
    long commit,
    double straggling) {

  /** A good local network and idle machines. */
  public static final LatencyModel FAST =
      new LatencyModel(
          20 * MICROSECOND,
          100,
          MILLISECOND,
          200 * MICROSECOND,
          200 * MICROSECOND,
          MILLISECOND,
          MILLISECOND,
          0);

  /** Rows take so long that a few thousand make a stage of minutes. */
  public static final LatencyModel SLOW_ROWS =
      FAST.with(2 * MILLISECOND, 20 * MILLISECOND, MILLISECOND, 0);

  /** The same on processors that others leave a tenth of. */
  public static final LatencyModel STARVED =
      FAST.with(20 * MILLISECOND, 200 * MILLISECOND, 10 * MILLISECOND, 0);

  /** Machines that are too busy to pass a wave on promptly. */
  public static final LatencyModel SLOW_WAVES =
      FAST.with(50 * MICROSECOND, 100 * MILLISECOND, MILLISECOND, 0);

  /** Facts and waves travel as quickly as workers wake. */
  public static final LatencyModel INSTANT =
      FAST.with(MICROSECOND, 30 * MICROSECOND, 30 * MICROSECOND, 0);

  private static final int MOST_ROWS_CHARGED = 64;

  /**
   * Draws one.
   *
   * @param backlogged whether firing must be much slower than waves, so that facts stay pending for
   *     several generations
   */
  public static LatencyModel draw(SeededRandom random, boolean backlogged) {
    return new LatencyModel(
        random.logUniform(10 * MICROSECOND, 300 * MICROSECOND),
        random.logUniform(backlogged ? 300 * MICROSECOND : 2 * MICROSECOND, MILLISECOND),
        random.logUniform(50 * MICROSECOND, 10 * MILLISECOND),
        random.logUniform(50 * MICROSECOND, 3 * MILLISECOND),
        random.logUniform(200 * MICROSECOND, (backlogged ? 2 : 10) * MILLISECOND),
        random.logUniform(100 * MICROSECOND, (backlogged ? 5 : 20) * MILLISECOND),
        random.logUniform(300 * MICROSECOND, 20 * MILLISECOND),
        random.oneOf(0.0, 0.002, 0.02));
  }

  /** Slow waves and quick facts, of which a few straggle behind the waves. */
  public static LatencyModel racing(SeededRandom random) {
    long hop = 500 * MICROSECOND;
    return new LatencyModel(
        hop / 25,
        random.logUniform(hop / 50, hop / 4),
        hop,
        hop,
        hop * random.between(2, 6),
        hop / 5,
        hop,
        0.05);
  }

  private LatencyModel with(long row, long waveFrame, long bulkFrame, double straggling) {
    return new LatencyModel(
        wake, row, task, controlFrame, waveFrame, bulkFrame, commit, straggling);
  }

  /** One duration of a kind that usually takes this long. */
  long around(long usual, SeededRandom random) {
    long nanos = usual / 4 + random.below(1024) * usual * 3 / 2048;
    return random.chance(straggling) ? Math.min(nanos * random.between(10, 100), SECOND) : nanos;
  }

  /** From a step that did this much work until the agent's next. */
  long step(int work, SeededRandom random) {
    return around(wake + row * Math.min(work, MOST_ROWS_CHARGED), random);
  }

  long frame(Traffic traffic, SeededRandom random) {
    return around(
        traffic == Traffic.WAVES ? waveFrame : traffic.urgent() ? controlFrame : bulkFrame, random);
  }
}
