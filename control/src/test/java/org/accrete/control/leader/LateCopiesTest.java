package org.accrete.control.leader;

import static org.accrete.control.api.Caller.OPERATOR;
import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.accrete.control.leader.LeaderFixture.BOB;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.accrete.control.api.BlockOrigin;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterPolicy;
import org.accrete.control.api.Invocation;
import org.accrete.control.api.Origin;
import org.accrete.control.api.PolicyChange;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.Member;
import org.accrete.control.state.Members;
import org.accrete.control.state.RequestReceipt;
import org.accrete.core.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that reach the leader after their clients have had an answer, or lost their tokens. */
class LateCopiesTest extends QueryScenario {
  private static final LeaderRequest DROP_WEB = drop("web", "one-drop");

  @Test
  void aRefusedDropStaysRefusedUnderTheNextLeader() {
    LeaderReply.Refused refused = cluster.refusal(DROP_WEB);
    cluster.load("web", 10);
    cluster.replaceLeader();

    assertEquals(refused, cluster.refusal(DROP_WEB));
    assertTrue(has("web"));
  }

  @Test
  void aCopyThatOutlivesItsReceiptDoesNothing() {
    cluster.load("web", 10);
    Origin late = origin(ADA, "one-drop");
    assertInstanceOf(LeaderReply.Done.class, ask(DROP_WEB, origin(ADA, "one-drop")));
    cluster.load("web", 10);
    cluster.pass(Duration.ofMinutes(33).toMillis());

    assertRefused(Refusal.Kind.UNAVAILABLE, ask(DROP_WEB, late));
    assertTrue(has("web"));
  }

