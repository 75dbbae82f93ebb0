package org.accrete.control.query;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.runtime.port.PipelineStats;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.StageProgress;
import org.accrete.runtime.port.StageUsage;
import org.junit.jupiter.api.Test;

/** A scan whose one rule drops every row that it joins. */
class ExplosionReviewTest {
  /** The fewest joins that are an explosion. */
  private static final long MANY = 2 * Long.highestOneBit(PlannerThresholds.DEFAULT.largeRows());

  private static final StagePlan PLAN =
      new StagePlan(
          "join",
          List.of(),
          List.of(),
          List.of(new Pipeline(0, List.of(), new Source.Scan(1, false, List.of()), List.of())));

  private final ExplosionReview review = new ExplosionReview();
  private final List<Long> asked = new ArrayList<>();
  private RunningStage stage =
      new RunningStage(
          1,
          1,
          "ada",
          PLAN,
          0,
          0,
          List.of(Rewind.start(1)),
          Optional.empty(),
          0,
          false,
          false,
          false,
          List.of());

  @Test
  void joinsBeforeARewindToTheStartDoNotCount() {
    observe(MANY / 2, false);
    stage = stage.withRewind(Rewind.start(2));
    observe(MANY / 2, true);
    observe(MANY / 2, true);
    // Only now does the leader hear of the survivors' last joins before the rewind.
    observe(MANY - 1, true);
    explodesOnlyAt(2 * MANY - 1);
  }

  @Test
  void joinsThatAreRedoneFromACheckpointDoNotCount() {
    observe(MANY - 10, false);
    stage = stage.withRewind(new Rewind(2, 5, 5, List.of(0)));
    observe(MANY - 10, true);
    observe(MANY, true);
    observe(MANY + 90, true);
    explodesOnlyAt(MANY + 100);
  }

  @Test
  void aNewLeaderDoesNotCountWhatMayHaveBeenRepeatedUnderTheLast() {
    stage = stage.withRewind(Rewind.start(2)).withRewind(new Rewind(3, 5, 5, List.of(0)));
    observe(MANY - 10, false);
    observe(MANY - 1, false);
    explodesOnlyAt(2 * MANY - 1);
  }

  private void explodesOnlyAt(long joined) {
    observe(joined - 1, false);
    assertEquals(List.of(), asked);
    observe(joined, false);
    assertEquals(List.of(MANY), asked);
  }

  private void observe(long joined, boolean redoing) {
    long epoch = stage.rewinds().getLast().epoch();
    StageProgress progress =
        new StageProgress(
            epoch,
            StageProgress.Phase.RUNNING,
            redoing ? epoch - 1 : epoch,
            0,
            0,
            0,
            0,
            0,
            List.of(new PipelineStats(joined, 0, 0)),
            List.of(),
            List.of(),
            StageUsage.NONE,
            List.of(),
            0,
            0);
    review.advance(
        stage,
        progress,
        SealedWork.none(1),
        PlannerThresholds.DEFAULT,
        joins -> {
          asked.addAll(joins.values());
          return CompletableFuture.completedFuture(false);
        });
  }
}
