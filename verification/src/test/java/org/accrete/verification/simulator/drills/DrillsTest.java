package org.accrete.verification.simulator.drills;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.LongStream;
import org.accrete.verification.simulator.ScenarioBatch;
import org.accrete.verification.simulator.ScenarioResult;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every drill passes, on several schedules. */
final class DrillsTest {
  private static final int SEEDS = 4;

  @ParameterizedTest
  @EnumSource
  @Execution(ExecutionMode.CONCURRENT)
  void passes(Drill drill) {
    ScenarioBatch.silenceNodes();
    List<String> failures =
        LongStream.rangeClosed(1, SEEDS)
            .parallel()
            .mapToObj(seed -> drill.seeded(seed).run())
            .filter(result -> result.failure().isPresent())
            .map(ScenarioResult::verdict)
            .toList();
    assertEquals(List.of(), failures, drill.name());
  }
}
