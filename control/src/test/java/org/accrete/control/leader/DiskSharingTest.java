package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.accrete.control.leader.LeaderFixture.BOB;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.accrete.control.api.Caller;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.QueryResult;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.NodeIdentity;
import org.accrete.control.state.RunningStage;
import org.accrete.core.plan.Seal;
import org.accrete.core.query.QueryState;
import org.accrete.core.storage.DiskUsage;
import org.accrete.runtime.port.StageProgress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What one analyst's snapshots, data sets, answers and queries leave of the disks for the others.
 */
class DiskSharingTest extends QueryScenario {
  private static final long GIBIBYTE = 1 << 30;
  private static final String ENDLESS = ".decl n(x: number) .output n n(0). n(x + 1) :- n(x).";

  @Test
  void aSnapshotThatWouldFillTheDisksIsRefused() {
    long query = submit(ADA, request(ENDLESS));
    cluster.partBytes = GIBIBYTE;
    snapshot(BOB, query, List.of());
    cluster.disk = new DiskUsage(GIBIBYTE / 2, GIBIBYTE / 2, Optional.empty());
    cluster.pass(500);
    assertEquals(
        Refusal.Kind.UNAVAILABLE,
        cluster.refusal(new LeaderRequest.TakeSnapshot(BOB, query)).kind());
  }

  @Test
  void aQueryWaitsForSnapshotsToExpireRatherThanFailAndNoLaterOneShowsLess() {
    long query = submit(ADA, request(ENDLESS));
    cluster.partBytes = GIBIBYTE;
    long first = tableOf(snapshot(BOB, query, List.of()));
    long second = tableOf(snapshot(BOB, query, List.of(first)));
    show(StageProgress.Phase.RUNNING, usage(0, 0, 1 << 20), 0, List.of());
    cluster.disk = new DiskUsage(2 * GIBIBYTE, 0, Optional.of("the disk is full"));
    cluster.pass(110_000);
    assertTrue(cluster.state().hasTable(first));
    for (int i = 0; i < 100 && cluster.state().hasTable(second); i++) {
      cluster.pass(500);
    }
    cluster.disk = DiskUsage.UNLIMITED;
    cluster.pass(30_000);
    assertEquals(QueryState.RUNNING, cluster.status(query).state());
    assertFalse(cluster.state().hasTable(first) || cluster.state().hasTable(second));
    assertEquals(
        Refusal.Kind.UNAVAILABLE,
        cluster.refusal(new LeaderRequest.TakeSnapshot(ADA, query)).kind());
    assertEquals(QueryState.COMPLETE, finish(query).state());
  }

  @Test
  void anotherAnalystsSnapshotsDoNotPushOutTheOwners() {
    long query = submit(ADA, request(ENDLESS));
    QueryResult owners = snapshot(ADA, query, List.of());
    QueryResult last = owners;
    for (int i = 0; i < 20; i++) {
      last = snapshot(BOB, query, List.of(tableOf(last)));
    }
    LeaderRequest find = new LeaderRequest.FindSnapshot(query, owners.sequence());
    assertEquals(owners, cluster.ask(find, LeaderReply.Outputs.class).result());
  }

  @Test
  void oneAnalystsDataSetsGetTwoThirdsOfTheDisks() {
    cluster.disk = new DiskUsage(0, 9 * GIBIBYTE / 2, Optional.empty());
    cluster.partBytes = GIBIBYTE;
    cluster.pass(2000);
    IntStream.range(0, 4).forEach(i -> cluster.load("large" + i, 1));
    LoadRequest load = new LoadRequest("more", "more", List.of(LeaderFixture.EDGE), false);
    assertEquals(
        Refusal.Kind.FAILED, cluster.refusal(new LeaderRequest.BeginLoad(ADA, load)).kind());
    submit(ADA, request(ENDLESS));
    cluster.ask(new LeaderRequest.BeginLoad(BOB, load), LeaderReply.Begun.class);
  }

  @Test
  void aCopyThatNoLiveHostCanHoldTakesNothingOfAShare() {
    cluster.disk = new DiskUsage(0, 9 * GIBIBYTE / 2, Optional.empty());
    cluster.partBytes = GIBIBYTE;
    cluster.pass(2000);
    IntStream.range(0, 2).forEach(i -> cluster.load("large" + i, 1));
    cluster.kill(2);
    cluster.kill(3);
    cluster.pass(20_000);
    LoadRequest load = new LoadRequest("more", "more", List.of(LeaderFixture.EDGE), false);
    cluster.ask(new LeaderRequest.BeginLoad(ADA, load), LeaderReply.Begun.class);
  }

