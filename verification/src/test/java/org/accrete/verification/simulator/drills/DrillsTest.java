package org.accrete.verification.simulator.drills;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.accrete.verification.simulator.ScenarioBatch;
import org.accrete.verification.simulator.ScenarioResult;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every drill passes, on several schedules and on those that it is known to have failed on. */
final class DrillsTest {
  private static final int SEEDS = 4;

  private static final Map<Drill, List<Long>> ONCE_FAILED =
      Map.of(
          Drill.RUN_OF_CRASHES_SHORT_OF_MEMORY,
          List.of(10L, 17L, 45L),
          Drill.RUN_OF_CRASHES_AMONG_QUERIES,
          List.of(6L),
          Drill.BLACKOUT_AMONG_QUERIES,
          List.of(16L),
          Drill.OWNER_AND_BACKUP_EMPTIED,
          List.of(13L, 26L));

  /** A seed of these takes several times as long as one of any other. */
  private static final Set<Drill> COSTLY =
      Set.of(
          Drill.PARTITIONS_RETURN_UNDER_LOAD,
          Drill.BLACKOUT_AMONG_QUERIES,
          Drill.RUN_OF_CRASHES_AMONG_QUERIES,
          Drill.RUN_OF_CRASHES_ON_24_NODES);

  @ParameterizedTest
  @EnumSource
  @Execution(ExecutionMode.CONCURRENT)
  void passes(Drill drill) {
    ScenarioBatch.silenceNodes();
    List<String> failures =
        Stream.concat(
                LongStream.rangeClosed(1, COSTLY.contains(drill) ? 1 : SEEDS).boxed(),
                ONCE_FAILED.getOrDefault(drill, List.of()).stream())
            .parallel()
            .map(seed -> drill.seeded(seed).run())
            .filter(result -> result.failure().isPresent())
            .map(ScenarioResult::verdict)
            .toList();
    assertEquals(List.of(), failures, drill.name());
  }
}
