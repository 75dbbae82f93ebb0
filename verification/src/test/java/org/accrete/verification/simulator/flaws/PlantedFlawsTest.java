package org.accrete.verification.simulator.flaws;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.LongStream;
import org.accrete.verification.simulator.Campaign;
import org.accrete.verification.simulator.Setup;
import org.accrete.verification.simulator.Simulation;
import org.junit.jupiter.api.io.TempDir;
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
  void isCaught(Flaw flaw, @TempDir Path scratch) throws IOException {
    Campaign.silenceNodes();
    int batch = 2 * Runtime.getRuntime().availableProcessors();
    Optional<Setup> caught = Optional.empty();
    try (FlawedBuild build = new FlawedBuild(flaw, scratch)) {
      for (long first = 1; first <= MOST_SEEDS && caught.isEmpty(); first += batch) {
        caught =
            LongStream.range(first, first + batch)
                .parallel()
                .mapToObj(flaw::setup)
                .filter(setup -> !build.verdict(setup).endsWith("passed"))
                .findFirst();
      }
      assertTrue(caught.isPresent(), flaw + " was not caught");
      System.out.println(flaw + ": " + build.verdict(caught.get()));
    }
    assertEquals(
        Optional.empty(),
        Simulation.run(caught.get()).failure(),
        "that seed fails without the flaw too");
  }
}