  /** From a proxy, or a client that was suspended, so the node takes it for a new request. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDropThatIsSentAgainHoursLaterDoesNothing(boolean succeeded) {
    if (succeeded) {
      cluster.load("web", 10);
    }
    LeaderReply first = ask(DROP_WEB, origin(ADA, "one-drop"));
    cluster.pass(Duration.ofMinutes(70).toMillis());
    cluster.load("web", 10);
    cluster.replaceLeader();

    assertEquals(first, ask(DROP_WEB, origin(ADA, "one-drop")));
    assertTrue(has("web"));
  }

  @Test
  void norDoOthersDropsPushItsIdOut() {
    ask(DROP_WEB, origin(ADA, "one-drop"));
    dropThousandsOfTimes(BOB);
    cluster.load("web", 10);

    assertRefused(Refusal.Kind.NOT_FOUND, ask(DROP_WEB, origin(ADA, "one-drop")));
    long bytes =
        cluster.state().all(RequestReceipt.class).stream()
            .filter(receipt -> receipt.analyst().equals(BOB.analyst()))
            .mapToLong(RequestReceipt::heapBytes)
            .sum();
    assertTrue(bytes <= 1 << 20, bytes + " bytes are kept");
  }

  @Test
  void norDoItsAnalystsOwn() {
    ask(DROP_WEB, origin(ADA, "one-drop"));
    dropThousandsOfTimes(ADA);
    cluster.load("web", 10);

    ask(DROP_WEB, origin(ADA, "one-drop"));
    ExpectedFailure.of(
        "bug-drop-repeated-much-later.md",
        "was dropped",
        () -> assertTrue(has("web"), "the later load was dropped"));
  }

  @Test
  void aDropWithADatedIdActsOnceThoughItsReceiptHasGone() {
    cluster.load("web", 10);
    String id = datedId();
    cluster.pass(Duration.ofMinutes(29).toMillis());
    assertInstanceOf(LeaderReply.Done.class, ask(drop("web", id), origin(ADA, id)));
    dropThousandsOfTimes(ADA);
    cluster.load("web", 10);
    cluster.replaceLeader();

    assertRefused(Refusal.Kind.UNAVAILABLE, ask(drop("web", id), origin(ADA, id)));
    assertTrue(has("web"));
  }

  @Test
  void soDoesAReplacementWhoseQueryHasBeenDeleted() {
    assertRefused(Refusal.Kind.UNAVAILABLE, replaceAgainMuchLater(datedId()));
  }

  @Test
  void andOneWhoseClientDrewItsId() {
    LeaderReply late = replaceAgainMuchLater("drawn");
    ExpectedFailure.of(
        "bug-drop-repeated-much-later.md",
        "Queries",
        () -> assertRefused(Refusal.Kind.UNAVAILABLE, late));
  }

  /**
   * A restarted leader's clock goes on from the last commit, and would date a receipt too early.
   */
  @Test
  void anIdsDateIsCommittedBeforeItIsGivenOut() {
    cluster.pass(Duration.ofMinutes(70).toMillis());
    long date = Long.parseLong(datedId().split("-", 3)[1]);
    assertTrue(cluster.committedState.asLogEntry().time().millis() >= date);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyWithNoIdDoesNothingOnceItsTextHasBeenAnswered(boolean newLeader) {
    Origin late = anonymous();
    assertRefused(Refusal.Kind.NOT_FOUND, ask(drop("web", "second"), anonymous()));
    cluster.load("web", 10);
    if (newLeader) {
      cluster.replaceLeader();
    }

    assertRefused(Refusal.Kind.UNAVAILABLE, ask(drop("web", "first"), late));
    assertTrue(has("web"));
    assertRefused(Refusal.Kind.BAD_REQUEST, ask(drop("web", "a new request"), anonymous()));
  }

  @Test
  void aChangeThatDestroysNoDataNeedsNoIdAndMayBeMadeAgain() {
    LeaderRequest dropViews = new LeaderRequest.DropViews(ADA, "first", "sky", Optional.empty());
    Origin late = anonymous();
    assertInstanceOf(LeaderReply.Done.class, ask(dropViews, anonymous()));
    LeaderRequest again = new LeaderRequest.DropViews(ADA, "again", "sky", Optional.empty());
    assertRefused(Refusal.Kind.UNAVAILABLE, ask(again, late));
    assertInstanceOf(LeaderReply.Done.class, ask(again, anonymous()));
  }

  @Test
  void aChangeThatItsClientGaveUpDoesNotUndoALaterOne() {
    Origin drop = origin(ADA, "given up");
    Origin limit = origin(OPERATOR, "given up");
    cluster.load("web", 10);
    ask(limit(9000), origin(OPERATOR, "afresh"));

    assertRefused(Refusal.Kind.UNAVAILABLE, ask(drop("web", "given up"), drop));
    assertRefused(Refusal.Kind.UNAVAILABLE, ask(limit(1000), limit));
    assertTrue(has("web"));
  }

  @Test
  void aCopyDoesNotPutBackALimitOrADrain() {
    LeaderRequest drain = new LeaderRequest.Drain(OPERATOR, Members.id(3), true);
    ask(limit(1000), origin(OPERATOR, "short"));
    ask(drain, origin(OPERATOR, "drain"));
    ask(limit(9000), origin(OPERATOR, "long"));
    ask(new LeaderRequest.Drain(OPERATOR, Members.id(3), false), origin(OPERATOR, "undo"));

    assertInstanceOf(LeaderReply.Policy.class, ask(limit(1000), origin(OPERATOR, "short")));
    assertInstanceOf(LeaderReply.Done.class, ask(drain, origin(OPERATOR, "drain")));
    assertEquals(9000, cluster.state().policy().maxTimeMillis());
    assertTrue(cluster.state().all(Member.class).stream().noneMatch(Member::draining));
  }

  /** A proxy's copy has a fresh ticket. */
  @Test
  void norDoesOneWithNoIdThatAProxyHeld() {
    ask(limit(1000), origin(OPERATOR, "short").withRequestId(Optional.empty()));
    ask(limit(9000), origin(OPERATOR, "long"));

    ask(limit(1000), origin(OPERATOR, "short").withRequestId(Optional.empty()));
    ExpectedFailure.of(
        "bug-request-without-an-id.md",
        "but was: <1000>",
        () -> assertEquals(9000, cluster.state().policy().maxTimeMillis()));
  }

  @Test
  void aRefusedCommitStaysRefusedAndANewOneSucceeds() {
    long load = cluster.beginLoad("web", false);
    LeaderRequest commit = new LeaderRequest.CommitLoad(ADA, load, 1);
    assertRefused(Refusal.Kind.BAD_REQUEST, ask(commit, origin(ADA, "early")));
    cluster.putBlock(load, 0, 10);

    assertRefused(Refusal.Kind.BAD_REQUEST, ask(commit, origin(ADA, "early")));
    assertInstanceOf(LeaderReply.Datasets.class, ask(commit, origin(ADA, "again")));
  }

  @Test
  void aNodesRefusalOfASubmissionHoldsForItsCopiesUnlessOneWasFirst() {
    RequestReceipt.Reason why = new RequestReceipt.Reason(Refusal.Kind.NOT_FOUND, "no sky");
    QueryRequest refused = request(REACH);
    cluster.refusal(new LeaderRequest.RefuseSubmission(ADA, refused.requestId(), why));
    assertEquals("no sky", cluster.refusal(new LeaderRequest.Submit(ADA, refused)).message());

    QueryRequest accepted = request(REACH);
    cluster.deliver(new LeaderRequest.Submit(ADA, accepted), Optional.empty());
    cluster.ask(
        new LeaderRequest.RefuseSubmission(ADA, accepted.requestId(), why),
        LeaderReply.Queries.class);
  }

  @Test
  void aSubmissionIsKnownForAsLongAsItsQuery() {
    QueryRequest request = request(REACH);
    long query = submit(ADA, request);
    finish(query);
    cluster.pass(Duration.ofMinutes(33).toMillis());
    assertEquals(query, submit(ADA, request));
  }

  @Test
  void aTokenThatIsRevokedOnTheWayDoesNothing() {
    Origin admitted = origin(ADA, "stolen");
    var revocation = new ClusterPolicy.Revocation("ada", 0, 10);
    cluster.send(new LeaderRequest.ChangePolicy(OPERATOR, PolicyChange.of(revocation)));

    assertRefused(Refusal.Kind.UNAUTHENTICATED, ask(drop("sky", "stolen"), admitted));
    assertRefused(Refusal.Kind.UNAUTHENTICATED, ask(new LeaderRequest.Admit(), Origin.of(ADA, 1)));
    assertTrue(has("sky"));
  }

  @Test
  void oneAnalystsReceiptsShutNobodyElseOut() {
    for (int i = 0; i < 60_000; i++) {
      String id = i + "x".repeat(1000);
      cluster.deliver(
          new LeaderRequest.DropViews(ADA, id, "sky", Optional.empty()), Optional.empty());
      if (i % 2000 == 0) {
        cluster.pass(5);
      }
    }
    cluster.pass(1000);

    assertEquals(Refusal.Kind.UNAVAILABLE, cluster.refusal(drop("sky", "more")).kind());
    submit(BOB, request(REACH));
    assertEquals(
        Refusal.Kind.FORBIDDEN,
        cluster.refusal(new LeaderRequest.Drop(BOB, "his", "sky", Optional.empty())).kind());
  }

  @Test
  void oneAnalystsWaitingShutsNobodyElseOut() {
    LeaderRequest wait =
        new LeaderRequest.Await(submit(ADA, request(REACH)), Duration.ofMinutes(1).toNanos());
    for (int i = 0; i < 11_000; i++) {
      cluster.deliver(wait, Optional.of(Origin.of(ADA, 1)));
    }
    assertInstanceOf(LeaderReply.Policy.class, ask(limit(9000), origin(OPERATOR, "limit")));
    cluster.ask(new LeaderRequest.ListDatasets(), LeaderReply.Datasets.class);
  }

  @Test
  void aLoadThatFailedSaysWhyToARepeatedCommit() {
    long load = cluster.beginLoad("web", false);
    cluster.putBlock(load, 0, 10);
    cluster.lacking.add(load);
    cluster.unavailable.add(load);
    LeaderRequest commit = new LeaderRequest.CommitLoad(ADA, load, 1);
    var first = cluster.send(commit);
    cluster.pass(25_000);

    assertRefused(Refusal.Kind.FAILED, first.get().orElseThrow());
    assertEquals(first.get().orElseThrow(), cluster.refusal(commit));
  }

  @Test
  void aCommitThatSucceededSaysSoForAsLongAsItsIdIsGood() {
    long load = cluster.beginLoad("web", false);
    cluster.putBlock(load, 0, 10);
    LeaderRequest commit = new LeaderRequest.CommitLoad(ADA, load, 1);
    String id = datedId();
    assertInstanceOf(LeaderReply.Datasets.class, ask(commit, origin(ADA, id)));

    cluster.pass(Duration.ofMinutes(29).toMillis());
    assertInstanceOf(LeaderReply.Datasets.class, ask(commit, origin(ADA, id)));
    cluster.pass(Duration.ofMinutes(33).toMillis());
    assertRefused(Refusal.Kind.UNAVAILABLE, ask(commit, origin(ADA, id)));
    assertTrue(cluster.state().all(LoadEntry.class).isEmpty());
    assertTrue(cluster.refusal(commit).message().contains("or was committed"));
  }

  /** A clustered load's first table goes in the same way. */
  @Test
  void aBlockWhoseTableHasGoneIsNotSaidToHaveFailed() {
    long load = cluster.beginLoad("web", false);
    cluster.putBlock(load, 0, 10);
    cluster.ask(new LeaderRequest.CommitLoad(ADA, load, 1), LeaderReply.Datasets.class);
    ask(DROP_WEB, origin(ADA, "one-drop"));
    cluster.pass(70_000);

    LeaderRequest copy =
        new LeaderRequest.PlaceBlock(
            ADA, load, "edge", 0, BlockOrigin.UNKNOWN, LeaderFixture.EDGE.types(), 1);
    assertEquals(Refusal.Kind.UNAVAILABLE, cluster.refusal(copy).kind());
  }

  @Test
  void norIsASubmissionWhoseQueryHasJustBeenDeleted() {
    QueryRequest request = request(REACH);
    long query = submit(ADA, request);
    finish(query);
    cluster.ask(new LeaderRequest.Forget(ADA, query), LeaderReply.Done.class);

    assertEquals(
        Refusal.Kind.UNAVAILABLE, cluster.refusal(new LeaderRequest.Submit(ADA, request)).kind());
  }

  @Test
  void aCommittedLoadIsNotSaidToHaveBeenAborted() {
    long load = cluster.beginLoad("web", false);
    cluster.putBlock(load, 0, 10);
    cluster.ask(new LeaderRequest.CommitLoad(ADA, load, 1), LeaderReply.Datasets.class);

    assertTrue(
        cluster.refusal(new LeaderRequest.AbortLoad(ADA, load)).message().contains("commit"));
    assertTrue(has("web"));
  }

  private LeaderReply replaceAgainMuchLater(String id) {
    QueryRequest replacement =
        new QueryRequest(
            id,
            "p.dl",
            ".decl edge(x: number) .output edge edge(1).",
            Optional.empty(),
            Map.of(),
            Optional.of("sky"),
            0,
            0,
            true,
            Map.of(),
            Invocation.NONE);
    long query = submit(ADA, replacement);
    finish(query);
    cluster.ask(new LeaderRequest.Forget(ADA, query), LeaderReply.Done.class);
    cluster.pass(Duration.ofMinutes(33).toMillis());
    return ask(new LeaderRequest.Submit(ADA, replacement), origin(ADA, id));
  }

  private String datedId() {
    return cluster.ask(new LeaderRequest.DateRequestId(), LeaderReply.Text.class).text() + "random";
  }

  private void dropThousandsOfTimes(Caller caller) {
    for (int i = 0; i < 5_000; i++) {
      String id = new UUID(0, i).toString();
      cluster.deliver(
          new LeaderRequest.Drop(caller, id, "none", Optional.empty()), Optional.empty());
    }
    cluster.pass(Duration.ofMinutes(33).toMillis());
  }

  private static LeaderRequest drop(String dataset, String id) {
    return new LeaderRequest.Drop(ADA, id, dataset, Optional.empty());
  }

  private static LeaderRequest limit(long millis) {
    return new LeaderRequest.ChangePolicy(
        OPERATOR, PolicyChange.ofLimits(Optional.of(millis), Optional.empty()));
  }

  private Origin anonymous() {
    return admitted(ADA);
  }

  private Origin origin(Caller caller, String id) {
    return admitted(caller).withRequestId(Optional.of(id));
  }

  private Origin admitted(Caller caller) {
    Origin origin = Origin.of(caller, 1);
    LeaderReply reply = ask(new LeaderRequest.Admit(), origin);
    return origin.withTicket(assertInstanceOf(LeaderReply.Admitted.class, reply).ticket(), "text");
  }

  private LeaderReply ask(LeaderRequest request, Origin origin) {
    var reply = cluster.deliver(request, Optional.of(origin));
    cluster.pass(50);
    return reply.get().orElseThrow();
  }

  private boolean has(String dataset) {
    return cluster.state().find(DatasetEntry.class, dataset).isPresent();
  }

  private static void assertRefused(Refusal.Kind kind, LeaderReply reply) {
    assertEquals(kind, assertInstanceOf(LeaderReply.Refused.class, reply).kind());
  }
}
