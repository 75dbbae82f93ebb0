package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.accrete.control.leader.LeaderFixture.BOB;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.accrete.control.api.Caller;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Origin;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.message.ControlSender;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.LogEntry;
import org.accrete.control.state.Members;
import org.accrete.control.state.NodeIdentity;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.control.state.TableDescription;
import org.accrete.core.env.Network;
import org.accrete.core.query.QueryState;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.table.Statistics;
import org.accrete.core.wire.Codec;
import org.accrete.core.wire.StoredCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** However an analyst makes the replicated state large, it stays within its budgets. */
class StateSizeTest extends QueryScenario {
  private static final String ONE = ".decl a(x: number) .output a a(1).\n";

  private final long capacityBytes = cluster.state().view().catalogueBytes();

  @Test
  void aProgramIsChargedByItsBytesAndNotItsCharacters() {
    String japanese = ONE + "//" + "\u8a9e".repeat(349_000);
    for (int i = 0; i < 3 * (capacityBytes >> 20); i++) {
      cluster.send(new LeaderRequest.Submit(ADA, request(japanese)));
    }
    assertStateWithin(capacityBytes);
    submit(BOB, request(ONE));
  }

  @Test
  void theColumnsOfOutputsAreCharged() {
    String names = "a, b, c, d, e, f, g, h, i, j";
    String program = ".decl %s(%s: number) .output %1$s".formatted(names, "x".repeat(200_000));
    for (int i = 0; i < capacityBytes >> 20; i++) {
      cluster.send(new LeaderRequest.Submit(ADA, request(program)));
    }
    assertStateWithin(capacityBytes);
  }

  @Test
  void theNamesOfLoadedRelationsAreChargedAndListedInPages() {
    List<RelationSchema> relations = List.of(RelationSchema.ofNumbers("r".repeat(500_000), "x"));
    for (int i = 0; i < 2 * (capacityBytes >> 20); i++) {
      LoadRequest load = new LoadRequest("long" + i, "d" + i, relations, false);
      if (cluster.ask(new LeaderRequest.BeginLoad(ADA, load), LeaderReply.class)
          instanceof LeaderReply.Begun(long id)) {
        cluster.send(new LeaderRequest.CommitLoad(ADA, id, 0));
      }
    }
    assertStateWithin(capacityBytes);
    List<String> listed = new ArrayList<>();
    for (boolean more = true; more; ) {
      String after = listed.isEmpty() ? "" : listed.getLast();
      var page =
          cluster.ask(new LeaderRequest.ListDatasets(after, 2 << 20), LeaderReply.Datasets.class);
      assertTrue(page.statuses().size() <= 5);
      page.statuses().forEach(dataset -> listed.add(dataset.name()));
      more = page.nextBytes() > 0;
    }
    assertTrue(listed.size() > 5);
    assertEquals(
        cluster.state().all(DatasetEntry.class).stream().map(DatasetEntry::name).toList(), listed);
  }

  @Test
  void aLongReasonIsShortened() {
    long query =
        submit(ADA, request(ONE + ".error \"%s\" :- a(_).".formatted("x".repeat(900_000))));
    QueryReport report = finish(query);
    assertEquals(QueryState.FAILED, report.state());
    assertTrue(report.reason().length() < 10_000);
  }

  @Test
  void aShortProgramThatMultipliesItsTextIsRefused() {
    String parameter =
        ".param p: symbol = \"%s\"\n.decl s(x: symbol) .output s\n".formatted("x".repeat(100_000));
    for (String program :
        List.of(
            parameter + "s(x) :- s(x), x != $p.\n".repeat(400),
            parameter + ".error \"%s\" :- s(_).".formatted("{$p}".repeat(200)),
            ".decl %s(%s: number)".formatted(numbered("r%d", 300), "c".repeat(100_000)),
            ".decl %s(%s)".formatted(numbered("r%d", 1000), numbered("c%d: number", 1000)))) {
      assertEquals(
          Refusal.Kind.BAD_REQUEST,
          cluster.refusal(new LeaderRequest.Submit(ADA, request(program))).kind());
    }
  }

