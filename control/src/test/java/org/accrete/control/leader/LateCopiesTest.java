package org.accrete.control.leader;

import static org.accrete.control.api.Caller.OPERATOR;
import static org.accrete.control.api.Refusal.Kind.PRECONDITION_FAILED;
import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.accrete.control.leader.LeaderFixture.BOB;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterPolicy;
import org.accrete.control.api.Origin;
import org.accrete.control.api.PolicyChange;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.Versioned;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.Member;
import org.accrete.control.state.Members;
import org.accrete.control.state.RequestReceipt;
import org.accrete.core.query.QueryState;
import org.junit.jupiter.api.Test;

/** Requests that reach the leader after their clients have had an answer, or lost their tokens. */
class LateCopiesTest extends QueryScenario {
  private static final LeaderRequest DROP_WEB = drop("web", "one-drop");
  private static final Versioned WEB = new Versioned.Dataset("web");
  private static final Versioned SKY = new Versioned.Dataset("sky");
  private static final Versioned LIMITS = new Versioned.Limits();
  private static final Versioned DRAIN = new Versioned.Drain(Members.id(3));

  @Test
  void aRefusedDropStaysRefusedUnderTheNextLeader() {
    LeaderReply.Refused refused = cluster.refusal(DROP_WEB);
    cluster.load("web", 10);
    cluster.replaceLeader();

    assertEquals(refused, cluster.refusal(DROP_WEB));
    assertTrue(has("web"));
  }

  @Test
  void aDropWhoseReplyWasLostIsReportedAsDoneUnderTheNextLeader() {
    cluster.load("web", 10);
    Origin copy = decided(ADA, "one-drop", WEB);
    assertInstanceOf(LeaderReply.Done.class, ask(DROP_WEB, copy));
    cluster.load("web", 10);
    cluster.replaceLeader();
    cluster.pass(Duration.ofMinutes(29).toMillis());

    assertInstanceOf(LeaderReply.Done.class, ask(DROP_WEB, copy));
    assertTrue(has("web"));
  }

  /** From a proxy, or from a client that was suspended. No receipt is left by then. */
  @Test
  void noChangeActsAgainAfterADayAndThousandsOfDropsAndANewLeader() {
    cluster.load("web", 10);
    cluster.load("net", 10);
    Map<LeaderRequest, Origin> copies = new LinkedHashMap<>();
    copies.put(DROP_WEB, decided(ADA, "one-drop", WEB));
    copies.put(
        new LeaderRequest.Drop(ADA, "relation", "net", Optional.of("edge")),
        decided(ADA, "relation", new Versioned.Dataset("net")));
    cluster.ask(new LeaderRequest.AddTag(ADA, "first", "sky", "paper"), LeaderReply.Done.class);
    copies.put(
        new LeaderRequest.RemoveTag(ADA, "untag", "sky", "paper"), decided(ADA, "untag", SKY));
    copies.put(limit(1000), decided(OPERATOR, "short", LIMITS));
    copies.put(drain(true), decided(OPERATOR, "drain", DRAIN));
    copies.forEach(this::assertActs);
    copies.put(drain(false), decided(OPERATOR, "undo", DRAIN));
    assertActs(drain(false), decided(OPERATOR, "undo", DRAIN));
    LeaderRequest replacement = new LeaderRequest.Submit(ADA, replacement("replace"));
    copies.put(replacement, decided(ADA, "replace", SKY));
    finishAndForget(ask(replacement, decided(ADA, "replace", SKY)));

    assertActs(limit(9000), decided(OPERATOR, "long", LIMITS));
    dropTenThousandTimes();
    cluster.load("web", 10);
    cluster.ask(new LeaderRequest.AddTag(ADA, "second", "sky", "paper"), LeaderReply.Done.class);
    cluster.load("net", 10);
    cluster.pass(Duration.ofDays(1).toMillis());
    cluster.replaceLeader();
    List<DatasetEntry> datasets = cluster.state().all(DatasetEntry.class);
    assertEquals(List.of(), cluster.state().all(RequestReceipt.class));

    copies.forEach((request, copy) -> assertRefused(PRECONDITION_FAILED, ask(request, copy)));
    assertEquals(datasets, cluster.state().all(DatasetEntry.class));
    assertEquals(9000, cluster.state().policy().maxTimeMillis());
    assertTrue(cluster.state().all(Member.class).stream().noneMatch(Member::draining));
  }

