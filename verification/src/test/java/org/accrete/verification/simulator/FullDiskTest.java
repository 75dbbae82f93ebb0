package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.accrete.control.api.ClusterStatus;
import org.accrete.control.api.Service;
import org.accrete.verification.programs.Dialect;
import org.accrete.verification.programs.Dice;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.Size;
import org.accrete.verification.simulator.world.Pace;
import org.accrete.verification.simulator.world.Timeline;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/**
 * One disk fills and stays full. The witness is told of no fault, so it excuses no failed query and
 * no refused load.
 */
final class FullDiskTest {
  private final Timeline timeline = new Timeline();
  private final Witness witness = new Witness(timeline);

  @RepeatedTest(60)
  void itCostsOnlyTimeAndTheNodeGetsItsShareBack(RepetitionInfo repetition) {
    int seed = repetition.getCurrentRepetition();
    Dice dice = new Dice(seed).fork();
    Layout layout = new Layout(dice.between(3, 5), 1, 3, dice.between(1, 2), 12);
    try (Cluster cluster =
        new Cluster(
            timeline, layout, Pace.BRISK, Tunings.draw(dice, layout, Setup.calm(1)), dice.fork())) {
      Client client = new Client(cluster, dice.fork());
      Operator operator = new Operator(cluster, client, witness);
      Machine victim = dice.pick(cluster.machines);
      cluster.machines.forEach(Machine::start);
      await(operator.settle(60 * SECOND));
      timeline.after(dice.magnitude(1, 300 * MILLISECOND), () -> fill(victim, seed % 2 == 0));

      Analyst analyst;
      do {
        Example example = Example.draw(dice.fork(), Dialect.WHOLE, Size.DEEP);
        analyst = new Analyst("a" + dice.below(1 << 30), example, timeline, client, witness, dice);
        await(analyst.work(() -> true));
      } while (await(holdings(client, victim, _ -> true)) > 0 && timeline.now() < 120 * SECOND);
      await(holdings(client, victim, held -> held == 0));
      await(operator.settle(60 * SECOND));

      victim.disk.setFull(false);
      victim.life().orElseThrow().memory().refuseToSpill(false);
      await(holdings(client, victim, held -> held > 0));
      await(operator.settle(60 * SECOND));
      await(analyst.audit());
      await(operator.clearOut(60 * SECOND));
    }
  }

  private static void fill(Machine victim, boolean spilling) {
    victim.disk.setFull(true);
    victim.life().orElseThrow().memory().refuseToSpill(spilling);
  }

  private static CompletableFuture<Integer> holdings(
      Client client, Machine machine, IntPredicate wanted) {
    return client
        .poll("a share", Service::cluster, status -> wanted.test(heldBy(machine, status)))
        .thenApply(status -> heldBy(machine, status));
  }

  private static int heldBy(Machine machine, ClusterStatus status) {
    return status.nodes().stream()
        .filter(node -> node.id().equals(machine.id))
        .mapToInt(ClusterStatus.NodeStatus::held)
        .sum();
  }

  private <T> T await(CompletableFuture<T> work) {
    assertTrue(timeline.runUntil(work::isDone, 120 * SECOND), "it never ends");
    timeline.runUntil(() -> false, MILLISECOND);
    return work.join();
  }
}
