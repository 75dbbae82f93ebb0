package org.accrete.verification.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The production code keeps every promise. The counts guard against seeds that do nothing. */
final class SimulationTest {
  @Test
  void thousandsOfRandomProgramsGiveTheReferenceAnswer() {
    Map<String, Long> counters = run(1_000, RandomScenario::calm);
    assertAtLeast(2_500, counters, "queries complete");
    assertAtLeast(100, counters, "queries failed");
  }

  @Test
  void everyPromiseHoldsUnderFaults() {
    Map<String, Long> counters = run(2_000, RandomScenario::withFaults);
    assertAtLeast(2_000, counters, "queries complete");
    assertAtLeast(1_000, counters, "recoveries");
    assertAtLeast(500, counters, "partial snapshots with rows");
    assertAtLeast(200, counters, "recoveries in stages planned with hubs");
    assertAtLeast(15, counters, "recoveries in stages planned again for a hub");
    assertAtLeast(10_000, counters, "blocks paged in");
    assertAtLeast(10_000, counters, "blocks paged out");
    assertAtLeast(500, counters, "queries submitted beside another");
    for (FaultType faultType : FaultType.values()) {
      if (faultType.isDrawn()) {
        assertAtLeast(20, counters, "faults: " + faultType);
      }
    }
  }

  @Test
  void everyPromiseHoldsWhenOneKindOfFaultRecurs() {
    assertAtLeast(250, run(250, RandomScenario::withEachFault), "queries complete");
  }

  @Test
  void everyPromiseHoldsWhenFaultsFallOnSeals() {
    Map<String, Long> counters = run(200, RandomScenario::ambush);
    assertAtLeast(400, counters, "queries complete");
    assertAtLeast(500, counters, "ambushes");
    assertAtLeast(200, counters, "recoveries in floods");
    assertAtLeast(200, counters, "recoveries in stages that unite links");
  }

  @Test
  void everyPromiseHoldsOnAwkwardGraphsWithSharedViewsAndSpills() {
    Map<String, Long> counters = run(72, seed -> new WideScenario(seed, seed > 60));
    assertAtLeast(108, counters, "queries complete");
    assertAtLeast(120, counters, "floods of cells");
    assertAtLeast(24, counters, "recoveries in floods");
    assertAtLeast(24, counters, "recoveries in stages that unite links");
    assertAtLeast(36, counters, "drops of views");
    assertAtLeast(24, counters, "appends beside a query");
    assertAtLeast(24, counters, "spilled blocks damaged");
  }

  @Test
  void everyPromiseHoldsForSmallQueries() {
    Map<String, Long> counters = run(150, RandomScenario::withSmallQueries);
    assertAtLeast(300, counters, "queries complete");
    assertAtLeast(150, counters, "small queries");
  }

  @Test
  void everyPromiseHoldsWhenStagesRunAsTasks() {
    Map<String, Long> counters = run(40, RandomScenario::withTasks);
    assertAtLeast(80, counters, "queries complete");
    assertAtLeast(300, counters, "stages run as tasks");
    assertAtLeast(30, counters, "recoveries");
  }

  @Test
  void aSeedAlwaysGivesTheSameRun() {
    LongStream.rangeClosed(1, 40)
        .parallel()
        .mapToObj(RandomScenario::withFaults)
        .forEach(scenario -> {
          ScenarioResult first = Simulation.run(scenario);
          ScenarioResult second = Simulation.run(scenario);
          assertEquals(first.trace(), second.trace(), scenario::replayCommand);
          assertEquals(first.fingerprint(), second.fingerprint(), scenario::replayCommand);
          assertNotEquals(0, first.fingerprint());
        });
  }

  /** Some orders of iteration, such as that of {@code Set.of}, change only with the process. */
  @Test
  void anotherProcessReplaysTheSameRuns() throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process replay =
        new ProcessBuilder(
                java,
                "-cp",
                System.getProperty("java.class.path"),
                SimulateCommand.class.getName(),
                "--seeds",
                "40")
            .redirectErrorStream(true)
            .start();
    long events = run(40, RandomScenario::withFaults).getOrDefault("events", 0L);
    String output = new String(replay.getInputStream().readAllBytes(), UTF_8);
    assertTrue(
        output.replaceAll("[^\\w\\n]", "").lines().anyMatch((events + "events")::equals),
        () -> events + " events here, but there:\n" + output);
  }

  private static Map<String, Long> run(int seeds, LongFunction<Scenario> scenario) {
    List<Scenario> scenarios = LongStream.rangeClosed(1, seeds).mapToObj(scenario).toList();
    ScenarioBatch batch =
        ScenarioBatch.run(scenarios, Runtime.getRuntime().availableProcessors(), _ -> {});
    assertEquals("", String.join("\n", batch.failures()));
    return batch.counters();
  }

  private static void assertAtLeast(long least, Map<String, Long> counters, String what) {
    assertTrue(
        counters.getOrDefault(what, 0L) >= least, () -> "too few " + what + " in " + counters);
  }
}
