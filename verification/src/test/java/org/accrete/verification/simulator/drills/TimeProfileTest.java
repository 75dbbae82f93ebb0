package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.accrete.control.api.TimeAnswers;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.core.time.Activity;
import org.accrete.core.time.Straggler;
import org.accrete.core.time.Tally;
import org.accrete.core.time.TimeTable;
import org.accrete.core.time.WorkPhases;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;
import org.accrete.verification.simulator.ScenarioResult;
import org.accrete.verification.simulator.world.SimulatedNetwork;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/** A query's profile shows the faults that it met. */
class TimeProfileTest {
  @Test
  void withoutFaultsNobodyWaitsForARecoveryOrLosesTime() {
    play(cluster -> {
      TimeTable table = profile(cluster, submit(cluster));
      assertEquals(cluster.nodes().size(), table.machines().size());
      assertEquals(0, share(table, Activity.WAITING_FOR_RECOVERY));
      assertEquals(0, share(table, Activity.WAITING_FOR_CHECKPOINT));
      assertEquals(0, share(table, Activity.STOLEN), 0.01);
      assertTrue(share(table, Activity.WAITING_FOR_COPY) > 0);
      assertTrue(table.whole().all().count(Tally.CHECKPOINT_BYTES) > 0);
    });
  }

  @Test
  void aSlowMachineIsNamedAsSuch() {
    play(cluster -> {
      NodeId slow = cluster.workers().getFirst();
      long query = submit(cluster);
      cluster.inject(FaultType.SLOW_PROCESSORS, slow, 60 * SECOND);
      Set<Straggler.Reason> slowness =
          Set.of(Straggler.Reason.SLOWER_MACHINE, Straggler.Reason.SPARED);
      assertEquals(
          List.of(slow),
          profile(cluster, query).rows().stream()
              .flatMap(row -> row.stragglers().stream())
              .filter(each -> slowness.contains(each.reason()))
              .map(Straggler::node)
              .distinct()
              .toList());
    });
  }

  @Test
  void aLostMachineIsLeftOutAndTheOthersWaitForTheRecovery() {
    play(cluster -> {
      NodeId lost = cluster.workers().getFirst();
      long query = submit(cluster);
      cluster.advance(20 * SECOND);
      cluster.destroy(List.of(lost));
      TimeTable table = profile(cluster, query);
      assertEquals(List.of(lost), table.unrecorded());
      assertTrue(share(table, Activity.WAITING_FOR_RECOVERY) > 0);
    });
  }

  @Test
  void checkpointsThatDoNotArriveAreWaitedFor() {
    play(cluster -> {
      long query = submit(cluster);
      cluster.advance(10 * SECOND);
      holdUp(cluster, Traffic.CHECKPOINTS, 40 * SECOND);
      assertTrue(share(profile(cluster, query), Activity.WAITING_FOR_CHECKPOINT) > 0.02);
    });
  }

  private static void holdUp(DrillCluster cluster, Traffic traffic, long nanos) {
    SimulatedNetwork.LinkOutage outage =
        cluster
            .network()
            .outage((_, _) -> true, EnumSet.of(traffic), SimulatedNetwork.BlockedFrames.HELD);
    cluster.advance(nanos);
    outage.heal();
  }

  private static double share(TimeTable table, Activity activity) {
    return table.whole().all().shares().share(activity);
  }

  private static long submit(DrillCluster cluster) {
    return cluster.submit(
        DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 3_000, 3_000), 15));
  }

  private static TimeTable profile(DrillCluster cluster, long query) {
    cluster.finish(query);
    WorkPhases work = cluster.ask(service -> service.phases(query));
    TimeAnswers answers =
        cluster.ask(service ->
            service.phases(query).thenCompose(now -> service.timeIn(now, Optional.empty())));
    return TimeTable.of(work, answers.members(), answers.byNode());
  }

  private static void play(Consumer<DrillCluster> script) {
    ScenarioResult result = new Drill("PROFILE", DrillSettings.slow(6), script).seeded(1).run();
    result.failure().ifPresent(Assertions::fail);
  }
}