  @Test
  void norDoesADropOfCachedViews() {
    Origin copy = decided(ADA, "views", SKY);
    assertActs(dropViews("views"), copy);
    finish(submit(ADA, request(REACH)));
    List<CachedIndex> cached = cluster.state().all(CachedIndex.class);
    assertFalse(cached.isEmpty());

    assertRefused(PRECONDITION_FAILED, ask(dropViews("drawn"), copy.withRequestId("drawn")));
    assertRefused(Refusal.Kind.PRECONDITION_REQUIRED, ask(dropViews("bare"), origin(ADA, "bare")));
    cluster.pass(Duration.ofMinutes(33).toMillis());
    assertRefused(PRECONDITION_FAILED, ask(dropViews("views"), copy));
    assertEquals(cached, cluster.state().all(CachedIndex.class));
    assertActs(dropViews("again"), decided(ADA, "again", SKY));
  }

  @Test
  void norDoesADropThatWasRefusedAtFirst() {
    cluster.load("web", 10);
    Origin copy = decided(ADA, "one-drop", WEB);
    assertActs(drop("web", "another"), decided(ADA, "another", WEB));
    assertRefused(Refusal.Kind.NOT_FOUND, ask(DROP_WEB, copy));
    cluster.pass(Duration.ofMinutes(70).toMillis());
    cluster.load("web", 10);

    assertRefused(PRECONDITION_FAILED, ask(DROP_WEB, copy));
    assertTrue(has("web"));
  }

  @Test
  void norDoesAReplacementWhoseRelationHasSinceBeenDropped() {
    finish(submit(ADA, saving("other", "sky", REACH)));
    LeaderRequest replacement = new LeaderRequest.Submit(ADA, replacement("replace"));
    Origin copy = decided(ADA, "replace", SKY);
    finishAndForget(ask(replacement, copy));
    assertActs(
        new LeaderRequest.Drop(ADA, "edge", "sky", Optional.of("edge")), decided(ADA, "edge", SKY));
    cluster.pass(Duration.ofMinutes(33).toMillis());

    assertRefused(PRECONDITION_FAILED, ask(replacement, copy));
    assertActs(drop("sky", "all"), decided(ADA, "all", SKY));
    cluster.load("sky", 10);
    cluster.pass(Duration.ofMinutes(33).toMillis());
    assertRefused(PRECONDITION_FAILED, ask(replacement, copy));
  }

  @Test
  void norDoesARevocationOfAllOfAnAnalystsTokens() {
    LeaderRequest revoke =
        new LeaderRequest.ChangePolicy(
            OPERATOR, PolicyChange.of(new ClusterPolicy.Revocation("ada", 0, 10)));
    assertActs(revoke, origin(OPERATOR, "revoke"));
    cluster.send(new LeaderRequest.ChangePolicy(OPERATOR, PolicyChange.ofNewToken(20)));
    cluster.pass(Duration.ofMinutes(70).toMillis());

    assertActs(revoke, origin(OPERATOR, "revoke"));
    assertActs(new LeaderRequest.Admit(), Origin.of(ADA, 20));
  }

  @Test
  void whatWouldDestroySomethingIsRefusedWithoutAVersion() {
    List<DatasetEntry> datasets = cluster.state().all(DatasetEntry.class);
    List<LeaderRequest> changes =
        List.of(
            drop("sky", "all"),
            dropViews("views"),
            new LeaderRequest.Drop(ADA, "one", "sky", Optional.of("edge")),
            new LeaderRequest.Submit(ADA, replacement("replace")),
            limit(1000),
            drain(true),
            drain(false));
    for (LeaderRequest change : changes) {
      assertRefused(Refusal.Kind.PRECONDITION_REQUIRED, ask(change, origin(OPERATOR, "id")));
    }
    assertEquals(datasets, cluster.state().all(DatasetEntry.class));
    assertEquals(ClusterPolicy.DEFAULT, cluster.state().policy());
  }

