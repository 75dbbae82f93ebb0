package org.accrete.control.leader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.accrete.control.api.Origin;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.QueryResult;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.ArchivedQueries;
import org.accrete.control.state.IdCounters;
import org.accrete.control.state.LostDecisions;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.RequestReceipt;
import org.accrete.control.state.TableParts;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.DiskUsage;
import org.accrete.core.table.AnswerFile;
import org.accrete.core.table.Part;
import org.accrete.runtime.port.FusedOrder;
import org.accrete.runtime.port.FusedOutcome;
import org.accrete.runtime.port.StageUsage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A script runs more small queries than the catalogue keeps, and each answer is its number. */
class ArchiveTest {
  private static final int QUERIES = 1_300;
  private static final int EARLY_QUERIES = 100;

  private final LeaderFixture cluster =
      new LeaderFixture(List.of(), each -> each.fusedQueries = new Nodes(each));
  private final List<Long> queries = new ArrayList<>();

  /** It ends while the query after the early ones is running. */
  private final ByteArrayOutputStream earlyLog = new ByteArrayOutputStream();

  private boolean nodesAreSilent;

  @BeforeEach
  void runTheScript() throws IOException {
    for (int number = 0; number < QUERIES; number++) {
      nodesAreSilent = number == EARLY_QUERIES;
      long query = submit(number);
      if (nodesAreSilent) {
        cluster.committedState.snapshot(earlyLog);
        nodesAreSilent = false;
        cluster.pass(1_000);
      }
      cluster.pass(20);
      var _ =
          cluster.deliver(
              new LeaderRequest.Await(query, 1_000_000_000),
              Optional.of(Origin.of(LeaderFixture.ADA, 1)));
      queries.add(query);
    }
    cluster.pass(80_000);
  }

  @Test
  void everyAnswerIsKeptInAFewFilesAndNoRequestRunsAgain() {
    assertTrue(cluster.state().count(QueryOutcome.class) < 1_100);
    assertEquals(
        cluster.state().count(QueryOutcome.class) + cluster.state().count(ArchivedQueries.class),
        listedParts().size());
    cluster.replaceLeader();
    cluster.answerFiles.keySet().retainAll(listedParts());
    assertAnswers(QUERIES);
    assertEquals(queries.getFirst(), submit(0));
    cluster.pass(RequestReceipt.KEPT_MILLIS);
    assertEquals(queries.get(1), submit(1));
  }

  @Test
  void onlyItsOwnerDropsAnArchivedQueryEvenIfItsFileIsLost() {
    long first = queries.getFirst();
    assertEquals(
        Refusal.Kind.FORBIDDEN,
        cluster.refusal(new LeaderRequest.Forget(LeaderFixture.BOB, first)).kind());
    cluster.ask(new LeaderRequest.Forget(LeaderFixture.ADA, first), LeaderReply.Done.class);
    assertEquals(
        Refusal.Kind.NOT_FOUND, cluster.refusal(new LeaderRequest.FindResult(first)).kind());

    cluster.answerFiles.clear();
    Part file = cluster.state().all(ArchivedQueries.class).getFirst().records().part();
    cluster.unavailable.add(file.table());
    cluster.partial = Set.of(file.partition());
    cluster.pass(100);
    String status =
        cluster.ask(new LeaderRequest.DescribeCluster(), LeaderReply.Cluster.class).toString();
    assertTrue(status.contains("these queries: " + (first + 1) + ", "), status);
    assertEquals(
        Refusal.Kind.UNAVAILABLE, cluster.refusal(new LeaderRequest.FindResult(first + 1)).kind());
    queries.forEach(query -> cluster.send(new LeaderRequest.Forget(LeaderFixture.ADA, query)));
    cluster.pass(11_000);
    assertEquals(Set.of(), listedParts());
  }

  @Test
  void aRefusalForTooManyAnswersNamesArchivedOnesToDrop() {
    cluster.disk = new DiskUsage(0, 1000, Optional.empty());
    cluster.pass(2000);
    LeaderRequest more = new LeaderRequest.Submit(LeaderFixture.ADA, request(QUERIES));
    String message = cluster.refusal(more).message();
    assertTrue(message.contains("are %d, %d, ".formatted(queries.get(0), queries.get(1))), message);
  }

  @Test
  void aClusterThatIsRecoveredFromBeforeTheArchivesFindsItsAnswersInThem() throws IOException {
    cluster.answerFiles.keySet().retainAll(listedParts());
    cluster.committedState.restore(new ByteArrayInputStream(earlyLog.toByteArray()));
    listedParts().forEach(part -> cluster.unavailable.add(part.table()));
    IdCounters used = cluster.state().counters();
    RepartitioningTest.takeOverAfter(
        cluster,
        List.of(
            new LostDecisions(used.nextTable(), 10_000, 10_000),
            new IdCounters(10_000, 10_000, 10_000)),
        List.of());
    cluster.pass(20_000);
    long repeated = queries.get(EARLY_QUERIES);
    QueryOutcome ownOutcome = cluster.state().get(QueryOutcome.class, repeated);
    cluster.unknownRecords =
        cluster.answerFiles.keySet().stream().filter(LostDecisions::seeks).toList();
    cluster.pass(20_000);

    assertAnswers(EARLY_QUERIES);
    assertEquals(Optional.of(ownOutcome), cluster.state().find(QueryOutcome.class, repeated));
    assertEquals(0, cluster.state().count(LostDecisions.class));
  }

  private void assertAnswers(int count) {
    for (int number = 0; number < count; number++) {
      QueryResult result =
          cluster
              .ask(new LeaderRequest.FindResult(queries.get(number)), LeaderReply.Outputs.class)
              .result();
      AnswerFile.Slice slice = result.relations().getFirst().slice().orElseThrow();
      assertArrayEquals(
          answer(number),
          slice.extent().within(Objects.requireNonNull(cluster.answerFiles.get(slice.part()))));
      assertEquals(program(number), result.program());
    }
  }

  private Set<Part> listedParts() {
    return cluster.state().all(TableParts.class).stream()
        .flatMap(table -> table.parts().stream())
        .collect(Collectors.toSet());
  }

  private static QueryRequest request(int number) {
    return new QueryRequest(
        "r" + number, "p.dl", program(number), Optional.empty(), Map.of(), Optional.empty(), 0, 0);
  }

  private long submit(int number) {
    return cluster
        .ask(
            new LeaderRequest.Submit(LeaderFixture.ADA, request(number)), LeaderReply.Queries.class)
        .statuses()
        .getFirst()
        .id();
  }

  private static String program(int number) {
    return ".decl out(x: number) .output out out(%d).".formatted(number);
  }

  private static byte[] answer(int number) {
    return ("answer " + number).getBytes(UTF_8);
  }

  private final class Nodes extends KeptAnswerFiles {
    Nodes(LeaderFixture fixture) {
      super(fixture);
    }

    @Override
    public int budgetRows() {
      return 1_000;
    }

    @Override
    public CompletableFuture<FusedOutcome> run(
        NodeId node, FusedOrder.Plan plan, FusedOrder order) {
      return nodesAreSilent
          ? new CompletableFuture<>()
          : CompletableFuture.completedFuture(
              new FusedOutcome.Answered(
                  Map.of("out", new FusedOutcome.Relation(answer(queries.size()), 1, 7)),
                  List.of(),
                  Collections.nCopies(plan.fused().stage().stores().size(), 1L),
                  StageUsage.NONE));
    }
  }
}
