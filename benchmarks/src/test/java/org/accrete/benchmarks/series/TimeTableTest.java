package org.accrete.benchmarks.series;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.accrete.benchmarks.series.MachineLimits.Measure;
import org.junit.jupiter.api.Test;

/** The table's arithmetic, on machines whose figures are known. */
class TimeTableTest {
  @Test
  void aSlowMachineIsTheTailAndALostOneIsLeftOut() {
    List<MachineSamples> machines = new ArrayList<>();
    IntStream.range(0, 9).forEach(number -> machines.add(machine("quick" + number, 10, 0, 40)));
    machines.add(machine("slow", 40, 75, 40));
    machines.add(machine("lost", 10, 0, 5));
    PhaseSamples phase = new PhaseSamples(machines, 0, 40_000);
    assertEquals(10, phase.machines());
    assertEquals("10, 10, 40", phase.finishes());
    assertEquals(92.5, phase.percent(Counter.COMPUTING), 1e-9);
    assertEquals(7.5, phase.percent(Counter.STOLEN), 1e-9);
    assertEquals("60, 15, 1.0x (slow, quick0, quick1)", phase.busiest());
  }

  @Test
  void theMachinesOfTheFirstTableGiveItsLimits() {
    Map<Measure, Double> figures =
        Map.of(
            Measure.CORES, 1.76,
            Measure.RATE_OF_ONE_THREAD, 73.0,
            Measure.RATE_OF_TWO_THREADS, 70.0,
            Measure.EMPTY_ROUND, 78.0);
    HardwareLimits limits = new HardwareLimits(List.of(new MachineLimits("any", figures)));
    assertEquals(
        List.of(90L, 25L, 60L, 43L, 25L),
        SeriesStep.MAIN_JOB.stream()
            .map(step ->
                new StepRecord(
                    step,
                    30_000_000_000L,
                    200,
                    0,
                    0,
                    0,
                    StepRecord.Outcome.EXACT,
                    "",
                    List.of(),
                    List.of()))
            .map(step -> Math.round(limits.leastSeconds(step).orElseThrow()))
            .toList());
  }

  /** One processor, which computes for so many seconds, and loses a share of those. */
  private static MachineSamples machine(String name, int busy, int stolenPercent, int seconds) {
    List<long[]> samples = new ArrayList<>();
    for (long second = 0; second <= seconds; second++) {
      long[] sample = new long[Counter.values().length];
      sample[Counter.MILLIS.ordinal()] = 1000 * second;
      sample[Counter.COMPUTING.ordinal()] = (100 - stolenPercent) * Math.min(second, busy);
      sample[Counter.STOLEN.ordinal()] = stolenPercent * Math.min(second, busy);
      sample[Counter.WAITING.ordinal()] = 100 * Math.max(0, second - busy);
      samples.add(sample);
    }
    return new MachineSamples(name, samples);
  }
}
