package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Origin;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.port.HistoryPosition;
import org.accrete.control.port.LastSeen;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.Member;
import org.accrete.control.state.Members;
import org.accrete.control.state.NodeIdentity;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.core.query.QueryState;
import org.accrete.core.wire.StoredCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WrongFolderTest extends QueryScenario {
  private static final NodeIdentity STRANGER = Members.of(5, 1, 1).getLast().identity();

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
  void oldCoordinatorsServeNobodyUntilTheNodeThatKnowsMoreGivesThatUp() {
    long load = cluster.beginLoad("sea", false);
    var waiting =
        cluster.send(new LeaderRequest.Await(submit(ADA, request(REACH)), 60_000_000_000L));
    HistoryPosition abandoned = new HistoryPosition(now.cluster(), -1, version + 1);
    assertFalse(joinsWith(abandoned));
    cluster.pass(61_000);
    assertUnavailable(waiting.get().orElseThrow());
    assertUnavailable(cluster.refusal(new LeaderRequest.CommitLoad(ADA, load, 0)));

    cluster.kill(3);
    cluster.replaceLeader();
    cluster.pass(60_000);
    assertUnavailable(answerToAClient());
    assertTrue(warnings().contains("No client is served"), warnings());
    var refusal = cluster.refusal(new LeaderRequest.Drain(Caller.OPERATOR, Members.id(3), true));
    assertTrue(refusal.message().contains("accrete recover"));
    assertUnavailable(answerToAClient());

    assertTrue(joinsWith(LastSeen.only(now.cluster()).position()));
    assertInstanceOf(LeaderReply.Policy.class, answerToAClient());
  }

  /** Such as the first machine of a cluster that has grown, restored from its time alone. */
  @Test
  void aLeaderThatAnotherRefusesAsksWhatThatHasSeenAndStopsServing() {
    cluster.folders.put(Members.id(3), new HistoryPosition(now.cluster(), -1, version + 1));
    assertInstanceOf(LeaderReply.Policy.class, answerToAClient());
    cluster.refusedBy(3);
    assertUnavailable(answerToAClient());
  }

  @Test
  void theNodeStaysOutWhenTheHistoryHasForgottenThoseTerms() {
    HistoryPosition abandoned = new HistoryPosition(now.cluster(), -1, version + 1);
    assertFalse(joinsWith(abandoned));
    while (!cluster.state().history().includes(abandoned)) {
      cluster.replaceLeader();
    }
    assertFalse(joinsWith(abandoned));
    assertUnavailable(answerToAClient());
  }

  @Test
  void soDoesOneThatWasAwayForAllOfThem() {
    HistoryPosition abandoned = new HistoryPosition(now.cluster(), -1, version + 1);
    cluster.kill(3);
    while (!cluster.state().history().includes(abandoned)) {
      cluster.replaceLeader();
    }
    assertFalse(joinsWith(abandoned));
    assertTrue(warnings().contains("cannot be checked"), warnings());
    assertInstanceOf(LeaderReply.Policy.class, answerToAClient());
    assertTrue(joinsWith(LastSeen.only(now.cluster()).position()));
  }

  @Test
  void aLoadIsAcknowledgedOnlyOnceTheLeaderHasRecordedIt() {
    long load = cluster.beginLoad("sea", false);
    cluster.putBlock(load, 0, 10);
    cluster.synced = new CompletableFuture<>();
    var reply = cluster.send(new LeaderRequest.CommitLoad(ADA, load, 1));
    cluster.pass(1_000);
    assertEquals(Optional.empty(), reply.get());
    cluster.synced.complete(null);
    cluster.pass(50);
    assertInstanceOf(LeaderReply.Datasets.class, reply.get().orElseThrow());
  }

  @Test
  void coordinatorsThatRestartAloneServeOnceAWorkerHasVouchedForTheirLog() {
    restartWithoutTwoWorkers();
    cluster.replaceLeader();
    assertUnavailable(answerToAClient());
    cluster.folders.put(STRANGER.id(), now);
    cluster.start(STRANGER);
    assertInstanceOf(LeaderReply.Policy.class, answerToAClient());
  }

  /** The pause delays their eviction, so the silent workers are members in the first epoch. */
  @Test
  void aWorkerThatIsNotYetEvictedVouchesForNothing() {
    cluster.start(STRANGER);
    cluster.restartOnly(LeaderFixture.NODES.subList(0, 3), 1_000);
    assertUnavailable(answerToAClient());
    cluster.folders.put(STRANGER.id(), now);
    cluster.start(STRANGER);
    assertInstanceOf(LeaderReply.Policy.class, answerToAClient());
  }

  @Test
  void thatWorkerMayHaveANewAddressButNotANewFolderToo() {
    restartWithoutTwoWorkers();
    List<Member> others = Members.of(7, 1, 1);
    cluster.start(others.get(5).identity());
    assertUnavailable(answerToAClient());
    cluster.folders.put(Members.id(6), now);
    cluster.start(others.get(6).identity());
    assertInstanceOf(LeaderReply.Policy.class, answerToAClient());
  }

  /** The refusal names the first of the two. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void aWorkerWhoseFolderWasEmptiedVouchesForNothing(int worker) {
    restartWithoutTwoWorkers();
    NodeIdentity emptied = Members.of(5, 1, 1).get(worker).identity();
    cluster.start(emptied);
    assertUnavailable(answerToAClient());

    cluster.kill(worker);
    cluster.pass(2_000);
    cluster.folders.put(emptied.id(), now);
    cluster.start(emptied);
    assertInstanceOf(LeaderReply.Policy.class, answerToAClient());
  }

  @Test
  void norDoesItOnceItHasLearntAllThatItKnowsFromThoseCoordinators() {
    cluster.start(STRANGER);
    cluster.restartOnly(LeaderFixture.NODES);
    assertUnavailable(answerToAClient());

    long learnt = cluster.committedState.asLogEntry().version();
    cluster.folders.put(Members.id(3), cluster.state().history().at(learnt));
    cluster.pass(5_000);
    assertUnavailable(answerToAClient());
    cluster.restartOnly(LeaderFixture.NODES);
    assertUnavailable(answerToAClient());
  }

  @Test
  void norDoesACoordinatorBecomeAWitnessByBeingReplaced() {
    restartWithoutTwoWorkers();
    cluster.start(STRANGER);
    cluster.kill(1);
    cluster.pass(30_000);
    cluster.folders.put(Members.id(1), now);
    cluster.start(LeaderFixture.NODES.get(1));
    assertUnavailable(answerToAClient());
  }

  @Test
  void orOnceTheOperatorHas() {
    restartWithoutTwoWorkers();
    assertTrue(warnings().contains("cluster drain " + Members.id(3)), warnings());
    cluster.ask(
        new LeaderRequest.Drain(Caller.OPERATOR, Members.id(3), true), LeaderReply.Done.class);
    assertInstanceOf(LeaderReply.Policy.class, answerToAClient());
  }

  @Test
  void theyDoNotWaitForOneLostHost() {
    cluster.restartOnly(LeaderFixture.NODES.subList(0, 3));
    assertInstanceOf(LeaderReply.Policy.class, answerToAClient());
  }

  @Test
  void norDoFoundersAtTheAddressesOfAnotherClustersCoordinators() {
    cluster.remembered = cluster.coordinators;
    strangerAsksToJoin();
    assertUnavailable(answerToAClient());
  }

  @Test
  void norFoundersThatHaveNoDataYet() {
    LeaderFixture founders = new LeaderFixture();
    founders.folders.put(STRANGER.id(), new HistoryPosition(42, 42, 1));
    founders.start(STRANGER);
    assertUnavailable(founders.refusal(new LeaderRequest.FindPolicy()));
  }

  @Test
  void noAnalystIsLetInByALogThatMayLackARevocation() {
    cluster.remembered = cluster.coordinators;
    strangerAsksToJoin();
    var analyst = cluster.deliver(new LeaderRequest.Admit(), Optional.of(Origin.of(ADA, 1)));
    var operator =
        cluster.deliver(new LeaderRequest.Admit(), Optional.of(Origin.of(Caller.OPERATOR, 0)));
    cluster.pass(50);
    assertUnavailable(analyst.get().orElseThrow());
    assertInstanceOf(LeaderReply.Done.class, operator.get().orElseThrow());
  }

  @Test
  void foundersWaitForANodeThatHasAskedToJoinAndIsSlowToAnswer() {
    LeaderFixture founders = new LeaderFixture(List.of(STRANGER));
    founders.pass(3_000);
    founders.ask(new LeaderRequest.FindPolicy(), LeaderReply.Working.class);
    founders.folders.put(STRANGER.id(), new HistoryPosition(42, 42, 1));
    founders.start(STRANGER);
    assertUnavailable(founders.refusal(new LeaderRequest.FindPolicy()));
  }

  @Test
  void butNotForEver() {
    LeaderFixture founders = new LeaderFixture(List.of(STRANGER));
    founders.pass(6_000);
    founders.ask(new LeaderRequest.FindPolicy(), LeaderReply.Policy.class);
  }

  @Test
  void anyOtherStrangerStopsNobody() {
    cluster.remembered = Members.ids(7, 8, 9);
    strangerAsksToJoin();
    assertInstanceOf(LeaderReply.Policy.class, answerToAClient());
  }

  @Test
  void theOperatorCanGoOnWithoutTheNode() {
    cluster.remembered = cluster.coordinators;
    strangerAsksToJoin();
    cluster.refusal(new LeaderRequest.Drain(ADA, STRANGER.id(), true));
    assertUnavailable(answerToAClient());
    cluster.ask(
        new LeaderRequest.Drain(Caller.OPERATOR, STRANGER.id(), true), LeaderReply.Done.class);
    strangerAsksToJoin();
    assertInstanceOf(LeaderReply.Policy.class, answerToAClient());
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

  private void restartWithoutTwoWorkers() {
    cluster.start(STRANGER);
    cluster.restartOnly(LeaderFixture.NODES.subList(0, 3));
    assertUnavailable(answerToAClient());
  }

  private void strangerAsksToJoin() {
    cluster.folders.put(STRANGER.id(), new HistoryPosition(42, 42, 1));
    cluster.start(STRANGER);
    assertFalse(cluster.state().view().isLive(STRANGER.id()));
  }

  private LeaderReply answerToAClient() {
    return cluster.ask(new LeaderRequest.FindPolicy(), LeaderReply.class);
  }

  private static void assertUnavailable(LeaderReply reply) {
    assertEquals(
        Refusal.Kind.UNAVAILABLE, assertInstanceOf(LeaderReply.Refused.class, reply).kind());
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
