package org.accrete.benchmarks.contention;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The noise of a shared host, as stops of whole nodes. One or two nodes at a time run at 15 to 50%
 * of their speed, for 5 to 20 s, and some node is silent for 2 to 4 s about every 15 s.
 */
final class NoiseSchedule {
  /** The times are seconds from the start. Stops of one node may overlap. */
  record Stop(int node, double from, double to) {}

  private NoiseSchedule() {}

  /** A longer schedule from the same seed begins with the same stops. */
  static List<Stop> draw(long seed, int nodes, double seconds) {
    Random silences = new Random(seed);
    Random slowness = new Random(silences.nextLong());
    List<Stop> stops = new ArrayList<>();
    for (double at = silences.nextDouble(15); at < seconds; at += silences.nextDouble(10, 20)) {
      stops.add(new Stop(silences.nextInt(nodes), at, at + silences.nextDouble(2, 4)));
    }
    List<Integer> slow = List.of();
    for (double from = 0; from < seconds; ) {
      double to = from + slowness.nextDouble(5, 20);
      List<Integer> others =
          IntStream.range(0, nodes).boxed().collect(Collectors.toCollection(ArrayList::new));
      others.removeAll(slow);
      Collections.shuffle(others, slowness);
      slow = others.subList(0, Math.min(others.size(), slowness.nextInt(1, 3)));
      for (int node : slow) {
        double speed = slowness.nextDouble(0.15, 0.5);
        for (double at = from; at < to; ) {
          double length = slowness.nextDouble(0.02, 0.15);
          stops.add(new Stop(node, at, Math.min(at + length, to)));
          at += length / (1 - speed);
        }
      }
      from = to;
    }
    return stops;
  }
}
