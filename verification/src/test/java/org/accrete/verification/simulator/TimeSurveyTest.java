package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.world.Timeline.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.TimeAnswers;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.port.NodeTuning;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.core.time.Phase;
import org.accrete.core.time.TimeTable;
import org.accrete.core.time.WorkPhases;
import org.junit.jupiter.api.Test;

/** What a profile costs a large cluster, and that a silent node hides no other from it. */
class TimeSurveyTest {
  private static final int NODES = 1_000;
  private static final WorkPhases WORK =
      WorkPhases.of(1_000, List.of(new Phase("first", 0, 400), new Phase("second", 400, 1_000)));

  @Test
  void aThousandNodesAnswerOverAFewDozenLinksAndPastASilentRelay() {
    long silenceNanos = 8 * HeartbeatSettings.DEFAULT.silenceNanos();
    LargeCluster large =
        new LargeCluster(NODES, 25, NodeTuning.DEFAULT.forCluster(NODES, silenceNanos));
    try (SimulatedCluster cluster = large.cluster) {
      large.start();
      large.timeline.runUntil(() -> false, SECOND);
      long epoch = large.ask(ClusterService::cluster).epoch();
      SimulatedMachine asker = cluster.machines.getLast();
      NodeId leader = large.leader().id;
      Set<NodeId> peers = new HashSet<>();
      List<NodeId> sentToLeader = new ArrayList<>();
      cluster.network.watch(frame -> {
        if (frame.traffic() == Traffic.LARGE_REPLIES && frame.to().equals(asker.id)) {
          peers.add(frame.from());
        } else if (frame.traffic() == Traffic.LARGE_REPLIES && frame.to().equals(leader)) {
          sentToLeader.add(frame.from());
        }
      });

      assertEquals(NODES, survey(large, asker).machines().size());
      assertTrue(peers.size() <= HeartbeatSettings.DEFAULT.fanOut() + 2, peers.size() + " peers");
      assertEquals(List.of(asker.id), sentToLeader);

      SimulatedMachine relay = large.firstRelay();
      relay.incarnation().orElseThrow().process().pause();
      assertEquals(List.of(relay.id), survey(large, asker).unrecorded());
      relay.incarnation().orElseThrow().process().resume();
      assertEquals(epoch, large.ask(ClusterService::cluster).epoch());
    }
  }

  private static TimeTable survey(LargeCluster large, SimulatedMachine asker) {
    CompletableFuture<TimeAnswers> reply =
        asker.incarnation().orElseThrow().node().service().timeIn(WORK, Optional.empty());
    large.timeline.runUntil(reply::isDone, 4 * SECOND);
    return TimeTable.of(WORK, reply.resultNow().members(), reply.resultNow().byNode());
  }
}
