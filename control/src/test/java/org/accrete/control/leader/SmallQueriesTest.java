package org.accrete.control.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.FixedPartitions;
import org.accrete.control.state.OpenAnswerTable;
import org.accrete.control.state.ReplicaSet;
import org.accrete.control.state.Rewrite;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SharedProgram;
import org.accrete.control.state.TableParts;
import org.accrete.core.env.NodeId;
import org.accrete.core.query.QueryState;
import org.accrete.core.storage.DiskUsage;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.table.AnswerFile;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;
import org.accrete.runtime.port.FusedOrder;
import org.accrete.runtime.port.FusedOutcome;
import org.accrete.runtime.port.FusedQueries;
import org.accrete.runtime.port.StageUsage;
import org.junit.jupiter.api.Test;

/** The leader's side of small queries, with the test playing the nodes that evaluate and store. */
class SmallQueriesTest {
  private record Attempt(
      NodeId node, FusedOrder.Plan plan, CompletableFuture<FusedOutcome> outcome) {
    void answer() {
      outcome.complete(
          new FusedOutcome.Answered(
              Map.of("out", new FusedOutcome.Relation(new byte[20], 1, 7)),
              List.of(),
              Collections.nCopies(plan.fused().stage().stores().size(), 1L),
              StageUsage.NONE));
    }
  }

  private record Write(Part part, CompletableFuture<DurablePart> synced) {}

  private final List<Attempt> attempts = new ArrayList<>();
  private final List<Write> writes = new ArrayList<>();
  private final Set<NodeId> silentColdReplicas = new HashSet<>();
  private final LeaderFixture cluster =
      new LeaderFixture(List.of(), each -> each.fusedQueries = new Nodes());
  private int requests;

  @Test
  void aQueryIsCompleteOnlyOnceItsAnswerIsSynced() {
    long query = submit(1);
    attempts.getFirst().answer();
    cluster.pass(100);
    assertFalse(cluster.status(query).state().ended());

    sync(writes.getFirst());
    assertEquals(QueryState.COMPLETE, cluster.status(query).state());
    assertEquals(List.of(new QueryReport.Output("out", 1, 7)), cluster.status(query).outputs());
  }

  @Test
  void answersThatArriveDuringAWriteShareTheNext() {
    List<Long> queries = IntStream.range(0, 5).mapToObj(this::submit).toList();
    attempts.getFirst().answer();
    cluster.pass(20);
    attempts.forEach(Attempt::answer);
    cluster.pass(20);
    sync(writes.getFirst());
    sync(writes.getLast());

    assertEquals(2, writes.size());
    assertEquals(1, cluster.state().count(TableParts.class));
    queries.forEach(query -> assertEquals(QueryState.COMPLETE, cluster.status(query).state()));
  }

  @Test
  void queriesThatDifferInTheirFactsShareAPlan() {
    submit(1);
    submit(1_000_000);
    assertSame(attempts.getFirst().plan, attempts.getLast().plan);
    assertEquals(2, attempts.size());
  }

  @Test
  void queriesThatDifferInANumberOfARuleShareAPlanOnceItHasVaried() {
    IntStream.range(5, 8).forEach(limit -> submit("out(x) :- x = range(0, %d).".formatted(limit)));
    assertNotSame(attempts.get(0).plan, attempts.get(1).plan);
    assertSame(attempts.get(1).plan, attempts.get(2).plan);

    attempts.get(2).outcome.complete(new FusedOutcome.NotSmall("its plan is bad"));
    cluster.pass(50);
    assertEquals(Map.of(), attempts.get(3).plan.fused().given());
  }

  @Test
  void endedQueriesShareTheirTextUntilTheLastIsDeleted() {
    String comment = "/* " + "long ".repeat(2_000);
    List<String> texts =
        List.of(comment + "\ud83c\udf0c */ out(1).", comment + "\ud83c\udf0d */ out(22).");
    List<Long> queries = texts.stream().map(this::submit).toList();
    attempts.forEach(Attempt::answer);
    cluster.pass(20);
    sync(writes.getLast());
    assertTrue(cluster.state().queryBytes(queries.getLast()) < 3_000);

    forget(queries.getFirst());
    cluster.replaceLeader();
    var found =
        cluster.ask(
            new LeaderRequest.FindSubmission(queries.getLast()), LeaderReply.Submitted.class);
    assertEquals(programOf(texts.getLast()), found.request().program());
    forget(queries.getLast());
    assertEquals(0, cluster.state().count(SharedProgram.class));
  }

  @Test
  void aFileOfAnEarlierEpochIsWrittenAgain() {
    long query = submit(1);
    attempts.getFirst().answer();
    cluster.pass(20);
    Write first = writes.getFirst();
    List<NodeId> holders = holdersOf(first);
    long epoch = cluster.state().epoch().number();
    cluster.kill(
        IntStream.range(1, 4)
            .filter(node -> !holders.contains(LeaderFixture.NODES.get(node).id()))
            .max()
            .orElseThrow());
    while (cluster.state().epoch().number() == epoch) {
      cluster.pass(5);
    }
    assertEquals(1, writes.size());
    sync(first);
    assertFalse(cluster.status(query).state().ended());

    sync(writes.getLast());
    assertEquals(QueryState.COMPLETE, cluster.status(query).state());
  }

