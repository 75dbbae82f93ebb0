package org.accrete.verification.simulator.flaws;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.LongStream;
import org.accrete.verification.simulator.Scenario;
import org.accrete.verification.simulator.ScenarioBatch;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The simulator catches each {@link Flaw}. Any change to the code moves every schedule, so no seed
 * is recorded here: the search goes on until one catches it.
 */
final class PlantedFlawsTest {
  private static final int MOST_SEEDS = 20_000;

  @ParameterizedTest
  @EnumSource
  @Execution(ExecutionMode.CONCURRENT)
  void isCaught(Flaw flaw, @TempDir Path scratch) throws IOException {
    ScenarioBatch.silenceNodes();
    int widest = 2 * Runtime.getRuntime().availableProcessors();
    Optional<Scenario> caught = Optional.empty();
    try (FlawedBuild build = new FlawedBuild(flaw, scratch)) {
      // Most are caught at once, so the batches begin small.
      for (long first = 1, batch; first <= MOST_SEEDS && caught.isEmpty(); first += batch) {
        batch = Math.min(2 * first, widest);
        caught =
            LongStream.range(first, first + batch)
                .parallel()
                .mapToObj(flaw::scenario)
                .filter(scenario -> !build.verdict(scenario).contains("# passed"))
                .findFirst();
      }
      assertTrue(caught.isPresent(), flaw + " was not caught");
      System.out.println(flaw + ": " + build.verdict(caught.get()));
    }
    assertEquals(
        Optional.empty(), caught.get().run().failure(), "that seed fails without the flaw too");
  }
}
