package org.accrete.verification.simulator.costs;

import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.List;
import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.stream.Stream;
import org.accrete.verification.simulator.world.SimulatedProcess;
import org.accrete.verification.simulator.world.Timeline;

/**
 * The share of the processor time that each machine gets, second by second. It is fitted to an hour
 * of 200 virtual machines (journal/decisions/simulated-costs.md).
 *
 * <p>A machine's score is a sum of Gaussian AR(1) processes, with a variance of one in all. The
 * measured quantiles turn the score into a speed.
 */
public final class SpeedModel {
  /** An AR(1) process, whose correlation falls by a factor of e in so many seconds. */
  private record Component(double variance, double seconds) {
    DoubleSupplier start(Random random) {
      double kept = StrictMath.exp(-1 / seconds);
      double[] value = {random.nextGaussian()};
      return () -> {
        value[0] = kept * value[0] + Math.sqrt(1 - kept * kept) * random.nextGaussian();
        return Math.sqrt(variance) * value[0];
      };
    }
  }

  private static final List<Component> OF_EACH_MACHINE =
      List.of(
          new Component(0.06, 0.1),
          new Component(0.49, 14),
          new Component(0.19, 300),
          new Component(0.15, 10_000));
  private static final Component OF_ALL_MACHINES = new Component(0.11, 20);

  private static final double[] SCORES = {-4, -3, -2, -1.5, -1, -0.5, 0, 0.5, 1, 1.5};
  private static final double[] SPEEDS = {.09, .16, .27, .37, .54, .74, .86, .93, .98, 1};

  /** No sample shows a pause. This is the rate of evictions: six on 200 machines in 1,065 s. */
  private static final double SECONDS_BETWEEN_PAUSES = 200 * 1065 / 6.0;

  private static final long SHORTEST_PAUSE = 1500 * MILLISECOND;
  private static final long LONGEST_PAUSE = 4500 * MILLISECOND;

  private final Random seeds;
  private final long seedOfAll;
  private boolean steady;

  public SpeedModel(long seed) {
    seeds = new Random(seed);
    seedOfAll = seeds.nextLong();
  }

  /** One more machine's speeds, above 0 and up to 1, from the first second on. */
  public DoubleSupplier nextMachine() {
    Random random = new Random(seeds.nextLong());
    List<DoubleSupplier> parts =
        Stream.concat(
                OF_EACH_MACHINE.stream().map(component -> component.start(random)),
                Stream.of(OF_ALL_MACHINES.start(new Random(seedOfAll))))
            .toList();
    return () -> {
      double score = parts.stream().mapToDouble(DoubleSupplier::getAsDouble).sum();
      return steady ? 1 : speedAt(score);
    };
  }

  /** While it is steady, every machine has its full speed, and none pauses. */
  public void setSteady(boolean steady) {
    this.steady = steady;
  }

  /** From now on the process is paused now and then, whatever it does. */
  public void keepPausing(Timeline timeline, SimulatedProcess process) {
    pauseLater(timeline, process, new Random(seeds.nextLong()));
  }

  private void pauseLater(Timeline timeline, SimulatedProcess process, Random random) {
    long wait = (long) (-StrictMath.log(1 - random.nextDouble()) * SECONDS_BETWEEN_PAUSES * SECOND);
    long length = random.nextLong(SHORTEST_PAUSE, LONGEST_PAUSE);
    timeline.after(
        wait,
        () -> {
          if (!steady) {
            process.pause();
            timeline.after(length, process::resume);
          }
          timeline.after(length, () -> pauseLater(timeline, process, random));
        });
  }

  private static double speedAt(double score) {
    int above = 1;
    while (above < SCORES.length - 1 && SCORES[above] < score) {
      above++;
    }
    double part = (score - SCORES[above - 1]) / (SCORES[above] - SCORES[above - 1]);
    return SPEEDS[above - 1] + Math.clamp(part, 0, 1) * (SPEEDS[above] - SPEEDS[above - 1]);
  }
}