  @Test
  void aReplyThatIsTooLongIsRefused() {
    List<ControlMessage> sent = new ArrayList<>();
    new ControlSender((_, _, frame) -> sent.add(Codec.decode(ControlMessage.class, frame)))
        .reply(
            Members.id(0),
            1,
            new LeaderReply.Text("x".repeat(Network.MAX_FRAME_BYTES)),
            Long.MAX_VALUE);
    assertInstanceOf(
        LeaderReply.Refused.class, ((ControlMessage.CallReply) sent.getFirst()).reply());
  }

  @Test
  void samplesOfRunningQueriesShrink() {
    cluster.statistics = StateSizeTest::sampled;
    for (int i = 0; i < 8; i++) {
      sealAllButTheRecursion(submit(ADA, request(manyTables(24))));
    }
    long bytes =
        cluster.state().all(TableDescription.class).stream()
            .mapToLong(each -> each.table().statistics().heapBytes())
            .sum();
    assertTrue(bytes < capacityBytes / 2, bytes + " bytes of samples");
    assertEquals(8, cluster.state().count(SealedWork.class));
  }

  @Test
  void aSnapshotKeepsNoSample() {
    long query = submit(ADA, request(REACH));
    outputStage(query);
    cluster.statistics = StateSizeTest::sampled;
    long table = snapshot(query, List.of()).relations().getFirst().parts().getFirst().table();
    assertEquals(0, cluster.state().table(table).statistics().sample().size());
  }

  @Test
  void aQueryWhoseTablesOverdrawTheBudgetFailsAlone() {
    long bobs = submit(BOB, request(REACH));
    byte[] sketch = new byte[256];
    int columns = (int) (capacityBytes / 16 / sketch.length);
    long query = submit(ADA, request(manyTables(24)));
    cluster.statistics =
        rows -> new Statistics(rows, 0, Collections.nCopies(columns, sketch), List.of());
    sealAllButTheRecursion(query);
    cluster.pass(1000);
    assertEquals(QueryState.FAILED, cluster.status(query).state());
    assertEquals(QueryState.RUNNING, cluster.status(bobs).state());
  }

  @Test
  void aNodeTooSmallForTheKeptAnswersStaysOutUntilTheyAreDropped() {
    List<Long> queries = new ArrayList<>();
    for (int i = 0; i < 16; i++) {
      queries.add(submit(ADA, request(ONE + "//" + "x".repeat(900_000))));
      finish(queries.getLast());
    }
    NodeIdentity small =
        new NodeIdentity(Members.id(9), "small", 1, 448 << 20, 9, 9, "data", "", 3, "");
    cluster.start(small);
    cluster.pass(500);
    List<String> warnings =
        cluster
            .ask(new LeaderRequest.DescribeCluster(), LeaderReply.Cluster.class)
            .status()
            .coordination()
            .warnings();
    cluster.pass(70_000);
    assertEquals(queries.size(), cluster.state().count(QueryOutcome.class));
    assertTrue(warnings.stream().anyMatch(warning -> warning.contains("--memory")));

    queries.forEach(query -> cluster.send(new LeaderRequest.Forget(ADA, query)));
    cluster.start(small);
    assertTrue(cluster.state().view().isLive(small.id()));
  }

  /** The fixture asks for each status in nobody's name, as a node does for a profile. */
  @ParameterizedTest
  @ValueSource(ints = {100, 11_000})
  void unseenOrCostlyAnswersAreKeptAndFurtherQueriesAreRefused(int millis) {
    String program = ONE + "//" + "x".repeat(900_000);
    List<Long> queries = new ArrayList<>();
    while (queries.size() < 60
        && cluster.ask(new LeaderRequest.Submit(ADA, request(program)), LeaderReply.class)
            instanceof LeaderReply.Queries accepted) {
      queries.add(accepted.statuses().getFirst().id());
      cluster.pass(millis);
      finish(queries.getLast());
      cluster.pass(2_000);
    }
    cluster.pass(70_000);
    assertEquals(queries.size(), cluster.state().count(QueryOutcome.class));
    assertTrue(
        cluster
            .refusal(new LeaderRequest.Submit(ADA, request(ONE)))
            .message()
            .contains("drop --query"));
    submit(BOB, request(ONE));

    queries.subList(0, 2).forEach(query -> cluster.send(new LeaderRequest.Forget(ADA, query)));
    submit(ADA, request(ONE));
  }

