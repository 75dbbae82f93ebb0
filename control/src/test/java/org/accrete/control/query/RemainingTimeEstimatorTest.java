package org.accrete.control.query;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Optional;
import org.accrete.control.state.RunningStage;
import org.accrete.core.plan.StagePlan;
import org.accrete.runtime.port.StageProgress;
import org.accrete.runtime.port.StageUsage;
import org.junit.jupiter.api.Test;

final class RemainingTimeEstimatorTest {
  private final RemainingTimeEstimator timeLeft = new RemainingTimeEstimator();
  private final RunningStage stage = stage(1);

  @Test
  void itFollowsTheRateAtWhichRowsAreRead() {
    timeLeft.observe(stage, progress(1, 1000), 0);
    assertEquals(Optional.empty(), timeLeft.secondsOf(stage));
    timeLeft.observe(stage, progress(1, 750), 10_000);
    assertEquals(Optional.of(30.0), timeLeft.secondsOf(stage));
    assertEquals(Optional.empty(), timeLeft.secondsOf(stage(2)));
  }

  @Test
  void itStartsAfreshAfterAFault() {
    timeLeft.observe(stage, progress(1, 1000), 0);
    timeLeft.observe(stage, progress(2, 400), 50_000);
    timeLeft.observe(stage, progress(2, 200), 52_000);
    assertEquals(Optional.of(2.0), timeLeft.secondsOf(stage));
  }

  private static RunningStage stage(long id) {
    StagePlan plan = new StagePlan("scan", List.of(), List.of(), List.of());
    return new RunningStage(1, id, "ada", plan, 0, 0, List.of(), Optional.empty());
  }

  private static StageProgress progress(long epoch, long pending) {
    return new StageProgress(
        epoch,
        StageProgress.Phase.RUNNING,
        epoch,
        pending,
        0,
        0,
        0,
        List.of(),
        List.of(),
        List.of(),
        StageUsage.NONE,
        List.of());
  }
}
