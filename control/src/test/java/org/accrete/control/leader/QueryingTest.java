package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.accrete.control.leader.LeaderFixture.BOB;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.accrete.control.api.DatasetStatus;
import org.accrete.control.api.Invocation;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.QueryResult;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.query.CopyingPlanner;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SnapshotWatermark;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.control.state.TableParts;
import org.accrete.core.plan.Hub;
import org.accrete.core.query.QueryState;
import org.accrete.core.rows.RelationSchema;
import org.accrete.runtime.port.StageProgress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryingTest extends QueryScenario {
  @Test
  void aRepeatedSubmissionIsOneQueryEvenUnderANewLeaderWithAWrongClock() {
    QueryRequest request = request(REACH);
    long query = submit(ADA, request);
    cluster.wallErrorMillis = Duration.ofDays(30).toMillis();
    cluster.replaceLeader();
    cluster.pass(1_000);
    assertTrue(cluster.status(query).seconds() < 2);
    assertEquals(query, submit(ADA, request));
    assertNotEquals(query, submit(BOB, request));
  }

  @Test
  void badRequestsAreRefusedWithTheirCause() {
    assertTrue(refusal(QueryRequest.of("a", REACH, "sea")).contains("unknown data set 'sea'"));
    assertTrue(refusal(request(REACH.replace("number", "unsigned"))).contains("schema mismatch"));
    assertTrue(refusal(request(REACH.replace("edge", "link"))).contains("no such relation"));
    assertTrue(refusal(request(REACH + "reach(z) :- reach(x).")).contains("program.dl:7"));
    assertEquals(0, cluster.state().count(SubmissionEntry.class));
  }

  @Test
  void aColumnMayBeRenamedButNotTakeAnotherColumnsName() {
    String program = ".decl edge(%s: number, %s: number) .input edge .output edge";
    List<String> stored =
        cluster
            .state()
            .find(DatasetEntry.class, "sky")
            .orElseThrow()
            .find("edge")
            .orElseThrow()
            .schema()
            .columns();
    String second = stored.getLast();
    assertTrue(
        refusal(request(program.formatted(second, stored.getFirst())))
            .contains("as column 1 and not 2"));
    assertTrue(
        refusal(request(program.formatted("_" + second.toUpperCase(Locale.ROOT), "other")))
            .contains("stored order"));
    submit(ADA, request(program.formatted("other", second)));
  }

  @Test
  void aSealFromBeforeAFaultIsIgnored() {
    long query = submit(ADA, request(REACH));
    RunningStage stage = stage(query);
    long epoch = cluster.state().epoch().number();
    cluster.kill(3);
    cluster.decide(engine ->
        engine.sealed(
            stage.id(), epoch, cluster.written(stage, stage.id(), 5, _ -> true), Set.of()));
    assertEquals(stage.id(), stage(query).id());
    assertEquals(QueryState.RECOVERING, cluster.status(query).state());
    assertEquals("node n0003:1 died", finish(query).recoveries().getFirst().cause());
  }

  @Test
  void aQueryIsCompleteOnlyOnceItsAnswerIsOnTwoHosts() {
    long query = submit(ADA, request(REACH));
    cluster.lacking.addAll(outputStage(query).openTables().boxed().toList());
    assertEquals(QueryState.RUNNING, finish(query).state());
    assertEquals(Refusal.Kind.FAILED, cluster.refusal(new LeaderRequest.FindResult(query)).kind());
    cluster.lacking.clear();
    cluster.lacking.add(edges);
    cluster.pass(50);
    assertEquals(QueryState.COMPLETE, cluster.status(query).state());
  }

  @Test
  void twoQueriesBuildAnIndexOnceAndEitherMayBeCancelled() {
    long first = submit(ADA, request(REACH));
    long second = submit(BOB, request(REACH));
    long third = submit(BOB, request(REACH));
    assertEquals(1, cluster.state().count(RunningStage.class));
    assertEquals(
        Refusal.Kind.FORBIDDEN, cluster.refusal(new LeaderRequest.Cancel(BOB, first)).kind());
    cluster.ask(new LeaderRequest.Cancel(ADA, first), LeaderReply.Queries.class);
    int withIndex = finish(second).stages().size();
    assertTrue(finish(third).stages().size() < withIndex);
    assertEquals(QueryState.CANCELLED, cluster.status(first).state());
  }

  @Test
  void aLostIndexIsBuiltAgainAsSoonAsItsInputIsBack() {
    long query = submit(ADA, request(REACH));
    String build = stage(query).plan().title();
    sealWithCopies(query);
    loseIndexAndInput(query);
    cluster.unavailable.remove(edges);
    cluster.pass(100);
    assertEquals(build, stage(query).plan().title());
    cluster.unavailable.clear();
    assertEquals(QueryState.COMPLETE, finish(query).state());
  }

  @Test
  void aStageGoesOnIfItsIndexComesBackWithItsInput() {
    long query = submit(ADA, request(REACH));
    long stage = outputStage(query).id();
    loseIndexAndInput(query);
    cluster.unavailable.clear();
    cluster.pass(100);
    assertEquals(stage, stage(query).id());
    assertEquals(QueryState.COMPLETE, finish(query).state());
  }

  @Test
  void aStageThatIsGivenUpCountsAsLostUntilItIsRedone() {
    long query = submit(ADA, request(REACH));
    sealWithCopies(query);
    List<Long> indexes = new ArrayList<>(outputStage(query).inputs());
    indexes.remove(Long.valueOf(edges));
    cluster.pass(30_000);
    cluster.unavailable.addAll(indexes);
    cluster.pass(100);
    cluster.unavailable.clear();
    outputStage(query);
    cluster.pass(20_000);

    assertTrue(finish(query).recoveries().getFirst().lostSeconds() > 20);
  }

  @Test
  void aQueryThatWaitsForAStalledIndexIsStalledToo() {
    submit(ADA, request(REACH));
    long waiting = submit(BOB, request(REACH));
    cluster.unavailable.add(edges);
    cluster.pass(100);
    assertEquals(QueryState.STALLED, cluster.status(waiting).state());
  }

  @Test
  void aDroppedDataSetOutlivesTheQueryThatUsesItAndNoMore() {
    long query = submit(ADA, request(REACH));
    cluster.ask(new LeaderRequest.Drop(ADA, "d", "sky", Optional.empty()), LeaderReply.Done.class);
    cluster.pass(1_000);
    assertEquals(QueryState.COMPLETE, finish(query).state());
    cluster.pass(1_000);
    assertEquals(1, cluster.state().count(TableParts.class));
    cluster.pass(Duration.ofDays(8).toMillis());
    assertEquals(
        0, cluster.state().count(TableParts.class) + cluster.state().count(SubmissionEntry.class));
  }

  @Test
  void savedOutputsOutliveTheirQuery() {
    long query =
        submit(
            ADA,
            new QueryRequest(
                "s", "p.dl", REACH, Optional.of("sky"), Map.of(), Optional.of("trees"), 0, 0));
    finish(query);
    cluster.ask(new LeaderRequest.Forget(ADA, query), LeaderReply.Done.class);
    cluster.pass(1_000);
    DatasetStatus saved =
        cluster
            .ask(new LeaderRequest.ListDatasets(), LeaderReply.Datasets.class)
            .statuses()
            .getLast();
    assertEquals(RelationSchema.ofNumbers("reach", "x"), saved.relations().getFirst().schema());
    assertEquals(10_000_000, saved.relations().getFirst().rows());
  }

  @Test
  void aReplacedRelationOutlivesTheQueryThatBeganWithItAndNoMore() {
    long old = storedEdges();
    long reader = submit(ADA, request(REACH));
    String smaller = ".decl edge(only: symbol) .output edge edge(\"a\").";
    Function<Boolean, QueryRequest> save =
        replace ->
            new QueryRequest(
                "s" + replace,
                "p.dl",
                smaller,
                Optional.empty(),
                Map.of(),
                Optional.of("sky"),
                0,
                0,
                replace,
                Map.of(),
                Invocation.NONE);
    assertTrue(refusal(save.apply(false)).contains("--replace"));
    assertEquals(
        Refusal.Kind.FORBIDDEN,
        cluster
            .ask(new LeaderRequest.Submit(BOB, save.apply(true)), LeaderReply.Refused.class)
            .kind());
    long writer = submit(ADA, save.apply(true));
    assertEquals(old, storedEdges());
    assertEquals(QueryState.COMPLETE, finish(writer).state());
    assertNotEquals(old, storedEdges());
    cluster.replaceLeader();
    cluster.pass(1_000);
    assertTrue(cluster.state().hasTable(old));
    assertEquals(QueryState.COMPLETE, finish(reader).state());
    cluster.pass(1_000);
    assertFalse(cluster.state().hasTable(old));
  }

  private long storedEdges() {
    return cluster.state().find(DatasetEntry.class, "sky").orElseThrow().tables().getFirst();
  }

  @Test
  void theTimeLimitFailsAQuery() {
    long query =
        submit(
            ADA,
            new QueryRequest(
                "t", "p.dl", REACH, Optional.of("sky"), Map.of(), Optional.empty(), 2_000, 0));
    cluster.pass(3_000);
    assertEquals(QueryState.FAILED, cluster.status(query).state());
    assertEquals(0, cluster.state().count(RunningStage.class));
  }

  @Test
  void heavyQueriesQueueFairlyAndALookupPassesThem() {
    finish(submit(ADA, request(REACH)));
    String scan = REACH.replace("reach(x), edge(x, y)", "edge(x, y), x < y");
    List<Long> adas = IntStream.range(0, 10).mapToObj(_ -> submit(ADA, request(scan))).toList();
    assertEquals(QueryState.RUNNING, cluster.status(submit(BOB, request(scan))).state());
    long bobs = submit(BOB, request(scan));
    assertEquals(QueryState.QUEUED, cluster.status(bobs).state());
    assertEquals(QueryState.COMPLETE, finish(submit(ADA, request(REACH))).state());
    finish(adas.getFirst());
    finish(adas.get(1));
    assertEquals(QueryState.RUNNING, cluster.status(bobs).state());
    assertEquals(QueryState.QUEUED, cluster.status(adas.get(8)).state());
  }

  @ParameterizedTest
  @CsvSource({"1000000000, 0", "0, 1000000000"})
  void recursionsThatProveHeavyMakeRoomAndWaitTheirTurn(long joined, long effort) {
    finish(submit(ADA, request(REACH)));
    List<Long> queries = IntStream.range(0, 10).mapToObj(_ -> submit(ADA, request(REACH))).toList();
    assertEquals(10, cluster.state().count(RunningStage.class));
    show(StageProgress.Phase.RUNNING, usage(joined, joined / 4, 0), effort, List.of());
    assertEquals(8, cluster.state().count(RunningStage.class));
    assertEquals(QueryState.QUEUED, cluster.status(queries.getLast()).state());
    queries.forEach(query -> assertEquals(QueryState.COMPLETE, finish(query).state()));
  }

  @Test
  void recursionsThatProveHeavySlowlyWaitTheirTurnToo() {
    startTenRecursions();
    cluster.pass(2 * RunningStage.LONG_MILLIS);
    assertEquals(8, stagesAfterWork(5_000_000));
  }

  @Test
  void recursionsThatWereShownWhileSmallWaitTheirTurnToo() {
    List<Long> queries = startTenRecursions();
    queries.forEach(query -> snapshot(query, List.of()));
    List<Long> stages = queries.stream().map(query -> stage(query).id()).toList();
    stagesAfterWork(5_000_000);
    assertEquals(queries.subList(8, 10), queued(queries));

    cluster.replaceLeader();
    cluster.pass(2000);
    showCaughtUpAndHeavy();
    assertEquals(queries.subList(8, 10), queued(queries));
    assertEquals(stages, queries.stream().map(query -> stage(query).id()).toList());

    finish(queries.getFirst());
    assertEquals(queries.subList(9, 10), queued(queries.subList(1, 10)));
    queries
        .subList(1, 10)
        .forEach(query -> assertEquals(QueryState.COMPLETE, finish(query).state()));
  }

  @Test
  void aSuspendedStageMakesUpForACrashAndThenWaitsAgain() {
    List<Long> queries = startTenRecursions();
    queries.forEach(query -> snapshot(query, List.of()));
    stagesAfterWork(5_000_000);
    cluster.kill(3);
    cluster.pass(10_000);
    assertEquals(List.of(), queued(queries));

    showCaughtUpAndHeavy();
    assertEquals(queries.subList(8, 10), queued(queries));
  }

  @Test
  void aFreedPlaceGoesToTheAnalystWithFewestWhetherSuspendedOrNot() {
    List<Long> adas = startTenRecursions();
    adas.forEach(query -> snapshot(query, List.of()));
    stagesAfterWork(5_000_000);
    submit(BOB, request(REACH));
    long requeued = submit(BOB, request(REACH));
    assertEquals(QueryState.QUEUED, cluster.status(requeued).state());

    finish(adas.getFirst());
    finish(adas.get(1));
    assertEquals(QueryState.RUNNING, cluster.status(requeued).state());
    assertEquals(adas.subList(8, 10), queued(adas.subList(2, 10)));
    finish(adas.get(2));
    assertEquals(adas.subList(9, 10), queued(adas.subList(3, 10)));
  }

  @Test
  void aNewLeaderKnowsWhichStagesHaveThePlaces() {
    List<Long> adas = startTenRecursions();
    adas.forEach(query -> snapshot(query, List.of()));
    stagesAfterWork(5_000_000);
    long bobs = submit(BOB, request(REACH));
    finish(adas.getFirst());

    cluster.progress = Optional.empty();
    cluster.replaceLeader();
    cluster.pass(2000);
    showCaughtUpAndHeavy();
    assertEquals(QueryState.RUNNING, cluster.status(bobs).state());
    assertEquals(adas.subList(8, 10), queued(adas.subList(1, 10)));
  }

  @Test
  void theWaitForAPlaceIsNotChargedToACrash() {
    long queued = startTenRecursions().getLast();
    stagesAfterWork(5_000_000);
    assertWaitIsNotChargedToACrash(queued);
  }

  /** A handover's rewind leaves it facts to fire again, which it cannot do until it resumes. */
  @Test
  void theWaitOfASuspendedStageIsNotChargedToACrash() {
    List<Long> queries = startTenRecursions();
    queries.forEach(query -> snapshot(query, List.of()));
    stagesAfterWork(5_000_000);
    cluster.kill(3);
    cluster.pass(10_000);
    showCaughtUp(50);
    long epoch = cluster.state().epoch().number();
    show(epoch, StageProgress.Phase.RECOVERING, usage(5_000_000, 0, 0), 0, List.of());
    assertEquals(queries.subList(8, 10), queued(queries));
    assertLostSecondsStandStill(queries.getLast());
  }

  private void showCaughtUpAndHeavy() {
    long epoch = cluster.state().epoch().number();
    show(epoch, StageProgress.Phase.RUNNING, usage(5_000_000, 0, 0), 0, List.of());
  }

  /** Those that are shown as queued, which must be those that the log has as suspended. */
  private List<Long> queued(List<Long> queries) {
    List<Long> queued =
        queries.stream()
            .filter(query -> cluster.status(query).state() == QueryState.QUEUED)
            .toList();
    assertEquals(queued, queries.stream().filter(query -> stage(query).suspended()).toList());
    return queued;
  }

  private List<Long> startTenRecursions() {
    finish(submit(ADA, request(REACH)));
    List<Long> queries = IntStream.range(0, 10).mapToObj(_ -> submit(ADA, request(REACH))).toList();
    assertEquals(10, cluster.state().count(RunningStage.class));
    return queries;
  }

  private long stagesAfterWork(long rows) {
    show(StageProgress.Phase.RUNNING, usage(rows, 0, 0), 0, List.of());
    return cluster.state().count(RunningStage.class);
  }

  @Test
  void aStageIsPlannedAgainOnceForAKeyWithMoreThanAWorkersShare() {
    long query = submit(ADA, request(COUNTING));
    RunningStage first = outputStage(query);
    showHub(2_000_000, 1L << 30);
    showHub(500_000, 500_000);
    assertEquals(first.id(), stage(query).id());

    showHub(2_000_000, 2_000_000);
    RunningStage second = stage(query);
    assertEquals(1, second.plan().hubs());
    cluster.replaceLeader();
    showHub(2_000_000, 2_000_000);
    assertEquals(second.id(), stage(query).id());
    assertEquals(QueryState.COMPLETE, finish(query).state());
  }

  @Test
  void aStageThatASnapshotShowsKeepsItsHub() {
    long query = submit(ADA, request(COUNTING));
    RunningStage first = outputStage(query);
    snapshot(query, List.of());
    showHub(2_000_000, 2_000_000);
    assertEquals(first.id(), stage(query).id());
  }

  @Test
  void anotherAnalystsSnapshotDoesNotKeepAStageOnItsHub() {
    long query = submit(ADA, request(COUNTING));
    RunningStage first = outputStage(query);
    snapshot(LeaderFixture.BOB, query, List.of());
    showHub(2_000_000, 2_000_000);
    assertNotEquals(first.id(), stage(query).id(), "the stage is kept");
  }

  @Test
  void aStageThatWasPlannedAgainBuildsOnItsPredecessorsSnapshot() {
    long query = submit(ADA, request(COUNTING));
    outputStage(query);
    snapshot(LeaderFixture.BOB, query, List.of());
    var shown = cluster.state().get(SnapshotWatermark.class, query).tables().values();
    showHub(2_000_000, 2_000_000);
    assertEquals(1, stage(query).plan().hubs());
    assertEquals(2, snapshot(query, List.copyOf(shown)).sequence());
  }

  /** The planner may count in a store, or copy finished counts into a set. */
  @Test
  void aCopyOfFinalValuesIsNotUnitedWithASnapshotOfEarlierOnes() {
    long query = submit(ADA, request(COUNTING.replace(".output reach", ".output size")));
    RunningStage counting = outputStage(query);
    QueryResult first = snapshot(LeaderFixture.BOB, query, List.of());
    cluster.decide(engine -> CopyingPlanner.replace(engine, counting));
    assertNotEquals(counting.id(), stage(query).id());

    var reply = cluster.send(new LeaderRequest.TakeSnapshot(ADA, query));
    assertTrue(stage(query).snapshot().isEmpty(), "a key would have two rows");
    assertEquals(
        first.relations(), ((LeaderReply.Outputs) reply.get().orElseThrow()).result().relations());
  }

  private void showHub(long rows, long allWork) {
    show(
        StageProgress.Phase.RUNNING,
        usage(allWork, rows, 0),
        allWork,
        List.of(new Hub("size", List.of(0), 42, rows, 0)));
  }

  private void loseIndexAndInput(long query) {
    cluster.unavailable.addAll(outputStage(query).inputs());
    cluster.unavailable.add(edges);
    cluster.pass(100);
    assertEquals(QueryState.STALLED, cluster.status(query).state());
    assertTrue(cluster.status(query).reason().contains("edge in data set sky"));
  }

  private String refusal(QueryRequest request) {
    return cluster.refusal(new LeaderRequest.Submit(ADA, request)).message();
  }
}
