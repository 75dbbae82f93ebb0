package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.accrete.control.api.ClusterReport;
import org.accrete.control.api.ClusterService;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.port.NodeTuning;
import org.junit.jupiter.api.Test;

/** For a minute the leader gets twice as many requests as it can read, and a host is lost. */
class OverloadedLeaderTest {
  private static final int NODES = 100;
  private static final int NODES_PER_HOST = 5;
  private static final int REQUESTS_PER_SECOND = 10;

  @Test
  void itEvictsOnlyTheLostHostAndKeepsItsTerm() {
    LargeCluster large =
        new LargeCluster(
            NODES,
            NODES_PER_HOST,
            NodeTuning.DEFAULT.forCluster(NODES, HeartbeatSettings.DEFAULT.silenceNanos()));
    try (SimulatedCluster cluster = large.cluster) {
      long epoch = large.start().epoch();
      large.leader().incarnation().orElseThrow().process().setUrgentTaskNanos(2 * MILLISECOND);
      List<SimulatedMachine> lost = cluster.onHost(cluster.machines.getLast().host);
      flood(large, 10);
      lost.forEach(SimulatedMachine::losePower);
      flood(large, 50);
      large.timeline.runUntil(() -> false, 20 * SECOND);

      ClusterReport status = large.ask(ClusterService::cluster);
      assertEquals(NODES - lost.size(), LargeCluster.up(status).size());
      assertEquals(epoch + 1, status.epoch());
    }
  }

  private static void flood(LargeCluster large, int seconds) {
    for (int second = 0; second < seconds; second++) {
      for (int request = 0; request < REQUESTS_PER_SECOND; request++) {
        large.cluster.machines.forEach(machine ->
            machine.runOnNode(node -> {
              var _ = node.service().datasets();
            }));
      }
      large.timeline.runUntil(() -> false, SECOND);
    }
  }
}
