package org.accrete.control.query;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.runtime.port.PipelineStats;
import org.accrete.runtime.port.StageProgress;
import org.accrete.runtime.port.StageUsage;
import org.junit.jupiter.api.Test;

/** A recursion whose one rule joins two stores. */
class EstimateReviewTest {
  private static final long FIRST = PlannerThresholds.DEFAULT.largeRows();

  private final Pipeline rule =
      new Pipeline(
          0,
          List.of(),
          new Source.Fired(0, List.of()),
          List.of(new Step.ProbeStore(0, 0, List.of(), List.of())));
  private final RunningStage stage =
      new RunningStage(
          1,
          1,
          "ada",
          new StagePlan("recursion", List.of(), List.of(), List.of(rule)),
          0,
          0,
          List.of(),
          Optional.empty(),
          0,
          false,
          false,
          false,
          List.of());
  private final EstimateReview review = new EstimateReview();

  @Test
  void aNewLeaderAsksOnlyWhenTheLastOneWouldHave() {
    review.inherit(stage);

    assertFalse(isDue(0));
    assertFalse(isDue(9 * FIRST));
    assertFalse(isDue(16 * FIRST));
    assertTrue(isDue(16 * FIRST + 1));
  }

  private boolean isDue(long joined) {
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
            List.of(new PipelineStats(joined, joined, joined)),
            List.of(),
            List.of(),
            StageUsage.NONE,
            List.of(),
            0,
            0);
    return review.isDue(stage, progress, SealedWork.none(1), PlannerThresholds.DEFAULT);
  }
}