  @Test
  void whatDestroysNothingNeedsNoVersion() {
    assertActs(new LeaderRequest.Submit(ADA, saving("save", "sky", REACH)), origin(ADA, "save"));
  }

  @Test
  void aChangeThatItsClientGaveUpDoesNotUndoALaterOne() {
    cluster.load("web", 10);
    Origin drop = decided(ADA, "given up", WEB);
    Origin limit = decided(OPERATOR, "given up", LIMITS);
    long append = cluster.beginLoad("web", true);
    cluster.putBlock(append, 0, 10);
    cluster.ask(new LeaderRequest.CommitLoad(ADA, append, 1), LeaderReply.Datasets.class);
    assertActs(limit(9000), decided(OPERATOR, "afresh", LIMITS));

    assertRefused(PRECONDITION_FAILED, ask(drop("web", "given up"), drop));
    assertRefused(PRECONDITION_FAILED, ask(limit(1000), limit));
    assertTrue(has("web"));
  }

  @Test
  void aVersionThatIsYetToComeIsRefused() {
    assertRefused(
        PRECONDITION_FAILED, ask(drop("sky", "guess"), origin(ADA, "guess").decidedOn(1 << 30)));
  }

  @Test
  void aRelationIsDroppedThoughAnotherHasChanged() {
    Origin drop = decided(ADA, "edge", SKY);
    finish(submit(ADA, saving("other", "sky", REACH)));

    assertRefused(PRECONDITION_FAILED, ask(drop("sky", "all"), drop));
    assertActs(new LeaderRequest.Drop(ADA, "edge", "sky", Optional.of("edge")), drop);
  }

  @Test
  void aCopyDoesNotPutBackALimitOrADrain() {
    Origin limit = decided(OPERATOR, "short", LIMITS);
    Origin drain = decided(OPERATOR, "drain", DRAIN);
    assertActs(limit(1000), limit);
    assertActs(drain(true), drain);
    assertActs(limit(9000), decided(OPERATOR, "long", LIMITS));
    assertActs(drain(false), decided(OPERATOR, "undo", DRAIN));

    assertInstanceOf(LeaderReply.Policy.class, ask(limit(1000), limit));
    assertInstanceOf(LeaderReply.Done.class, ask(drain(true), drain));
    // A copy that has no id of its own is given a new one by each node.
    assertRefused(PRECONDITION_FAILED, ask(limit(1000), limit.withRequestId("drawn")));
    assertRefused(PRECONDITION_FAILED, ask(drain(true), drain.withRequestId("drawn")));
    assertEquals(9000, cluster.state().policy().maxTimeMillis());
    assertTrue(cluster.state().all(Member.class).stream().noneMatch(Member::draining));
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
    Origin admitted = decided(ADA, "stolen", SKY);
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
    assertInstanceOf(
        LeaderReply.Policy.class, ask(limit(9000), decided(OPERATOR, "limit", LIMITS)));
    cluster.ask(new LeaderRequest.ListDatasets(), LeaderReply.Datasets.class);
  }

  @Test
  void aLoadThatFailedSaysWhyToARepeatedCommit() {
    long load = cluster.beginLoad("web", false);
    cluster.putBlock(load, 0, 10);
    cluster.clusters = false;
    cluster.lacking.add(load);
    cluster.unavailable.add(load);
    LeaderRequest commit = new LeaderRequest.CommitLoad(ADA, load, 1);
    var first = cluster.send(commit);
    cluster.pass(25_000);

    assertRefused(Refusal.Kind.FAILED, first.get().orElseThrow());
    assertEquals(first.get().orElseThrow(), cluster.refusal(commit));
  }

  @Test
  void aCommitThatSucceededIsNeverSaidToHaveFailed() {
    long load = cluster.beginLoad("web", false);
    cluster.putBlock(load, 0, 10);
    LeaderRequest commit = new LeaderRequest.CommitLoad(ADA, load, 1);
    String id = "commit";
    assertInstanceOf(LeaderReply.Datasets.class, ask(commit, origin(ADA, id)));

    cluster.pass(Duration.ofMinutes(29).toMillis());
    assertInstanceOf(LeaderReply.Datasets.class, ask(commit, origin(ADA, id)));
    cluster.pass(Duration.ofMinutes(33).toMillis());
    assertRefused(Refusal.Kind.GONE, ask(commit, origin(ADA, id)));
    assertTrue(cluster.state().all(LoadEntry.class).isEmpty());
  }

