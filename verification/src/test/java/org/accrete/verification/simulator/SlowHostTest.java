package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.LargeCluster.up;
import static org.accrete.verification.simulator.world.Timeline.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.accrete.control.api.ClusterReport;
import org.accrete.control.api.ClusterService;
import org.accrete.control.port.NodeTuning;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.verification.simulator.world.SimulatedNetwork;
import org.accrete.verification.simulator.world.Timeline;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Whom a cluster evicts when the network of one host of many nodes stalls. */
class SlowHostTest {
  private static final int NODES = 150;
  private static final int NODES_PER_HOST = 25;

  private final LargeCluster large = new LargeCluster(NODES, NODES_PER_HOST, NodeTuning.DEFAULT);
  private final Timeline timeline = large.timeline;
  private final SimulatedCluster cluster = large.cluster;
  private final ClusterReport formed = large.form();
  private final List<SimulatedMachine> host = cluster.onHost(cluster.machines.getLast().host);

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aHostOfWhichOneNodeStillAnswersLosesNone() {
    SimulatedNetwork.LinkOutage outage = stall(host.subList(1, NODES_PER_HOST));
    pass(5 * SECOND);
    outage.heal();
    pass(5 * SECOND);
    assertEquals(formed.epoch(), large.ask(ClusterService::cluster).epoch());
  }

  @Test
  void nodesThatStaySilentAreEvictedAllTheSame() {
    List<SimulatedMachine> stalled = host.subList(20, NODES_PER_HOST);
    stall(stalled);
    assertEvictedWithin(9 * SECOND, stalled);
  }

  @Test
  void aSlowHostThatIsThenLostIsGivenNoExtraTime() {
    stall(host.subList(1, NODES_PER_HOST));
    pass(2 * SECOND);
    host.forEach(SimulatedMachine::losePower);
    assertEvictedWithin(2 * SECOND, host);
  }

  @Test
  void oneFrozenProcessDoesNotMakeItsHostSlow() {
    host.getLast().incarnation().orElseThrow().process().pause();
    assertEvictedWithin(2 * SECOND, List.of(host.getLast()));
  }

  /** Holds up all that these nodes send to other hosts. */
  private SimulatedNetwork.LinkOutage stall(List<SimulatedMachine> machines) {
    List<NodeId> stalled = ids(machines);
    List<NodeId> local = ids(host);
    return cluster.network.outage(
        (from, to) -> stalled.contains(from) && !local.contains(to),
        EnumSet.allOf(Traffic.class),
        SimulatedNetwork.BlockedFrames.HELD);
  }

  private void assertEvictedWithin(long nanos, List<SimulatedMachine> victims) {
    pass(nanos);
    List<NodeId> gone = new ArrayList<>(ids(cluster.machines));
    gone.removeAll(up(large.ask(ClusterService::cluster)));
    assertEquals(ids(victims), gone);
  }

  private static List<NodeId> ids(List<SimulatedMachine> machines) {
    return machines.stream().map(machine -> machine.id).toList();
  }

  private void pass(long nanos) {
    timeline.runUntil(() -> false, nanos);
  }
}