  @Test
  void theBudgetDoesNotGrowWhileTheSmallestMemberIsAway() {
    cluster.start(new NodeIdentity(Members.id(9), "small", 1, 448 << 20, 9, 9, "data", "", 3, ""));
    long bytes = cluster.state().view().catalogueBytes();
    cluster.kill(9);
    cluster.pass(5_000);
    assertEquals(bytes, cluster.state().view().catalogueBytes());

    cluster.send(new LeaderRequest.Drain(Caller.OPERATOR, Members.id(9), true));
    assertEquals(capacityBytes, cluster.state().view().catalogueBytes());
  }

  /** As after an upgrade to a build that charges more for the same entries. */
  @Test
  void aLeaderKeepsTheAnswersThatItFindsALittleOverTheirBudget() {
    int queries = endQueriesThatTake(0.56);
    cluster.replaceLeader();
    cluster.pass(70_000);
    assertEquals(queries, cluster.state().count(QueryOutcome.class));

    finish(submit(ADA, request(ONE + "//" + "x".repeat(900_000))));
    cluster.pass(70_000);
    long kept = cluster.state().count(QueryOutcome.class);
    assertTrue(kept == queries || kept == queries - 1, kept + " of " + queries + " are kept");
  }

  @Test
  void itKeepsEvenMoreUntilSomebodyNeedsTheRoom() {
    int queries = endQueriesThatTake(0.64);
    cluster.replaceLeader();
    cluster.pass(70_000);
    assertEquals(queries, cluster.state().count(QueryOutcome.class));

    finish(submit(ADA, request(ONE)));
    cluster.pass(5_000);
    assertTrue(cluster.state().count(QueryOutcome.class) <= queries);
  }

  private int endQueriesThatTake(double share) {
    long bytes = 0;
    int queries = 0;
    for (; bytes < cluster.state().view().catalogueBytes() * share; queries++) {
      long query = submit(ADA, request(ONE + "//" + "x".repeat(900_000)));
      finish(query);
      var _ = cluster.deliver(new LeaderRequest.Await(query, 0), Optional.of(Origin.of(ADA, 1)));
      cluster.pass(300);
      bytes += cluster.state().queryBytes(query);
    }
    return queries;
  }

  private void sealAllButTheRecursion(long query) {
    while (cluster
        .state()
        .find(RunningStage.class, query)
        .filter(stage -> !stage.plan().recursive())
        .isPresent()) {
      seal(stage(query));
    }
  }

  private static String manyTables(int count) {
    String each =
        """
        .decl t%1$d(x: number) .output t%1$d
        t%1$d(x) :- x = range(0, 9%1$d).
        n(0) :- !t%1$d(0).
        """;
    return IntStream.range(0, count)
        .mapToObj(each::formatted)
        .collect(Collectors.joining("", ".decl n(x: number) .output n n(x + 1) :- n(x).\n", ""));
  }

  private static Statistics sampled(long rows) {
    List<Statistics.Sampled> sample =
        LongStream.range(0, Statistics.SAMPLE_ROWS)
            .mapToObj(row -> new Statistics.Sampled(row, new long[] {row}))
            .toList();
    return new Statistics(rows, 0, List.of(), sample);
  }

  private static String numbered(String format, int count) {
    return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(", "));
  }

  private void assertStateWithin(long limit) {
    long bytes = StoredCodec.encode(LogEntry.class, cluster.committedState.asLogEntry()).length;
    assertTrue(bytes < limit, "the state takes " + bytes + " bytes");
  }
}
