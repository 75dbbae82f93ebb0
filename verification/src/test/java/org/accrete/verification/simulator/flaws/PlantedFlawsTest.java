package org.accrete.verification.simulator.flaws;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import org.accrete.verification.simulator.RandomScenario;
import org.accrete.verification.simulator.Scenario;
import org.accrete.verification.simulator.ScenarioBatch;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each {@link Flaw} is caught by the check that it names. Any change to the code moves every
 * schedule, so no seed is recorded: a flaw names a series in which many seeds catch it.
 */
final class PlantedFlawsTest {
  private static final int MOST_SEEDS = 300;

  /** Several flaws are often caught by one scenario, which always runs the same way. */
  private static final Set<String> PASS_WITHOUT_A_FLAW = ConcurrentHashMap.newKeySet();

  @ParameterizedTest
  @MethodSource("org.accrete.verification.simulator.flaws.Flaw#all")
  @Execution(ExecutionMode.CONCURRENT)
  void isCaught(Flaw flaw, @TempDir Path scratch)
      throws IOException, ReflectiveOperationException, InterruptedException {
    ScenarioBatch.silenceNodes();
    try (FlawedBuild build = new FlawedBuild(flaw, scratch)) {
      Optional<String> caught =
          switch (flaw.catcher()) {
            case Catcher.Simulated(LongFunction<Scenario> nth) -> search(build, nth);
            case Catcher.Apart(Scenario scenario) -> build.failureApart(scenario);
            case Catcher.UnitTest test -> build.failure(test);
            case Catcher.Transcript transcript -> build.failure(transcript);
          };
      assertTrue(caught.isPresent(), flaw + " was not caught");
      System.out.println(flaw + ": " + caught.get());
    }
  }

  /** Otherwise a build whose halves did not fit would pass for one with a flaw. */
  @ParameterizedTest
  @ValueSource(strings = {"Hashing", "Optimizer", "SpillingStore", "WriteBuffer", "Leader"})
  @Execution(ExecutionMode.CONCURRENT)
  void anEditThatChangesNothingIsNotCaught(String type, @TempDir Path scratch) throws IOException {
    ScenarioBatch.silenceNodes();
    SourceEdit same = SourceEdit.edit(type, "class " + type + " ", "class " + type + " ");
    try (FlawedBuild build =
        new FlawedBuild(new Flaw(type, Catcher.seeds(RandomScenario::withFaults), same), scratch)) {
      for (long seed = 1; seed <= 2; seed++) {
        Scenario scenario = RandomScenario.withFaults(seed);
        assertEquals(scenario.run().verdict(), build.verdict(scenario));
      }
    }
  }

  /** The verdict on the first scenario that fails with the flaw, and must pass without it. */
  private static Optional<String> search(FlawedBuild build, LongFunction<Scenario> nth) {
    for (long seed = 1; seed <= MOST_SEEDS; seed++) {
      Scenario scenario = nth.apply(seed);
      String verdict = build.verdict(scenario);
      if (!verdict.contains("# passed")) {
        if (!PASS_WITHOUT_A_FLAW.contains(scenario.arguments())) {
          assertEquals(
              Optional.empty(),
              scenario.run().failure(),
              scenario.replayCommand() + " fails without the flaw too");
          PASS_WITHOUT_A_FLAW.add(scenario.arguments());
        }
        return Optional.of(verdict);
      }
    }
    return Optional.empty();
  }
}
