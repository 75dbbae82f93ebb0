package org.accrete.verification.simulator.costs;

import static org.accrete.verification.simulator.world.Timeline.MICROSECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.verification.simulator.costs.SharedProcessors.Use;
import org.accrete.verification.simulator.world.Timeline;
import org.junit.jupiter.api.Test;

/** Holds the model to what was measured on 200 machines, with no node running. */
class CostModelTest {
  private static final int MACHINES = 200;
  private static final int HOUR = 3600;

  /** The model's bulk rate is a third too low, and its empty rounds are 29% too slow. */
  private static final double MOST_ERROR = 0.4;

  @Test
  void anHourOfSpeedsHasTheMeasuredSpreadAndMemory() {
    SpeedModel model = new SpeedModel(1);
    List<double[]> machines =
        Stream.generate(model::nextMachine)
            .limit(MACHINES)
            .map(speeds -> DoubleStream.generate(speeds).limit(HOUR).toArray())
            .toList();
    double[] all = machines.stream().flatMapToDouble(DoubleStream::of).sorted().toArray();
    assertEquals(0.79, DoubleStream.of(all).average().orElseThrow(), 0.03);
    assertEquals(0.25, all[all.length / 40], 0.05, "the speed that 2.5% are below");
    assertEquals(0.50, all[all.length * 12 / 100], 0.06, "the speed that 12% are below");
    assertEquals(0.87, correlation(machines, 1), 0.05);
    assertEquals(0.60, correlation(machines, 10), 0.05);
    assertEquals(0.35, correlation(machines, 30), 0.06);
    assertEquals(0.21, correlation(machines, 300), 0.06);
  }

  @Test
  void bareExchangesTakeAboutTheMeasuredTime() {
    assertEquals(1, new Exchanges().rounds(100, 0) / (100 * 0.078), MOST_ERROR, "empty rounds");
    assertEquals(1, new Exchanges().rounds(100, 400e3) / (100 * 0.117), MOST_ERROR, "full rounds");
    assertEquals(1, 500e6 / new Exchanges().allToAll(500e6) / 73e6, MOST_ERROR, "the bulk rate");
  }

  @Test
  void threadsShareTheCoresAndAllTimeIsCounted() {
    Timeline timeline = new Timeline();
    SharedProcessors processors = new SharedProcessors(timeline, () -> 0.5, 0);
    long[] doneAt = new long[4];
    IntStream.range(0, 4)
        .forEach(job ->
            processors.spend(
                Use.COMPUTING,
                (double) (job == 0 ? 2 * SECOND : SECOND),
                () -> doneAt[job] = timeline.now()));
    timeline.runUntil(() -> false, 10 * SECOND);
    assertEquals(4, doneAt[1] / 1e9, 0.2);
    assertEquals(6, doneAt[0] / 1e9, 0.2);
    assertEquals(5, processors.nanosOf(Use.COMPUTING) / 1e9, 0.001);
    assertEquals(5, processors.nanosOf(Use.STOLEN) / 1e9, 0.2);
    assertEquals(20, Stream.of(Use.values()).mapToLong(processors::nanosOf).sum() / 1e9, 0.001);
  }

  private static double correlation(List<double[]> machines, int lag) {
    double mean = machines.stream().flatMapToDouble(DoubleStream::of).average().orElseThrow();
    return covariance(machines, mean, lag) / covariance(machines, mean, 0);
  }

  private static double covariance(List<double[]> machines, double mean, int lag) {
    return machines.stream()
        .flatMapToDouble(speeds ->
            IntStream.range(lag, HOUR)
                .mapToDouble(second -> (speeds[second] - mean) * (speeds[second - lag] - mean)))
        .average()
        .orElseThrow();
  }

  /**
   * The trials of {@code bin/benchmark limits}: each machine goes on once it has heard all peers.
   */
  private static final class Exchanges {
    private static final int WIDTH = 20;

    private interface Peers {
      boolean includes(int step, int self, int peer);
    }

    private record Machine(NodeId id, NetworkThread outward, NetworkThread inward) {}

    private final Timeline timeline = new Timeline();
    private final SpeedModel speeds = new SpeedModel(1);
    private final List<Machine> machines =
        IntStream.range(0, MACHINES).mapToObj(this::machine).toList();
    private final int[] reached = new int[MACHINES];
    private final List<Long> ends = new ArrayList<>();
    private int[][] heard = new int[0][];
    private Peers peers = (_, _, _) -> true;
    private double bytes;

    private Machine machine(int number) {
      SharedProcessors processors =
          new SharedProcessors(timeline, speeds.nextMachine(), number * 7_654_321L);
      return new Machine(
          new NodeId("host" + number + ":1"),
          new NetworkThread(processors),
          new NetworkThread(processors));
    }

    double allToAll(double bytesOfEach) {
      return run(1, bytesOfEach);
    }

    double rounds(int count, double bytesOfEach) {
      peers =
          (step, self, peer) ->
              step % 2 == 0 ? self / WIDTH == peer / WIDTH : self % WIDTH == peer % WIDTH;
      return run(2 * count, bytesOfEach);
    }

    /** The seconds until the median machine is done. */
    private double run(int steps, double bytesOfEach) {
      bytes = bytesOfEach;
      heard = new int[MACHINES][steps];
      IntStream.range(0, MACHINES).forEach(this::send);
      assertTrue(timeline.runUntil(() -> ends.size() > MACHINES / 2, 100 * SECOND));
      return timeline.now() / 1e9;
    }

    private int[] peersOf(int self, int step) {
      return IntStream.range(1, MACHINES)
          .map(offset -> (self + offset) % MACHINES)
          .filter(peer -> peers.includes(step, self, peer))
          .toArray();
    }

    private void send(int self) {
      int step = reached[self];
      int[] all = peersOf(self, step);
      heard[self][step] -= all.length;
      for (int peer : all) {
        Machine from = machines.get(self);
        Machine to = machines.get(peer);
        double each = bytes / all.length;
        Runnable arrive =
            () -> to.inward().pay(from.id(), Traffic.PARTS, each, () -> hear(peer, step, 1));
        from.outward()
            .pay(to.id(), Traffic.PARTS, each, () -> timeline.after(300 * MICROSECOND, arrive));
      }
      hear(self, step, 0);
    }

    private void hear(int self, int step, int frames) {
      heard[self][step] += frames;
      if (step == reached[self] && heard[self][step] == 0) {
        if (++reached[self] == heard[self].length) {
          ends.add(timeline.now());
        } else {
          send(self);
        }
      }
    }
  }
}
