package org.accrete.verification.simulator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.accrete.core.env.Network.Traffic;
import org.accrete.verification.simulator.FullSizeMeter.Step;
import org.accrete.verification.simulator.FullSizeRun.Job;
import org.accrete.verification.simulator.FullSizeRun.Steady;
import org.accrete.verification.simulator.costs.SharedProcessors.Use;
import org.junit.jupiter.api.Test;

/** A few modelled machines. A run fails by itself if an answer is wrong. */
class FullSizeRunTest {
  @Test
  void steadyMachinesPayForRowsAtFullSizeAndBeginNoEpoch() {
    List<Step> steps = run(Steady.ALWAYS);
    Step load = steps.getFirst();
    Step paths = steps.getLast();
    // Two further copies of an edge take over 20 bytes, and 200 real machines sent 96.
    double loadBytes = load.bytes().values().stream().mapToDouble(bytes -> bytes).sum();
    assertTrue(loadBytes > 20 && loadBytes < 200, load.toString());
    // A quarter of the rows are reached, and five in six of those leave their node.
    assertEquals(12 * 0.25 * 5 / 6, paths.bytes().getOrDefault(Traffic.FACTS, 0.0), 1.5);
    assertEquals(0, paths.epochs());
    assertEquals(0, paths.percents().get(Use.STOLEN));
  }

  @Test
  void aSeedDecidesTheNoiseAndAllTimeIsCounted() {
    List<Step> steps = run(Steady.NEVER);
    assertEquals(steps, run(Steady.NEVER));
    for (Step step : steps) {
      assertTrue(step.percents().getOrDefault(Use.STOLEN, 0.0) > 1, step.toString());
      assertEquals(100, step.percents().values().stream().mapToDouble(share -> share).sum(), 0.01);
    }
  }

  private static List<Step> run(Steady steady) {
    ScenarioBatch.silenceNodes();
    try (FullSizeRun run =
        new FullSizeRun(new FullSizeRun.Settings(1, 6, 10_000_000, 2000, steady))) {
      return List.of(run.load(Job.PATHS).orElseThrow(), run.query(Job.PATHS));
    }
  }
}
