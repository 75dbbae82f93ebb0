package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterService;
import org.accrete.control.port.NodeTuning;
import org.accrete.core.env.NodeId;
import org.accrete.verification.simulator.world.SimulatedProcess;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a node does to the cluster when it wakes from a pause. */
final class PausingNodeTest {
  private final LargeCluster large = new LargeCluster(6, 1, NodeTuning.DEFAULT);
  private int formedLines;

  @BeforeEach
  void form() {
    large.form();
    formedLines = large.timeline.trace().size();
  }

  @AfterEach
  void stop() {
    large.cluster.close();
  }

  @Test
  void aDeposedLeaderDoesNotSayThatTheCoordinatorsAreOnOldFolders() {
    for (int round = 0; round < 10; round++) {
      NodeId worker = large.cluster.machines.getLast().id;
      SimulatedMachine leader = large.leader();
      ClusterService service = leader.incarnation().orElseThrow().node().service();
      var _ = service.drain(Caller.OPERATOR, worker, round % 2 == 0); // Its commit will fail.
      pause(leader, SECOND, 2 * MILLISECOND);
      for (int brief = 0; brief < 20; brief++) {
        pause(leader, 50 * MILLISECOND, 2 * MILLISECOND);
      }
      large.timeline.runUntil(() -> false, 5 * SECOND);
    }
    assertEquals(10, news("was replaced").size());
    assertEquals(List.of(), news("stays out"));
  }

  @Test
  void anEvictedNodeThatKeepsPausingStaysOutUntilItStops() {
    SimulatedMachine victim = large.cluster.machines.getLast();
    for (int round = 0; round < 5; round++) {
      pause(victim, 8 * SECOND, SECOND);
    }
    assertEquals(1, news(victim.id + " joined").size());
    large.until(_ -> !news(victim.id + " is well again").isEmpty());
  }

  private void pause(SimulatedMachine machine, long pausedNanos, long runningNanos) {
    SimulatedProcess process = machine.incarnation().orElseThrow().process();
    process.pause();
    large.timeline.runUntil(() -> false, pausedNanos);
    process.resume();
    large.timeline.runUntil(() -> false, runningNanos);
  }

  private List<String> news(String words) {
    return large.timeline.trace().stream()
        .skip(formedLines)
        .filter(line -> line.contains(words))
        .toList();
  }
}
