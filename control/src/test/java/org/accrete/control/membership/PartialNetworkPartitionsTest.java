package org.accrete.control.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import java.util.Optional;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Members;
import org.accrete.core.env.NodeId;
import org.junit.jupiter.api.Test;

/** Node 25 accuses node 50, of another host, while others of its own host are late. */
class PartialNetworkPartitionsTest {
  private static final HeartbeatSettings TIMINGS = HeartbeatSettings.DEFAULT;

  @Test
  void aSlowHostsDisputeIsBorneLongerAndThenLostByItsOwnNode() {
    assertEquals(Optional.empty(), loser(25, 4));
    assertEquals(Optional.of(Members.id(25)), loser(25, 6));
  }

  @Test
  void aHostOfFewNodesIsNeverSlow() {
    assertEquals(Optional.of(Members.id(50)), loser(5, 2));
  }

  private static Optional<NodeId> loser(int nodesPerHost, int silences) {
    ClusterView view = Members.view(Members.of(75, nodesPerHost, 1));
    long end = silences * TIMINGS.silenceNanos();
    SlowHostDetector hosts = new SlowHostDetector(() -> view, TIMINGS, Map.of(Members.id(26), end));
    hosts.late(Members.id(27), Members.id(0), end);
    PartialNetworkPartitions networkPartitions = new PartialNetworkPartitions(TIMINGS, hosts);
    networkPartitions.note(Members.id(25), Members.id(50), 0, 0);
    networkPartitions.note(Members.id(25), Members.id(50), end, end);
    return networkPartitions
        .settle(view, end, TIMINGS.silenceNanos(), _ -> true)
        .map(FailureDetector.Failure::node);
  }
}
