package org.accrete.control.query;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.core.plan.Hub;
import org.accrete.runtime.port.StageProgress;
import org.accrete.runtime.port.StageUsage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SkewPolicyTest {
  private static final Hub OF_A_SLICE = Hub.tooSlow("pairs", List.of(0));
  private static final Hub CROWDED = new Hub("reach", List.of(0), 7, 1L << 30, 0);

  @ParameterizedTest
  @CsvSource({"1, false", "8, true"})
  void aSlicesHubIsActedOnEvenWhereNoOtherIs(int workers, boolean isWatched) {
    StageProgress progress =
        new StageProgress(
            1,
            StageProgress.Phase.RUNNING,
            1,
            0,
            0,
            0,
            0,
            0,
            List.of(),
            List.of(),
            List.of(),
            StageUsage.NONE,
            List.of(OF_A_SLICE, CROWDED),
            0,
            0);
    SkewPolicy policy = new SkewPolicy(progress, workers, 0, isWatched);

    assertEquals(List.of(OF_A_SLICE), policy.worthSlicing(List.of(), PlannerThresholds.DEFAULT));
    assertEquals(List.of(), policy.worthSlicing(List.of(OF_A_SLICE), PlannerThresholds.DEFAULT));
  }
}
