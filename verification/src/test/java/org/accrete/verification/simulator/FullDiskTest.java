package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.accrete.control.api.ClusterReport;
import org.accrete.control.api.ClusterService;
import org.accrete.verification.programs.Dialect;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.verification.simulator.world.LatencyModel;
import org.accrete.verification.simulator.world.Timeline;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/**
 * One disk fills and stays full. The monitor is told of no fault, so it excuses no failed query and
 * no refused load.
 */
final class FullDiskTest {
  private final Timeline timeline = new Timeline();
  private final PromiseMonitor monitor =
      new PromiseMonitor(
          timeline, example -> DrillCluster.runFaultFree(DrillSettings.of(3), example), List::of);

  @RepeatedTest(60)
  void itCostsOnlyTimeAndTheNodeGetsItsPartitionsBack(RepetitionInfo repetition) {
    int seed = repetition.getCurrentRepetition();
    SeededRandom random = new SeededRandom(seed).fork();
    ClusterShape shape = new ClusterShape(random.between(3, 5), 1, 3, random.between(1, 2), 12);
    try (SimulatedCluster cluster =
        new SimulatedCluster(
            timeline,
            shape,
            LatencyModel.FAST,
            ScaledTunings.draw(random, shape, RandomScenario.calm(1)),
            random.fork())) {
      SimulatedClient client = new SimulatedClient(cluster, random.fork());
      SimulatedOperator operator = new SimulatedOperator(cluster, client, monitor);
      SimulatedMachine victim = random.pick(cluster.machines);
      cluster.machines.forEach(SimulatedMachine::start);
      await(operator.settle(60 * SECOND));
      timeline.after(random.logUniform(1, 300 * MILLISECOND), () -> fill(victim, seed % 2 == 0));

      SimulatedAnalyst analyst;
      do {
        Example example = Example.draw(random.fork(), Dialect.WHOLE, ExampleSize.DEEP);
        analyst =
            new SimulatedAnalyst(
                "a" + random.below(1 << 30), example, timeline, client, monitor, random);
        await(analyst.work(() -> true));
      } while (await(holdings(client, victim, _ -> true)) > 0 && timeline.now() < 120 * SECOND);
      await(holdings(client, victim, held -> held == 0));
      await(operator.settle(60 * SECOND));

      victim.disk.setFull(false);
      victim.incarnation().orElseThrow().memory().refuseToSpill(false);
      await(holdings(client, victim, held -> held > 0));
      await(operator.settle(60 * SECOND));
      await(analyst.audit());
      await(operator.deleteEverything(60 * SECOND));
    }
  }

  private static void fill(SimulatedMachine victim, boolean spilling) {
    victim.disk.setFull(true);
    victim.incarnation().orElseThrow().memory().refuseToSpill(spilling);
  }

  private static CompletableFuture<Integer> holdings(
      SimulatedClient client, SimulatedMachine machine, IntPredicate wanted) {
    return client
        .poll(
            "partitions to move",
            ClusterService::cluster,
            status -> wanted.test(heldBy(machine, status)))
        .thenApply(status -> heldBy(machine, status));
  }

  private static int heldBy(SimulatedMachine machine, ClusterReport status) {
    return status.nodes().stream()
        .filter(node -> node.id().equals(machine.id))
        .mapToInt(ClusterReport.NodeStatus::held)
        .sum();
  }

  private <T> T await(CompletableFuture<T> work) {
    assertTrue(timeline.runUntil(work::isDone, 120 * SECOND), "it never ends");
    timeline.runUntil(() -> false, MILLISECOND);
    return work.join();
  }
}
