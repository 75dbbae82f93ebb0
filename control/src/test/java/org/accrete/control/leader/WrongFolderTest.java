package org.accrete.control.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.port.HistoryPosition;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.Members;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.core.query.QueryState;
import org.accrete.core.wire.StoredCodec;
import org.junit.jupiter.api.Test;

class WrongFolderTest extends QueryScenario {
  private final long version = cluster.committedState.asLogEntry().version();
  private final HistoryPosition now = cluster.state().history().at(version);

  @Test
  void aNodeOfAnotherClusterIsKeptOutAndTheOperatorIsTold() {
    assertFalse(joinsWith(new HistoryPosition(42, 42, 1)));
    assertTrue(warnings().contains("belongs to cluster 000000000000002a"), warnings());
    assertTrue(joinsWith(now));
    assertEquals("[]", warnings());
  }

  @Test
  void soIsOneThatHasSeenMoreThanTheLogHolds() {
    cluster.replaceLeader();
    assertFalse(joinsWith(new HistoryPosition(now.cluster(), now.term(), version + 1)));
    assertTrue(warnings().contains("old folders"), warnings());
    assertTrue(joinsWith(now));
  }

  @Test
  void aCoordinatorThatHasSeenMoreThanItsLogHoldsMayNotLead() {
    HistoryPosition later = new HistoryPosition(now.cluster(), now.term(), version + 1);
    assertTrue(cluster.committedState.reasonNotToLead(Members.id(0), later).isPresent());
    assertEquals(Optional.empty(), cluster.committedState.reasonNotToLead(Members.id(0), now));
  }

  @Test
  void anotherBuildPlansAQueryAgainFromItsInputs() {
    long query = submit(LeaderFixture.ADA, request(REACH));
    RunningStage first = stage(query);
    RunningStage last = outputStage(query);
    cluster.replaceLeader();
    assertEquals(last.id(), stage(query).id());

    cluster.build = "second";
    cluster.replaceLeader();
    cluster.pass(100);
    assertEquals(first.plan().title(), stage(query).plan().title());
    assertEquals(0, cluster.state().count(CachedIndex.class));
    assertEquals(QueryState.COMPLETE, finish(query).state());
  }

  /** Another build may find that a stored plan has no meaning at all. */
  @Test
  void aStageAndItsWorkCanBeReadWithoutTheirBuildSpecificFields() {
    assertEquals(List.of(), StoredCodec.decode(RunningStage.class, new byte[0]).inputs());
    assertEquals(SealedWork.none(0), StoredCodec.decode(SealedWork.class, new byte[0]));
  }

  private boolean joinsWith(HistoryPosition folder) {
    cluster.kill(3);
    cluster.folders.put(Members.id(3), folder);
    cluster.pass(2_000);
    cluster.start(LeaderFixture.NODES.get(3));
    return cluster.state().view().isLive(Members.id(3));
  }

  private String warnings() {
    return cluster
        .ask(new LeaderRequest.DescribeCluster(), LeaderReply.Cluster.class)
        .status()
        .coordination()
        .warnings()
        .toString();
  }
}
