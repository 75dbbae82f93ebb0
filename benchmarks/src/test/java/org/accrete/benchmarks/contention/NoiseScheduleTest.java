package org.accrete.benchmarks.contention;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.accrete.benchmarks.contention.NoiseSchedule.Stop;
import org.junit.jupiter.api.Test;

class NoiseScheduleTest {
  private static final int SECONDS = 10_000;
  private final List<Stop> stops = NoiseSchedule.draw(1, 20, SECONDS);

  @Test
  void itTakesSixPercentFromTwentyNodesAndSilencesOneEveryFifteenSeconds() {
    double stopped = stops.stream().mapToDouble(stop -> stop.to() - stop.from()).sum();
    assertEquals(0.06, stopped / 20 / SECONDS, 0.005);
    long silences = stops.stream().filter(stop -> stop.to() - stop.from() >= 2).count();
    assertEquals(15, (double) SECONDS / silences, 1);
  }

  @Test
  void aSlowerBuildMeetsTheSameNoise() {
    assertTrue(stops.containsAll(NoiseSchedule.draw(1, 20, 100)));
  }
}