  @Test
  void noFileHasAnIdThatIsNotCommitted() {
    submit(1);
    // The table that was opened for it is closed again before the last attempt ends.
    cluster.pass(4_800);
    assertEquals(0, cluster.state().count(OpenAnswerTable.class));
    cluster.quorum = false;
    attempts.getLast().answer();
    cluster.pass(100);
    assertEquals(List.of(), writes);

    cluster.quorum = true;
    cluster.pass(100);
    assertEquals(1, writes.size());
  }

  @Test
  void anAnswersTableStaysOpenWhileAMergeIsRecorded() {
    cluster.load("sky", 100);
    long append = cluster.beginLoad("sky", true);
    cluster.putBlock(append, 0, 10);
    cluster.ask(
        new LeaderRequest.CommitLoad(LeaderFixture.ADA, append, 1), LeaderReply.Datasets.class);
    cluster.pass(2_000);
    submit(1);
    attempts.getFirst().answer();
    long merged = cluster.state().all(Rewrite.class).getFirst().id();
    cluster.ask(
        new LeaderRequest.RecordMerge(
            merged, 0, List.of(new Part(merged, 0, 0, 110, 100, 0)), Statistics.counted(110)),
        LeaderReply.Done.class);
    cluster.pass(500);

    Set<Long> written = writes.stream().map(each -> each.part.table()).collect(Collectors.toSet());
    assertEquals(2, written.size());
    assertEquals(written, cluster.state().openTables());
  }

  @Test
  void aSilentNodeAndASlowDiskAreGoneAround() {
    long query = submit(1);
    cluster.pass(1_000);
    assertNotEquals(attempts.getFirst().node, attempts.getLast().node);
    attempts.getLast().answer();
    cluster.pass(400);
    assertNotEquals(holdersOf(writes.getFirst()), holdersOf(writes.getLast()));

    sync(writes.getLast());
    assertEquals(QueryState.COMPLETE, cluster.status(query).state());
  }

  @Test
  void aNodeThatEndsNothingIsGoneRoundOnceAndThenAvoided() {
    submit(1);
    NodeId quiet = attempts.getFirst().node;
    cluster.pass(250);
    assertEquals(2, attempts.size());

    cluster.pass(1_000);
    assertEquals(2, attempts.size());
    attempts.getLast().answer();
    cluster.pass(20);
    submit(2);

    assertEquals(1, attempts.stream().filter(each -> each.node.equals(quiet)).count());
  }

  @Test
  void aSilentColdReplicaHoldsUpOneWriteAndIsThenGoneAround() {
    long query = submit(1);
    LeaderFixture.NODES.forEach(node -> silentColdReplicas.add(node.id()));
    attempts.getLast().answer();
    cluster.pass(20);
    NodeId silent = replicasOf(writes.getFirst()).cold().getFirst();
    silentColdReplicas.retainAll(Set.of(silent));
    sync(writes.getFirst());
    assertFalse(cluster.status(query).state().ended());
    cluster.pass(500);
    sync(writes.getLast());
    assertEquals(QueryState.COMPLETE, cluster.status(query).state());
    IntStream.range(2, 10).forEach(this::answerAtOnce);
    assertEquals(
        List.of(writes.getFirst()),
        writes.stream().filter(each -> replicasOf(each).allHolders().contains(silent)).toList());
  }

  @Test
  void aColdReplicaGetsNoLongerBecauseEarlierWritesWereSlow() {
    submit(1);
    LeaderFixture.NODES.forEach(node -> silentColdReplicas.add(node.id()));
    attempts.getLast().answer();
    cluster.pass(800);
    assertEquals(3, writes.size());
    sync(writes.getLast());
    cluster.pass(500);
    assertEquals(4, writes.size());
  }

  @Test
  void aColdReplicaThatIsNearlyFullIsNotWaitedFor() {
    NodeId full = cluster.state().view().liveIds().getLast();
    silentColdReplicas.add(full);
    cluster.unusualDisks.put(full, new DiskUsage(95L << 30, 5L << 30, Optional.empty()));
    IntStream.range(0, 8).forEach(this::answerAtOnce);
    assertTrue(writes.stream().anyMatch(each -> replicasOf(each).cold().contains(full)));
  }

  @Test
  void aNewLeaderTriesAgain() {
    long query = submit(1);
    cluster.replaceLeader();
    cluster.pass(200);
    assertEquals(2, attempts.size());
    attempts.getLast().answer();
    cluster.pass(50);
    sync(writes.getLast());
    assertEquals(QueryState.COMPLETE, cluster.status(query).state());
  }

  @Test
  void aQueryThatIsCancelledDuringItsWriteStaysCancelled() {
    long query = submit(1);
    attempts.getFirst().answer();
    cluster.pass(20);
    cluster.ask(new LeaderRequest.Cancel(LeaderFixture.ADA, query), LeaderReply.Queries.class);
    sync(writes.getFirst());
    cluster.pass(5_000);

    assertEquals(QueryState.CANCELLED, cluster.status(query).state());
    assertEquals(0, cluster.state().count(TableParts.class));
  }