  @Test
  void aCommitOfAnAbortedLoadIsRefusedForGood() {
    long load = cluster.beginLoad("web", false);
    cluster.ask(new LeaderRequest.AbortLoad(ADA, load), LeaderReply.Done.class);
    assertEquals(
        Refusal.Kind.NOT_FOUND, cluster.refusal(new LeaderRequest.CommitLoad(ADA, load, 0)).kind());
  }

  /** A clustered load's first table goes in the same way. */
  @Test
  void aBlockWhoseTableHasGoneIsNotSaidToHaveFailed() {
    long load = cluster.beginLoad("web", false);
    cluster.putBlock(load, 0, 10);
    cluster.ask(new LeaderRequest.CommitLoad(ADA, load, 1), LeaderReply.Datasets.class);
    assertActs(DROP_WEB, decided(ADA, "one-drop", WEB));
    cluster.pass(70_000);

    LeaderRequest copy =
        new LeaderRequest.PlaceBlock(ADA, load, "edge", 0, LeaderFixture.EDGE.types(), 1);
    assertEquals(Refusal.Kind.GONE, cluster.refusal(copy).kind());
  }

  @Test
  void norIsASubmissionWhoseQueryHasJustBeenDeleted() {
    QueryRequest request = request(REACH);
    long query = submit(ADA, request);
    finish(query);
    cluster.ask(new LeaderRequest.Forget(ADA, query), LeaderReply.Done.class);

    assertEquals(Refusal.Kind.GONE, cluster.refusal(new LeaderRequest.Submit(ADA, request)).kind());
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

  private static QueryRequest replacement(String id) {
    return saving(id, "sky", ".decl edge(x: number) .output edge edge(1).");
  }

  private void finishAndForget(LeaderReply submitted) {
    long query = assertInstanceOf(LeaderReply.Queries.class, submitted).statuses().getFirst().id();
    assertEquals(QueryState.COMPLETE, finish(query).state());
    cluster.ask(new LeaderRequest.Forget(ADA, query), LeaderReply.Done.class);
  }

  private void dropTenThousandTimes() {
    for (int i = 0; i < 10_000; i++) {
      cluster.deliver(drop("none", new UUID(0, i).toString()), Optional.empty());
      if (i % 2000 == 0) {
        cluster.pass(5);
      }
    }
  }

  private static LeaderRequest dropViews(String id) {
    return new LeaderRequest.DropViews(ADA, id, "sky", Optional.empty());
  }

  private static LeaderRequest drain(boolean draining) {
    return new LeaderRequest.Drain(OPERATOR, Members.id(3), draining);
  }

  private static LeaderRequest drop(String dataset, String id) {
    return new LeaderRequest.Drop(ADA, id, dataset, Optional.empty());
  }

  private static LeaderRequest limit(long millis) {
    return new LeaderRequest.ChangePolicy(
        OPERATOR, PolicyChange.ofLimits(Optional.of(millis), Optional.empty()));
  }

  private static Origin origin(Caller caller, String id) {
    return Origin.of(caller, 1).withRequestId(id);
  }

  /** For a change that is decided now. */
  private Origin decided(Caller caller, String id, Versioned subject) {
    LeaderRequest find = new LeaderRequest.FindVersion(subject);
    return origin(caller, id).decidedOn(cluster.ask(find, LeaderReply.Version.class).version());
  }

  private void assertActs(LeaderRequest request, Origin origin) {
    LeaderReply reply = ask(request, origin);
    assertFalse(reply instanceof LeaderReply.Refused, reply::toString);
  }

  private boolean has(String dataset) {
    return cluster.state().find(DatasetEntry.class, dataset).isPresent();
  }

  private static void assertRefused(Refusal.Kind kind, LeaderReply reply) {
    assertEquals(kind, assertInstanceOf(LeaderReply.Refused.class, reply).kind());
  }
}
