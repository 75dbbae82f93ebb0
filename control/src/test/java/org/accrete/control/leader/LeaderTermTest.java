package org.accrete.control.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterReport;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.CatalogueEdits;
import org.accrete.control.state.ClusterTime;
import org.accrete.control.state.LogEntry;
import org.accrete.control.state.Members;
import org.accrete.control.state.NodeIdentity;
import org.accrete.core.wire.StoredCodec;
import org.junit.jupiter.api.Test;

class LeaderTermTest {
  private final LeaderFixture cluster = new LeaderFixture();

  @Test
  void aLeaderWithoutAQuorumAnswersNothing() {
    cluster.quorum = false;
    var reply = cluster.send(new LeaderRequest.ListDatasets());
    cluster.pass(5_000);
    assertEquals(Optional.empty(), reply.get());
  }

  @Test
  void aCommitThatIsOnlySlowEndsTheTermAfterTwentySeconds() {
    cluster.quorum = false;
    cluster.send(new LeaderRequest.ListDatasets());
    cluster.pass(19_000);
    assertFalse(cluster.isDeposed());
    cluster.pass(2_000);
    assertTrue(cluster.isDeposed());
  }

  @Test
  void aCommitThatMetALostQuorumEndsTheTermTenSecondsAfterItsReturn() {
    cluster.quorum = false;
    cluster.send(new LeaderRequest.ListDatasets());
    cluster.kill(1);
    cluster.kill(2);
    cluster.start(LeaderFixture.NODES.get(1));
    cluster.pass(9_000);
    assertFalse(cluster.isDeposed());
    cluster.pass(2_000);
    assertTrue(cluster.isDeposed());
  }

  @Test
  void aLeaderThatWasDeposedUnawaresAnswersNothing() {

    LogEntry rival =
        new LogEntry(
            cluster.committedState.asLogEntry().version() + 1,
            -1,
            ClusterTime.ORIGIN,
            CatalogueEdits.NONE);
    cluster.committedState.apply(StoredCodec.encode(LogEntry.class, rival));
    assertEquals(Optional.empty(), cluster.send(new LeaderRequest.ListDatasets()).get());
  }

  @Test
  void aHandoverThatIsReadyDoesNotWaitForOneThatNeverIs() {
    cluster.load("sky", 1);
    cluster.uncheckpointed.addAll(List.of(0, 1, 2, 3));
    cluster.kill(2);
    cluster.kill(3);
    cluster.start(LeaderFixture.NODES.get(2));
    cluster.start(LeaderFixture.NODES.get(3));
    assertEquals(2, cluster.owners());
    cluster.uncheckpointed.remove(3);
    cluster.pass(61_000);
    assertEquals(3, cluster.owners());
  }

  @Test
  void aNewLeaderALossAndARestartEachStartOneEpoch() {
    cluster.load("sky", 1);
    long epoch = cluster.state().epoch().number();
    cluster.replaceLeader();
    assertEquals(epoch + 1, cluster.state().epoch().number());
    cluster.lacking.add(1L);
    cluster.kill(3);
    assertEquals(epoch + 2, cluster.state().epoch().number());
    NodeIdentity old = LeaderFixture.NODES.get(2);
    cluster.start(
        new NodeIdentity(old.id(), old.host(), 1, old.memoryBytes(), 99, 99, "data", "", 3, ""));
    assertEquals(epoch + 3, cluster.state().epoch().number());
    assertTrue(cluster.state().view().isLive(old.id(), 99));
    assertEquals(0, node(2).owned().size());
  }

  @Test
  void aReturningNodeOwnsNothingUntilItHasTheParts() {
    long table = cluster.load("sky", 1);
    cluster.kill(3);
    cluster.lacking.add(table);
    cluster.start(LeaderFixture.NODES.get(3));
    assertEquals(0, node(3).owned().size());
    assertTrue(node(3).held() > 0);
    assertEquals(4, cluster().underReplicated());
    cluster.lacking.clear();
    cluster.pass(100);
    assertEquals(1, node(3).owned().size());
    assertEquals(0, cluster().underReplicated() + cluster().moving());
  }

  @Test
  void aDrainedNodeLeavesForGoodButTwoHostsMustStay() {
    cluster.coordinators = Members.ids(0);
    cluster.load("sky", 1);
    assertEquals(
        Refusal.Kind.FORBIDDEN,
        cluster.refusal(new LeaderRequest.Drain(LeaderFixture.ADA, Members.id(3), true)).kind());
    cluster.ask(
        new LeaderRequest.Drain(Caller.OPERATOR, Members.id(3), true), LeaderReply.Done.class);
    assertEquals(0, node(3).held());
    cluster.kill(3);
    assertEquals(3, cluster().nodes().size());
    cluster.ask(
        new LeaderRequest.Drain(Caller.OPERATOR, Members.id(2), true), LeaderReply.Done.class);
    assertEquals(
        Refusal.Kind.FAILED,
        cluster.refusal(new LeaderRequest.Drain(Caller.OPERATOR, Members.id(1), true)).kind());
  }

  private ClusterReport cluster() {
    return cluster.ask(new LeaderRequest.DescribeCluster(), LeaderReply.Cluster.class).status();
  }

  private ClusterReport.NodeStatus node(int node) {
    return cluster().nodes().get(node);
  }
}