  @Test
  void soDoTheirAnswers() {
    cluster.disk = new DiskUsage(0, 3 * GIBIBYTE, Optional.empty());
    cluster.partBytes = GIBIBYTE;
    IntStream.range(0, 4).forEach(_ -> finish(submit(ADA, request(ENDLESS))));
    cluster.pass(2000);
    assertEquals(
        Refusal.Kind.FAILED,
        cluster.refusal(new LeaderRequest.Submit(ADA, request(ENDLESS))).kind());
    submit(BOB, request(ENDLESS));
  }

  @Test
  void aQueryDoesNotWaitForAnIndexWhoseStageHasOtherWork() {
    cluster.load("small", 200_000);
    String lookup =
        """
        .decl edge(x: number, y: number) .input edge
        .decl a(z: number) .output a
        a(z) :- edge(1, y), edge(y, z).
        """;
    String slow = ".decl b(x: number) .output b b(x) :- x = range(0, 1000000000000000), x % 7 = 9.";
    long builder = submit(BOB, QueryRequest.of("slow", lookup + slow, "small"));
    assertTrue(
        stage(builder).plan().stores().stream()
            .anyMatch(store -> store.seal().map(Seal::role).orElse(null) instanceof Seal.Cached));
    long query = submit(ADA, QueryRequest.of("lookup", lookup, "small"));
    assertEquals(QueryState.COMPLETE, finish(query).state());
  }

  @Test
  void aSecondIndexGoesAtOnceIfTheDisksFillWhileTheFirstIsBeingDeleted() {
    cluster.load("other", 10_000_000);
    cluster.partBytes = GIBIBYTE;
    for (String dataset : List.of("sky", "other")) {
      long query = submit(ADA, QueryRequest.of(dataset, REACH, dataset));
      finish(query);
      cluster.send(new LeaderRequest.Forget(ADA, query));
    }
    cluster.pass(60_000);
    assertEquals(2, cluster.state().count(CachedIndex.class));
    long index = cluster.state().all(CachedIndex.class).getFirst().table();
    long onEachNode =
        2 * GIBIBYTE * cluster.state().parts(index).size() / LeaderFixture.NODES.size();

    cluster.disk = new DiskUsage(81 * onEachNode / 2, 19 * onEachNode / 2, Optional.empty());
    cluster.pass(1000);
    assertEquals(1, cluster.state().count(CachedIndex.class));
    cluster.disk = new DiskUsage(42 * onEachNode, 8 * onEachNode, Optional.empty());
    cluster.pass(1000);
    assertEquals(0, cluster.state().count(CachedIndex.class));
  }

  @Test
  void anEndlessLargeQueryLetsAnotherAnalystsLargeOneRun() {
    long memoryBytes = LeaderFixture.NODES.stream().mapToLong(NodeIdentity::memoryBytes).sum();
    submit(BOB, request(ENDLESS));
    cluster.pass(1000);
    long query = submit(ADA, request(ENDLESS));
    show(StageProgress.Phase.RUNNING, usage(0, 0, memoryBytes * 4 / 10), 0, List.of());
    cluster.pass(Duration.ofHours(6).toMillis());
    assertEquals(QueryState.RUNNING, cluster.status(query).state());
  }

  @Test
  void soDoThoseOfTwoAnalysts() {
    submit(BOB, request(ENDLESS));
    cluster.pass(1000);
    submit(new Caller("cy", false), request(ENDLESS));
    cluster.pass(1000);
    long query = submit(ADA, request(ENDLESS));
    showThatTwoExceedTheMemory();
    cluster.pass(Duration.ofHours(5).toMillis());
    assertEquals(QueryState.RUNNING, cluster.status(query).state());
  }

  @ParameterizedTest
  @CsvSource({"500, true", "1, false"})
  void anOverdueQueryYieldsTheDisksOnlyIfItHoldsMoreThanItsShare(long mebibytes, boolean yields) {
    long overdue =
        submit(BOB, request(ENDLESS + " .decl m(x: number) .output m m(x) :- n(x), !n(x + 2)."));
    cluster.partBytes = mebibytes << 20;
    sealWithCopies(overdue);
    show(StageProgress.Phase.RUNNING, usage(0, 0, 200 << 20), 0, List.of());
    cluster.pass(Duration.ofHours(3).toMillis());
    long query = submit(ADA, request(ENDLESS));

    cluster.disk = new DiskUsage(300 << 20, 1 << 20, Optional.empty());
    cluster.pass(10_000);
    assertEquals(yields, cluster.state().find(RunningStage.class, query).isPresent());
    assertEquals(!yields, cluster.state().find(RunningStage.class, overdue).isPresent());
  }

