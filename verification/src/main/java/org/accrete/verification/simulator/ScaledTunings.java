package org.accrete.verification.simulator;

import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.port.NodeTuning;
import org.accrete.core.routing.RoutingPolicy;
import org.accrete.runtime.port.RuntimeLimits;
import org.accrete.storage.StorageTuning;
import org.accrete.verification.programs.SeededRandom;

/** Shrinks sizes at random, so that a few hundred rows meet the boundaries that billions would. */
final class ScaledTunings {
  private ScaledTunings() {}

  /** For a drill. No step has more rows than a {@link LatencyModel} charges time for. */
  static NodeTuning forDrills(long generationNanos) {
    return forDrills(generationNanos, 4, 256);
  }

  static NodeTuning forDrills(long generationNanos, int vectorRows, int chunkBytes) {
    RuntimeLimits usual = RuntimeLimits.standard();
    return new NodeTuning(
        HeartbeatSettings.DEFAULT,
        new PlannerThresholds(
            0,
            PlannerThresholds.DEFAULT.hubRows(),
            0,
            0,
            100_000,
            PlannerThresholds.DEFAULT.maxRequiredRatio()),
        StorageTuning.DEFAULT,
        RoutingPolicy.DEFAULT,
        new RuntimeLimits(
            vectorRows,
            32,
            256 << 10,
            8,
            1 << 20,
            chunkBytes,
            generationNanos,
            usual.firingNanos(),
            1 << 30));
  }

  static NodeTuning draw(SeededRandom random, ClusterShape shape, RandomScenario scenario) {
    boolean hurried = scenario.isStorm() || scenario.isRace();
    HeartbeatSettings usual = HeartbeatSettings.DEFAULT;
    long copiedRows = hurried ? 0 : random.oneOf(0, 0, 30, 300, 100_000);
    long hubRows = random.oneOf(2, 5, 20, 2_000);
    long wholeRows = random.oneOf(0, 20, 100_000);
    long propagatedEdges =
        scenario.isAmbush() ? random.oneOf(0, 8, 4_000) : random.oneOf(0, 100_000);
    long largeRows = scenario.isRace() ? 100_000 : random.oneOf(0, 100_000);
    PlannerThresholds thresholds =
        new PlannerThresholds(
            copiedRows, hubRows, wholeRows, propagatedEdges, largeRows, largeRows, 2048 * hubRows);
    boolean small = !shape.isLarge();
    int scale = scenario.isBulky() ? 100 : 1;
    return new NodeTuning(
        new HeartbeatSettings(
                usual.heartbeatNanos(),
                usual.silenceNanos(),
                small ? random.oneOf(1, 2, 32) : usual.fanOut(),
                usual.joinRequestNanos())
            .forCluster(shape.nodes(), HeartbeatSettings.DEFAULT.silenceNanos()),
        scenario.mode() == RandomScenario.Mode.TASKS ? thresholds.withTaskRows(0) : thresholds,
        StorageTuning.withChunksOf((int) random.logUniform(200L * scale, 100_000)),
        small && random.chance(0.4) ? new RoutingPolicy(0) : RoutingPolicy.DEFAULT,
        new RuntimeLimits(
            (int) random.logUniform(2L * scale, 1024),
            (int) random.logUniform(4L * scale, hurried ? 8 : 16_384),
            (int) random.logUniform(200L * scale, 4 << 20),
            (int) random.logUniform(1, 100),
            1 << 20,
            (int) random.logUniform(scenario.isStorm() ? 500 : 64L * scale, 100_000),
            small && !scenario.isBulky()
                ? random.logUniform(2_000_000, hurried ? 4_000_000 : 100_000_000)
                : 100_000_000,
            random.oneOf(0, 0, 1_000_000_000),
            1 << 30));
  }
}