  @Test
  void aQueryThatIsNotSmallGetsAStage() {
    long query = submit(1);
    attempts.getFirst().outcome.complete(new FusedOutcome.NotSmall("it is large"));
    cluster.pass(100);
    assertTrue(cluster.state().find(RunningStage.class, query).isPresent());
  }

  @Test
  void noIndexIsBuiltFromAPlanForTheFormerPartitions() {
    long load = cluster.beginLoad("holds-it-up", false);
    cluster.putBlock(load, 0, 10);
    cluster.ask(
        new LeaderRequest.CloseLoad(LeaderFixture.ADA, load, 1), LeaderReply.Clustering.class);
    cluster.partitions = 0;
    RepartitioningTest.takeOverAfter(cluster, List.of(), List.of(new FixedPartitions(4).key()));
    long query = submit(1);
    cluster.ask(new LeaderRequest.AbortLoad(LeaderFixture.ADA, load), LeaderReply.Done.class);
    submit(2);
    assertNotEquals(4, cluster.state().view().placement().size());
    Attempt outdated = attempts.getFirst();
    assertEquals(4, outdated.plan.partitions());
    outdated.outcome.complete(new FusedOutcome.LacksIndex(0));
    cluster.pass(20);
    assertEquals(
        Optional.empty(), cluster.state().find(RunningStage.class, query).map(RunningStage::id));
    assertEquals(3, attempts.size());
    assertNotEquals(4, attempts.getLast().plan.partitions());
  }

  @Test
  void onlyTheAnswerWhoseFileIsLostIsCalledLost() {
    List<Long> queries = new ArrayList<>();
    for (int fact = 0; fact < 2; fact++) {
      queries.add(submit(fact));
      attempts.getLast().answer();
      cluster.pass(100);
      sync(writes.getLast());
    }
    cluster.unavailable.add(writes.getFirst().part.table());
    cluster.partial = Set.of(writes.getFirst().part.partition());
    cluster.pass(100);
    String status =
        cluster.ask(new LeaderRequest.DescribeCluster(), LeaderReply.Cluster.class).toString();
    String named = "for these queries: " + queries.getFirst();
    assertTrue(status.contains(named), status);
    assertTrue(status.contains(named + "."), "another is named");

    forget(queries.getFirst());
    assertEquals(
        List.of(writes.getLast().part), cluster.state().parts(writes.getLast().part.table()));
  }

  private long submit(int fact) {
    return submit("out(%d).".formatted(fact));
  }

  private void answerAtOnce(int fact) {
    long query = submit(fact);
    attempts.getLast().answer();
    cluster.pass(20);
    sync(writes.getLast());
    assertEquals(QueryState.COMPLETE, cluster.status(query).state());
  }

  private void forget(long query) {
    cluster.ask(new LeaderRequest.Forget(LeaderFixture.ADA, query), LeaderReply.Done.class);
    cluster.pass(1_000);
  }

  private static String programOf(String clauses) {
    return ".decl out(x: number) " + clauses + " .output out";
  }

  private long submit(String clauses) {
    String text = programOf(clauses);
    QueryRequest request =
        new QueryRequest(
            "request" + requests++,
            "program.dl",
            text,
            Optional.empty(),
            Map.of(),
            Optional.empty(),
            0,
            0);
    long query =
        cluster
            .ask(new LeaderRequest.Submit(LeaderFixture.ADA, request), LeaderReply.Queries.class)
            .statuses()
            .getFirst()
            .id();
    cluster.pass(20);
    return query;
  }

  private void sync(Write write) {
    write.synced.complete(new DurablePart(write.part, holdersOf(write)));
    cluster.pass(30);
  }

  private List<NodeId> holdersOf(Write write) {
    return replicasOf(write).holders();
  }

  private ReplicaSet replicasOf(Write write) {
    return cluster.state().view().placement().get(write.part.partition());
  }

  private final class Nodes implements FusedQueries {
    private long ids;

    @Override
    public int budgetRows() {
      return 1_000;
    }

    @Override
    public long newId() {
      return ids++;
    }

    @Override
    public CompletableFuture<FusedOutcome> run(
        NodeId node, FusedOrder.Plan plan, FusedOrder order) {
      attempts.add(new Attempt(node, plan, new CompletableFuture<>()));
      return attempts.getLast().outcome;
    }

    @Override
    public CompletableFuture<DurablePart> publish(
        AnswerFile file, long table, int partition, int ordinal) {
      writes.add(
          new Write(
              new Part(table, partition, ordinal, 1, file.bytes(), 0), new CompletableFuture<>()));
      return writes.getLast().synced;
    }

    @Override
    public CompletableFuture<DurablePart> copyTo(
        NodeId node, AnswerFile file, long table, int partition, int ordinal) {
      return silentColdReplicas.contains(node)
          ? new CompletableFuture<>()
          : CompletableFuture.completedFuture(
              new DurablePart(writes.getLast().part, List.of(node)));
    }
  }
}