  @Test
  void aQueryBesideAnOverdueOneKeepsItsWorkWhenThatOnesNextStageBegins() {
    String twoStages = ENDLESS + " .decl m(x: number) .output m m(x) :- n(x), !n(x + 2).";
    long overdue = submit(BOB, request(twoStages));
    cluster.pass(Duration.ofHours(3).toMillis());
    long query = submit(ADA, request(ENDLESS));
    showThatTwoExceedTheMemory();
    long begun = stage(query).id();

    seal(stage(overdue));
    cluster.pass(60_000);
    assertEquals(QueryState.RUNNING, cluster.status(overdue).state());
    assertEquals(QueryState.RUNNING, cluster.status(query).state());
    assertEquals(begun, stage(query).id());
  }

  @Test
  void aQueryBesideAnOverdueOneKeepsItsWorkUnderANewLeader() {
    String twoStages = ENDLESS + " .decl m(x: number) .output m m(x) :- n(x), !n(x + 2).";
    long overdue = submit(BOB, request(twoStages));
    cluster.pass(Duration.ofHours(3).toMillis());
    long query = submit(ADA, request(ENDLESS));
    seal(stage(overdue));
    showThatTwoExceedTheMemory();
    List<RunningStage> begun = List.of(stage(overdue), stage(query));

    cluster.replaceLeader();
    showThatTwoExceedTheMemory();
    cluster.pass(60_000);
    assertEquals(
        begun.stream().map(RunningStage::id).toList(),
        cluster.state().all(RunningStage.class).stream().map(RunningStage::id).toList());
  }

  @Test
  void timeSpentSuspendedDoesNotMakeAStageOverdue() {
    finish(submit(BOB, request(REACH)));
    List<Long> bobs = IntStream.range(0, 9).mapToObj(_ -> submit(BOB, request(REACH))).toList();
    bobs.forEach(query -> snapshot(BOB, query, List.of()));
    show(StageProgress.Phase.RUNNING, usage(5_000_000, 0, 0), 0, List.of());
    cluster.pass(Duration.ofMinutes(90).toMillis());
    assertTrue(stage(bobs.getLast()).suspended());
    bobs.subList(0, 8).forEach(this::finish);
    cluster.pass(Duration.ofMinutes(90).toMillis());

    long query = submit(ADA, request(ENDLESS));
    showThatTwoExceedTheMemory();
    assertEquals(QueryState.QUEUED, cluster.status(query).state());
    cluster.pass(Duration.ofMinutes(40).toMillis());
    assertEquals(QueryState.RUNNING, cluster.status(query).state());
  }

  private void showThatTwoExceedTheMemory() {
    long memoryBytes = LeaderFixture.NODES.stream().mapToLong(NodeIdentity::memoryBytes).sum();
    show(StageProgress.Phase.RUNNING, usage(0, 0, memoryBytes * 4 / 10), 0, List.of());
    cluster.pass(1000);
  }

  @Test
  void theWaitForMemoryIsNotChargedToACrash() {
    long memoryBytes = LeaderFixture.NODES.stream().mapToLong(NodeIdentity::memoryBytes).sum();
    submit(BOB, request(ENDLESS));
    cluster.pass(1000);
    long query = submit(ADA, request(ENDLESS));
    show(StageProgress.Phase.RUNNING, usage(0, 0, memoryBytes * 4 / 10), 0, List.of());
    cluster.pass(1000);
    assertWaitIsNotChargedToACrash(query);
  }

  private static long tableOf(QueryResult result) {
    return result.relations().getFirst().parts().getFirst().table();
  }

  @Test
  void disksThatFillWhileANodeIsBrieflyAwayFailNoQuery() {
    long query = submit(ADA, request(ENDLESS));
    show(StageProgress.Phase.RUNNING, usage(0, 0, 1 << 20), 0, List.of());
    cluster.pass(1000);
    cluster.kill(3);
    cluster.disk = new DiskUsage(2 * GIBIBYTE, 0, Optional.of("the disk is full"));

    cluster.pass(20_000);
    assertFalse(cluster.status(query).state().ended());

    cluster.pass(20_000);
    assertEquals(QueryState.FAILED, cluster.status(query).state());
  }
}
