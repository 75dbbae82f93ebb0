package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.Crowd.up;
import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.accrete.base.world.Network.Traffic;
import org.accrete.base.world.NodeId;
import org.accrete.control.api.ClusterStatus;
import org.accrete.control.api.DatasetStatus;
import org.accrete.control.api.Service;
import org.accrete.control.port.Tuning;
import org.accrete.verification.programs.Dice;
import org.accrete.verification.simulator.world.SimulatedNetwork;
import org.accrete.verification.simulator.world.SimulatedProcess;
import org.accrete.verification.simulator.world.Timeline;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Whom a large cluster evicts, how soon in simulated time, and at what cost in messages. Set {@code
 * -Dnodes=1000} for the full size; the figures are printed.
 */
class MembershipTest {
  private static final int NODES = Integer.getInteger("nodes", 200);
  private static final int HOSTS = 40;

  private final Crowd crowd = new Crowd(NODES, NODES / HOSTS, Tuning.DEFAULT);
  private final Timeline timeline = crowd.timeline;
  private final Cluster cluster = crowd.cluster;
  private final ClusterStatus formed = crowd.form();
  private final Machine leader = crowd.leader();

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void noNodeHearsFromMoreThanItsNeighboursInTheTree() {
    Map<NodeId, Integer> frames = new HashMap<>();
    cluster.network.watch(frame -> frames.merge(frame.to(), 1, Integer::sum));
    timeline.runUntil(() -> false, 10 * SECOND);
    int most = frames.values().stream().max(Integer::compare).orElseThrow() / 10;
    System.out.printf("%d nodes, idle: at most %d frames a second to one node%n", NODES, most);
    assertTrue(most <= 10 * (32 + 2));
    assertEquals(formed.epoch(), crowd.ask(Service::cluster).epoch());
  }

  @Test
  void requestsFromEveryNodeReachTheLeaderThroughItsChildren() {
    Set<NodeId> callers = new HashSet<>();
    cluster.network.watch(frame -> {
      if (frame.to().equals(leader.id) && !frame.from().equals(leader.id)) {
        callers.add(frame.from());
      }
    });
    List<CompletableFuture<List<DatasetStatus>>> replies =
        cluster.machines.stream()
            .map(machine -> machine.life().orElseThrow().node().service().datasets())
            .toList();
    timeline.runUntil(() -> replies.stream().allMatch(CompletableFuture::isDone), SECOND);
    replies.forEach(reply -> assertEquals(1, reply.resultNow().size()));
    assertEquals(32, callers.size());
  }

  @Test
  void aKilledProcessIsEvictedAsSoonAsItIsRefused() {
    Machine victim = cluster.machines.getLast();
    victim.stop();
    assertEvicted("killed", List.of(victim), 200 * MILLISECOND);
  }

  @Test
  void aPausedRelayDoesNotTakeItsSubtreeWithIt() {
    Machine relay = crowd.firstRelay();
    relay.life().orElseThrow().process().pause();
    assertEvicted("relay paused", List.of(relay), 2 * SECOND);
    relay.life().orElseThrow().process().resume();
    crowd.until(status -> up(status).size() == NODES && status.moving() == 0);
  }

  @Test
  void aHostThatLosesPowerCostsOneEpoch() {
    List<Machine> host = cluster.onHost(crowd.firstRelay().host);
    host.forEach(Machine::losePower);
    assertEvicted("host lost", host, 2 * SECOND);
  }

  /** They are far more than the leader probes at a time. */
  @Test
  void halfOfTheHostsAreEvictedInAFewEpochs() {
    List<Machine> victims = cluster.machines.subList(NODES / 2, NODES);
    long struck = timeline.now();
    victims.forEach(Machine::losePower);
    ClusterStatus after =
        crowd.until(status ->
            status.nodes().stream().filter(node -> node.state() == ClusterStatus.State.DOWN).count()
                >= victims.size());
    long epochs = after.epoch() - formed.epoch();
    System.out.printf(
        "%d nodes, half lost: evicted after %d ms, in %d epochs%n",
        NODES, (timeline.now() - struck) / MILLISECOND, epochs);
    assertTrue(epochs <= NODES / 20);
    crowd.until(status -> up(status).size() == NODES / 2);
  }

  @Test
  void aNodeThatCanOnlySendIsEvictedAndStaysOut() {
    Machine victim = cluster.machines.getLast();
    cut((_, to) -> to.equals(victim.id));
    assertEvicted("deaf", List.of(victim), 2 * SECOND);
  }

  @Test
  void aShortPauseOfTheLeaderEvictsNobody() {
    leader.life().orElseThrow().process().pause();
    timeline.runUntil(() -> false, 400 * MILLISECOND);
    leader.life().orElseThrow().process().resume();
    timeline.runUntil(() -> false, 5 * SECOND);
    assertEquals(up(formed), up(crowd.ask(Service::cluster)));
  }

  /** Some node of the host is always late, but none for as long as the limit. */
  @Test
  void aHostWhoseNodesStallInTurnLosesNone() {
    Dice dice = new Dice(2);
    for (Machine machine : cluster.onHost(cluster.machines.getLast().host)) {
      SimulatedProcess process = machine.life().orElseThrow().process();
      for (long at = dice.between(0, 1_000) * MILLISECOND; at < 20 * SECOND; ) {
        timeline.after(at, process::pause);
        at += dice.between(400, 800) * MILLISECOND;
        timeline.after(at, process::resume);
        at += dice.between(10, 200) * MILLISECOND;
      }
    }
    timeline.runUntil(() -> false, 22 * SECOND);
    assertEquals(formed.epoch(), crowd.ask(Service::cluster).epoch());
  }

  private void assertEvicted(String fault, List<Machine> victims, long withinNanos) {
    long struck = timeline.now();
    long[] leaderBytes = {0};
    cluster.network.watch(frame ->
        leaderBytes[0] +=
            frame.from().equals(leader.id) && !frame.to().equals(leader.id)
                ? frame.bytes().length
                : 0);
    crowd.until(status -> status.epoch() > formed.epoch());
    long took = timeline.now() - struck;
    crowd.until(status -> status.underReplicated() == 0);
    System.out.printf(
        "%d nodes, %s: evicted after %d ms; the leader sent %d KB%n",
        NODES, fault, took / MILLISECOND, leaderBytes[0] / 1000);
    assertTrue(took <= withinNanos);
    timeline.runUntil(() -> false, 5 * SECOND);
    ClusterStatus after = crowd.ask(Service::cluster);
    assertEquals(NODES - victims.size(), up(after).size());
    assertTrue(victims.stream().noneMatch(victim -> up(after).contains(victim.id)));
    assertEquals(formed.epoch() + 1, after.epoch());
  }

  private void cut(BiPredicate<NodeId, NodeId> links) {
    cluster.network.cut(links, EnumSet.allOf(Traffic.class), SimulatedNetwork.Fate.VANISHED);
  }
}
