package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.Crowd.up;
import static org.accrete.verification.simulator.world.Timeline.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.accrete.base.world.Network.Traffic;
import org.accrete.base.world.NodeId;
import org.accrete.control.api.ClusterStatus;
import org.accrete.control.api.Service;
import org.accrete.control.port.Tuning;
import org.accrete.verification.simulator.world.SimulatedNetwork;
import org.accrete.verification.simulator.world.Timeline;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Whom a cluster evicts when the network of one host of many nodes stalls. */
class SlowHostTest {
  private static final int NODES = 150;
  private static final int NODES_PER_HOST = 25;

  private final Crowd crowd = new Crowd(NODES, NODES_PER_HOST, Tuning.DEFAULT);
  private final Timeline timeline = crowd.timeline;
  private final Cluster cluster = crowd.cluster;
  private final ClusterStatus formed = crowd.form();
  private final List<Machine> host = cluster.onHost(cluster.machines.getLast().host);

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aHostOfWhichOneNodeStillAnswersLosesNone() {
    SimulatedNetwork.Cut cut = stall(host.subList(1, NODES_PER_HOST));
    pass(5 * SECOND);
    cut.heal();
    pass(5 * SECOND);
    assertEquals(formed.epoch(), crowd.ask(Service::cluster).epoch());
  }

  @Test
  void nodesThatStaySilentAreEvictedAllTheSame() {
    List<Machine> stalled = host.subList(20, NODES_PER_HOST);
    stall(stalled);
    assertEvictedWithin(9 * SECOND, stalled);
  }

  @Test
  void aSlowHostThatIsThenLostIsGivenNoExtraTime() {
    stall(host.subList(1, NODES_PER_HOST));
    pass(2 * SECOND);
    host.forEach(Machine::losePower);
    assertEvictedWithin(2 * SECOND, host);
  }

  @Test
  void oneFrozenProcessDoesNotMakeItsHostSlow() {
    host.getLast().life().orElseThrow().process().pause();
    assertEvictedWithin(2 * SECOND, List.of(host.getLast()));
  }

  /** Holds up all that these nodes send to other hosts. */
  private SimulatedNetwork.Cut stall(List<Machine> machines) {
    List<NodeId> stalled = ids(machines);
    List<NodeId> local = ids(host);
    return cluster.network.cut(
        (from, to) -> stalled.contains(from) && !local.contains(to),
        EnumSet.allOf(Traffic.class),
        SimulatedNetwork.Fate.HELD);
  }

  private void assertEvictedWithin(long nanos, List<Machine> victims) {
    pass(nanos);
    List<NodeId> gone = new ArrayList<>(ids(cluster.machines));
    gone.removeAll(up(crowd.ask(Service::cluster)));
    assertEquals(ids(victims), gone);
  }

  private static List<NodeId> ids(List<Machine> machines) {
    return machines.stream().map(machine -> machine.id).toList();
  }

  private void pass(long nanos) {
    timeline.runUntil(() -> false, nanos);
  }
}
