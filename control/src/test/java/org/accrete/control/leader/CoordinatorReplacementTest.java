package org.accrete.control.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterReport;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.Members;
import org.accrete.control.state.NodeIdentity;
import org.junit.jupiter.api.Test;

class CoordinatorReplacementTest {
  private final LeaderFixture cluster = new LeaderFixture(List.of(), it -> it.resizable = true);

  @Test
  void oneThatRestartsKeepsItsPlace() {
    cluster.kill(1);
    cluster.pass(5_000);
    assertTrue(status().degraded());
    cluster.start(LeaderFixture.NODES.get(1));
    cluster.pass(30_000);
    assertEquals(Members.ids(0, 1, 2), cluster.coordinators);
    assertFalse(status().degraded());
  }

  @Test
  void aClusterIsDegradedWhileOneOfItsHostsHasEveryCoordinator() {
    cluster.resizable = false;
    cluster.coordinators = Members.ids(0);
    cluster.pass(1_000);
    assertEquals(0, status().underReplicated());
    assertTrue(status().degraded());
    assertTrue(status().redundancyWarning().orElseThrow().startsWith("Every coordinator is on"));
  }

  @Test
  void oneThatStaysAwayIsReplacedAndReturnsAsAWorker() {
    cluster.kill(1);
    assertEquals(2, status().coordination().voting());
    cluster.pass(12_000);
    assertEquals(3, status().coordination().voting());
    cluster.start(LeaderFixture.NODES.get(1));
    assertEquals(Members.ids(0, 2, 3), cluster.state().view().coordinators());
  }

  @Test
  void noHostGetsASecondCoordinator() {
    cluster.kill(3);
    cluster.start(worker(4, "host0"));
    cluster.kill(1);
    cluster.pass(30_000);
    assertEquals(Members.ids(0, 1, 2), cluster.coordinators);
    assertTrue(
        status().coordination().warnings().getFirst().contains("add a node on another host"));

    cluster.start(worker(5, "host5"));
    cluster.pass(1_000);
    assertEquals(Members.ids(0, 5, 2), cluster.coordinators);
  }

  @Test
  void oneThatIsDrainedGivesItsPlaceToAWorker() {
    cluster.ask(drain(1, true), LeaderReply.Done.class);
    cluster.pass(1_000);
    assertEquals(Members.ids(0, 2, 3), cluster.state().view().coordinators());
  }

  @Test
  void oneThatIsDrainedKeepsItsPlaceWhileItsVoteIsNeeded() {
    cluster.resizable = false;
    cluster.start(worker(4, "host4"));
    cluster.kill(2);
    cluster.ask(drain(1, true), LeaderReply.Done.class);
    cluster.pass(5_000);
    assertEquals(Members.ids(0, 1, 2), cluster.coordinators);
    cluster.pass(15_000);
    assertEquals(Members.ids(0, 3, 4), cluster.state().view().coordinators());
  }

  @Test
  void aDrainIsRefusedIfNoWorkerCouldTakeThePlace() {
    cluster.ask(drain(3, true), LeaderReply.Done.class);
    assertTrue(cluster.refusal(drain(1, true)).message().contains("add a node"));
  }

  @Test
  void theOnlyCoordinatorCannotBeDrained() {
    cluster.resizable = false;
    cluster.coordinators = Members.ids(0);
    assertTrue(cluster.refusal(drain(0, true)).message().contains("must keep running"));
  }

  @Test
  void aDrainedNodeThatLeavesAndReturnsIsDrainedUntilTheOperatorUndoesIt() {
    cluster.load("sky", 1);
    cluster.ask(drain(3, true), LeaderReply.Done.class);
    cluster.kill(3);
    cluster.replaceLeader();
    cluster.start(LeaderFixture.NODES.get(3));
    cluster.pass(40_000);
    assertEquals(0, status().nodes().get(3).held());

    cluster.ask(drain(3, false), LeaderReply.Done.class);
    cluster.pass(40_000);
    assertTrue(status().nodes().get(3).held() > 0);
  }

  private static LeaderRequest drain(int node, boolean draining) {
    return new LeaderRequest.Drain(Caller.OPERATOR, Members.id(node), draining);
  }

  private static NodeIdentity worker(int node, String host) {
    return new NodeIdentity(Members.id(node), host, 1, 1 << 30, node, node, "data", "", 3, "");
  }

  private ClusterReport status() {
    return cluster.ask(new LeaderRequest.DescribeCluster(), LeaderReply.Cluster.class).status();
  }
}
