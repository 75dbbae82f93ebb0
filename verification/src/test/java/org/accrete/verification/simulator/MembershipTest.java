package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.LargeCluster.up;
import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterReport;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.DatasetStatus;
import org.accrete.control.port.NodeTuning;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.verification.programs.SeededRandom;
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

  private final LargeCluster large = new LargeCluster(NODES, NODES / HOSTS, NodeTuning.DEFAULT);
  private final Timeline timeline = large.timeline;
  private final SimulatedCluster cluster = large.cluster;
  private final ClusterReport formed = large.form();
  private final SimulatedMachine leader = large.leader();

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
    assertEquals(formed.epoch(), large.ask(ClusterService::cluster).epoch());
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
            .map(machine -> machine.incarnation().orElseThrow().node().service().datasets())
            .toList();
    timeline.runUntil(() -> replies.stream().allMatch(CompletableFuture::isDone), SECOND);
    replies.forEach(reply -> assertEquals(1, reply.resultNow().size()));
    assertEquals(32, callers.size());
  }

  @Test
  void aKilledProcessIsEvictedAsSoonAsItIsRefused() {
    SimulatedMachine victim = cluster.machines.getLast();
    victim.stop();
    assertEvicted("killed", List.of(victim), 200 * MILLISECOND);
  }

  @Test
  void aPausedRelayDoesNotTakeItsSubtreeWithIt() {
    SimulatedMachine relay = large.firstRelay();
    relay.incarnation().orElseThrow().process().pause();
    assertEvicted("relay paused", List.of(relay), 2 * SECOND);
    relay.incarnation().orElseThrow().process().resume();
    large.until(status -> up(status).size() == NODES && status.moving() == 0);
  }

  @Test
  void aHostThatLosesPowerCostsOneEpoch() {
    List<SimulatedMachine> host = cluster.onHost(large.firstRelay().host);
    host.forEach(SimulatedMachine::losePower);
    assertEvicted("host lost", host, 2 * SECOND);
  }

  /** They are far more than the leader probes at a time. */
  @Test
  void halfOfTheHostsAreEvictedInAFewEpochs() {
    List<SimulatedMachine> victims = cluster.machines.subList(NODES / 2, NODES);
    long injectedAt = timeline.now();
    victims.forEach(SimulatedMachine::losePower);
    ClusterReport after =
        large.until(status ->
            status.nodes().stream().filter(node -> node.state() == ClusterReport.State.DOWN).count()
                >= victims.size());
    long epochs = after.epoch() - formed.epoch();
    System.out.printf(
        "%d nodes, half lost: evicted after %d ms, in %d epochs%n",
        NODES, (timeline.now() - injectedAt) / MILLISECOND, epochs);
    assertTrue(epochs <= NODES / 20);
    large.until(status -> up(status).size() == NODES / 2);
  }

  @Test
  void aNodeThatCanOnlySendIsEvictedAndStaysOut() {
    SimulatedMachine victim = cluster.machines.getLast();
    cut((_, to) -> to.equals(victim.id));
    assertEvicted("deaf", List.of(victim), 2 * SECOND);
  }

  @Test
  void aShortPauseOfTheLeaderEvictsNobody() {
    leader.incarnation().orElseThrow().process().pause();
    timeline.runUntil(() -> false, 400 * MILLISECOND);
    leader.incarnation().orElseThrow().process().resume();
    timeline.runUntil(() -> false, 5 * SECOND);
    assertEquals(up(formed), up(large.ask(ClusterService::cluster)));
  }

  /**
   * Some node of the host is always late, but none for as long as the limit. They are sick, so they
   * give up their partitions, and nothing else happens.
   */
  @Test
  void aHostWhoseNodesStallInTurnLosesNone() {
    stallTheLastHostsNodesInTurn();
    int before = timeline.trace().size();
    timeline.runUntil(() -> false, 22 * SECOND);
    String ofTheHost = ".*: node " + cluster.machines.getLast().host + ":\\d+ ";
    List<String> news = new ArrayList<>(timeline.trace().stream().skip(before).toList());
    long relieved = news.stream().filter(line -> line.matches(ofTheHost + "gave up.*")).count();
    news.removeIf(line -> line.matches(ofTheHost + "(is sick|gave up).*|.*to even out the load"));
    assertEquals(List.of(), news);
    ClusterReport status = large.ask(ClusterService::cluster);
    assertEquals(up(formed), up(status));
    assertEquals(NODES / HOSTS, relieved);
    assertTrue(status.epoch() - formed.epoch() <= relieved);
  }

  /** With no partitions to give up, nothing excuses an epoch. */
  @Test
  void suchAHostCausesNoEpochIfItHasNoWork() {
    List<NodeId> nodes =
        cluster.onHost(cluster.machines.getLast().host).stream().map(each -> each.id).toList();
    nodes.forEach(node -> large.ask(service -> service.drain(Caller.OPERATOR, node, true)));
    ClusterReport drained =
        large.until(status ->
            status.copies().incomplete() == 0
                && status.moving() == 0
                && status.nodes().stream()
                    .noneMatch(node -> nodes.contains(node.id()) && node.held() > 0));
    stallTheLastHostsNodesInTurn();
    timeline.runUntil(() -> false, 22 * SECOND);
    ClusterReport status = large.ask(ClusterService::cluster);
    assertEquals(drained.epoch(), status.epoch());
    assertEquals(up(formed), up(status));
  }

  private void stallTheLastHostsNodesInTurn() {
    SeededRandom random = new SeededRandom(2);
    for (SimulatedMachine machine : cluster.onHost(cluster.machines.getLast().host)) {
      SimulatedProcess process = machine.incarnation().orElseThrow().process();
      for (long at = random.between(0, 1_000) * MILLISECOND; at < 20 * SECOND; ) {
        timeline.after(at, process::pause);
        at += random.between(400, 800) * MILLISECOND;
        timeline.after(at, process::resume);
        at += random.between(10, 200) * MILLISECOND;
      }
    }
  }

  private void assertEvicted(String fault, List<SimulatedMachine> victims, long withinNanos) {
    long injectedAt = timeline.now();
    long[] leaderBytes = {0};
    cluster.network.watch(frame ->
        leaderBytes[0] +=
            frame.from().equals(leader.id) && !frame.to().equals(leader.id)
                ? frame.bytes().length
                : 0);
    large.until(status -> status.epoch() > formed.epoch());
    long took = timeline.now() - injectedAt;
    large.until(status -> status.copies().incomplete() == 0);
    System.out.printf(
        "%d nodes, %s: evicted after %d ms; the leader sent %d KB%n",
        NODES, fault, took / MILLISECOND, leaderBytes[0] / 1000);
    assertTrue(took <= withinNanos);
    timeline.runUntil(() -> false, 5 * SECOND);
    ClusterReport after = large.ask(ClusterService::cluster);
    assertEquals(NODES - victims.size(), up(after).size());
    assertTrue(victims.stream().noneMatch(victim -> up(after).contains(victim.id)));
    assertEquals(formed.epoch() + 1, after.epoch());
  }

  private void cut(BiPredicate<NodeId, NodeId> links) {
    cluster.network.outage(
        links, EnumSet.allOf(Traffic.class), SimulatedNetwork.BlockedFrames.VANISHED);
  }
}
