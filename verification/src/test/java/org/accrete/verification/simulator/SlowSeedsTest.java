package org.accrete.verification.simulator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Seeds whose queries once ended later than the checkers allow. */
final class SlowSeedsTest {
  @Test
  void endWithinTheDeadline() {
    ScenarioBatch.silenceNodes();
    List<String> failures =
        LongStream.of(200_483, 300_009, 500_657, 501_168)
            .parallel()
            .mapToObj(seed -> RandomScenario.ambush(seed).run())
            .filter(result -> result.failure().isPresent())
            .map(ScenarioResult::verdict)
            .toList();

    assertEquals(List.of(), failures);
  }

  @Test
  void soDoesOneWhoseAggregateIsNeverRead() {
    ScenarioBatch.silenceNodes();
    ScenarioResult result = RandomScenario.ambush(408).run();
    assertTrue(result.failure().isEmpty(), result::verdict);
  }

  @Test
  void aShortageFailsAQueryPromptlyDuringAPartition() {
    ScenarioBatch.silenceNodes();
    ScenarioResult result = RandomScenario.withFaults(9005).run();
    assertTrue(result.failure().isEmpty(), result::verdict);
  }
}
