package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.LargeCluster.up;
import static org.accrete.verification.simulator.world.Timeline.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.accrete.control.api.ClusterService;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.port.NodeTuning;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.verification.simulator.world.SimulatedNetwork;
import org.accrete.verification.simulator.world.Timeline;
import org.junit.jupiter.api.Test;

/**
 * The most peers that any one node has control links with at once, at the moments when everybody
 * has a reason to turn to the leader. It must not rise with the size of the cluster.
 */
class ControlLinksTest {
  @Test
  void aThousandNodesCostNoNodeMoreLinksThanFiveHundredDo() {
    Map<String, Integer> half = new Trial(500).peaks();
    Map<String, Integer> whole = new Trial(1_000).peaks();
    System.out.printf("most peers among 500 nodes: %s%namong 1,000: %s%n", half, whole);
    whole.forEach((when, peers) ->
        assertTrue(peers <= 1.5 * half.getOrDefault(when, 0) && peers < 500, when));
  }

  private static final class Trial {
    private static final int NODES_PER_HOST = 25;
    private static final int SLACK = 4;

    /** A link is taken to stay open for this long after its last frame. */
    private static final long LINGER = 3 * SECOND;

    private final LargeCluster large;
    private final Timeline timeline;
    private final SimulatedCluster cluster;
    private final Map<NodeId, Map<NodeId, Long>> usedAt = new HashMap<>();
    private final Map<String, Integer> peaks = new LinkedHashMap<>();
    private int peak;

    Trial(int nodes) {
      large =
          new LargeCluster(
              nodes,
              NODES_PER_HOST,
              NodeTuning.DEFAULT.forCluster(
                  nodes, SLACK * HeartbeatSettings.DEFAULT.silenceNanos()));
      timeline = large.timeline;
      cluster = large.cluster;
      cluster.network.watch(frame -> {
        if (frame.traffic() == Traffic.CONTROL) {
          use(frame.from(), frame.to());
          use(frame.to(), frame.from());
        }
      });
    }

    Map<String, Integer> peaks() {
      try (cluster) {
        large.start();
        note("all start");
        congest();
        note("congestion");
        List<SimulatedMachine> lost = loseACoordinatorsHost();
        note("a host is lost");
        lost.forEach(SimulatedMachine::start);
        cluster.machines.forEach(SimulatedMachine::stop);
        large.start();
        note("all restart");
      }
      return peaks;
    }

    /** Holds up all that the leader's children send down, while every node has a question. */
    private void congest() {
      long epoch = large.ask(ClusterService::cluster).epoch();
      NodeId leader = large.leader().id;
      pass(SECOND);
      Set<NodeId> relays = Set.copyOf(usedAt.getOrDefault(leader, Map.of()).keySet());
      SimulatedNetwork.LinkOutage outage =
          cluster.network.outage(
              (from, to) -> relays.contains(from) && !relays.contains(to) && !to.equals(leader),
              EnumSet.allOf(Traffic.class),
              SimulatedNetwork.BlockedFrames.HELD);
      pass(2 * SECOND);
      cluster.machines.forEach(machine ->
          machine.runOnNode(node -> {
            var _ = node.service().datasets();
          }));
      pass(2 * SECOND);
      outage.heal();
      pass(2 * SECOND);
      assertEquals(epoch, large.ask(ClusterService::cluster).epoch());
    }

    private List<SimulatedMachine> loseACoordinatorsHost() {
      long epoch = large.ask(ClusterService::cluster).epoch();
      List<SimulatedMachine> host = cluster.onHost(large.firstRelay().host);
      host.forEach(SimulatedMachine::losePower);
      int left = cluster.machines.size() - host.size();
      assertEquals(epoch + 1, large.until(status -> up(status).size() == left).epoch());
      return host;
    }

    private void use(NodeId node, NodeId peer) {
      Map<NodeId, Long> peers = usedAt.computeIfAbsent(node, _ -> new HashMap<>());
      if (peers.put(peer, timeline.now()) == null && peers.size() > peak) {
        peers.values().removeIf(at -> timeline.now() - at > LINGER);
        peak = Math.max(peak, peers.size());
      }
    }

    private void note(String when) {
      pass(SECOND);
      peaks.put(when, peak);
      peak = 0;
      usedAt.clear();
    }

    private void pass(long nanos) {
      timeline.runUntil(() -> false, nanos);
    }
  }
}
