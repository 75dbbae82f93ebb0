package org.accrete.control.query;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Optional;
import org.accrete.control.state.RunningStage;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Table;
import org.accrete.core.table.Statistics;
import org.accrete.runtime.port.PipelineStats;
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

  @Test
  void aQuickFirstPipelineIsSoonForgotten() {
    timeLeft.observe(stage, progress(1, 100_000), 0);
    for (int second = 1; second <= 20; second++) {
      timeLeft.observe(stage, progress(1, 1000 - 10L * second), 1000L * second);
    }
    assertEquals(Optional.of(80.0), timeLeft.secondsOf(stage));
  }

  @Test
  void aDeepRecursionHasAnEstimateOnlyWhileItSeals() {
    RunningStage deep = stage(1, StagePlan.Depth.DEEP);
    timeLeft.observe(deep, progress(1, 1000), 0);
    timeLeft.observe(deep, progress(1, 500), 5_000);
    assertEquals(Optional.empty(), timeLeft.secondsOf(deep));
    timeLeft.observe(deep, progress(1, StageProgress.Phase.SEALING, 0, 24), 10_000);
    timeLeft.observe(deep, progress(1, StageProgress.Phase.SEALING, 0, 18), 15_000);
    assertEquals(Optional.of(15.0), timeLeft.secondsOf(deep));
  }

  @Test
  void aCheapScanSaysNothingOfOneThatHasNotBegun() {
    Table table = new Table(7, List.of(), new Route.Anywhere(), List.of(), Statistics.counted(500));
    Pipeline scan = new Pipeline(0, List.of(), new Source.Scan(7, false, List.of()), List.of());
    StagePlan plan =
        new StagePlan(
            "scans",
            List.of(table),
            List.of(),
            List.of(scan, scan),
            StagePlan.Depth.SHALLOW,
            StagePlan.Recovery.RECOMPUTE);
    RunningStage scans = stage(1, plan);
    timeLeft.observe(scans, scanning(1000, 0), 0);
    timeLeft.observe(scans, scanning(600, 0), 1_000);
    assertEquals(Optional.empty(), timeLeft.secondsOf(scans));

    timeLeft.observe(scans, scanning(490, 1), 2_000);
    timeLeft.observe(scans, scanning(480, 2), 3_000);
    assertEquals(Optional.of(48.0), timeLeft.secondsOf(scans));
  }

  private static StageProgress scanning(long pending, long secondScanNanos) {
    List<PipelineStats> done =
        List.of(new PipelineStats(0, 0, 1), new PipelineStats(0, 0, secondScanNanos));
    return progress(1, StageProgress.Phase.RUNNING, pending, 24, done);
  }

  private static RunningStage stage(long id) {
    return stage(id, StagePlan.Depth.SHALLOW);
  }

  private static RunningStage stage(long id, StagePlan.Depth depth) {
    return stage(
        id,
        new StagePlan(
            "scan", List.of(), List.of(), List.of(), depth, StagePlan.Recovery.RECOMPUTE));
  }

  private static RunningStage stage(long id, StagePlan plan) {
    return new RunningStage(
        1, id, "ada", plan, 0, 0, List.of(), Optional.empty(), 0, false, false, false, List.of());
  }

  private static StageProgress progress(long epoch, long pending) {
    return progress(epoch, StageProgress.Phase.RUNNING, pending, 24);
  }

  private static StageProgress progress(
      long epoch, StageProgress.Phase phase, long pending, int unsealed) {
    return progress(epoch, phase, pending, unsealed, List.of());
  }

  private static StageProgress progress(
      long epoch, StageProgress.Phase phase, long pending, int unsealed, List<PipelineStats> done) {
    return new StageProgress(
        epoch,
        phase,
        epoch,
        pending,
        unsealed,
        0,
        0,
        0,
        done,
        List.of(),
        List.of(),
        StageUsage.NONE,
        List.of(),
        0,
        0);
  }
}
