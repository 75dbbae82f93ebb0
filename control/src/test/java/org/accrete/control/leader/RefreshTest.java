package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.control.api.Caller;
import org.accrete.control.api.PolicyChange;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.RefreshReport;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.Epoch;
import org.accrete.control.state.RefreshEntry;
import org.accrete.control.state.Rewrite;
import org.accrete.control.state.RunningStage;
import org.accrete.core.query.QueryState;
import org.accrete.runtime.port.StageFailure;
import org.junit.jupiter.api.Test;

/** What a refresh saves, and when, whatever else happens to its data set meanwhile. */
class RefreshTest extends SavingScenario {

  RefreshTest() {
    save("sky", REACH);
    save("sky", copy("sky.reach", "next"));
    append(10);
  }

  @Test
  void nothingIsSavedUntilEverythingIs() {
    long refresh = begin("a");
    finishOneQuery(refresh);
    assertEquals(2, stale().size());
    cluster.replaceLeader();

    RefreshReport ended = end(refresh);
    assertEquals(QueryState.COMPLETE, ended.state());
    assertEquals(List.of("reach", "next"), ended.refreshed());
    assertEquals(2, ended.queries().size());
    assertEquals(List.of(), stale());
  }

  @Test
  void ceilingsThatWereLoweredSinceASaveDoNotKeepItStale() {
    QueryRequest generous =
        new QueryRequest(
            "long",
            "p.dl",
            REACH.replace("reach", "far"),
            Optional.of("sky"),
            Map.of(),
            Optional.of("sky"),
            36_000_000,
            1L << 31);
    finish(submit(ADA, generous));
    append(10);
    PolicyChange lower = PolicyChange.ofLimits(Optional.of(7_200_000L), Optional.of(1L << 30));
    cluster.ask(new LeaderRequest.ChangePolicy(Caller.OPERATOR, lower), LeaderReply.Policy.class);

    assertEquals(List.of("reach", "next", "far"), end(begin("a")).refreshed());
  }

  @Test
  void aCompleteStepReportsItsOutputs() {
    long step = end(begin("a")).queries().getFirst().id();

    var outputs = cluster.status(step).outputs();
    assertEquals(List.of("reach"), outputs.stream().map(output -> output.relation()).toList());
  }

  @Test
  void aRepeatIsTheSameRefreshAndAnotherWaitsItsTurn() {
    long first = begin("a");
    assertEquals(first, begin("a"));
    long second = begin("b");
    assertEquals(QueryState.QUEUED, status(second).state());

    end(first);
    assertEquals(QueryState.COMPLETE, end(second).state());
    assertEquals(List.of(), status(second).queries());
  }

  @Test
  void anAppendMeanwhileLeavesTheResultsStale() {
    long refresh = begin("a");
    append(10);

    assertEquals(QueryState.COMPLETE, end(refresh).state());
    assertEquals(2, stale().size());
    end(begin("b"));
    assertEquals(List.of(), stale());
  }

  @Test
  void soItDoesIfTheInputIsThenDropped() {
    long refresh = begin("a");
    append(10);
    drop("sky", Optional.of("edge"));
    assertEquals(QueryState.COMPLETE, end(refresh).state());
    assertTrue(refusalOfReading("sky.next").contains("edge in data set sky has changed"));
  }

  @Test
  void aRelationThatIsDroppedMeanwhileStaysDropped() {
    long refresh = begin("a");
    finishOneQuery(refresh);
    drop("sky", Optional.of("next"));

    assertEquals("next in data set sky was changed or dropped meanwhile", end(refresh).reason());
    assertEquals(List.of("sky.reach: edge in data set sky has gained rows"), stale());
    assertEquals(List.of("reach"), end(begin("b")).refreshed());
  }

  @Test
  void aQueryThatContinuesAndFailsIsRunAfresh() {
    long refresh = begin("a");
    failOneQuery(refresh);
    cluster.replaceLeader();

    assertEquals(List.of("reach", "next"), end(refresh).refreshed());
    assertEquals(3, status(refresh).queries().size());
    String note = status(refresh).notes().getFirst();
    assertTrue(note.matches("all of reach was computed afresh, since query \\d+, .* failed"), note);
    assertEquals(List.of(), stale());
  }

  @Test
  void compactionLeavesTheOldestAndTheLatestRowsOfALargeInputAlone() {
    for (int snapshot = 0; snapshot < 6; snapshot++) {
      end(begin("r" + snapshot));
      append(10);
    }
    List<Long> segments = edge().tables();
    cluster.pass(60_000);
    assertEquals(
        List.of(segments.subList(1, 5)),
        cluster.state().all(Rewrite.class).stream()
            .filter(rewrite -> rewrite.relation().equals("edge"))
            .map(Rewrite::segments)
            .toList());
  }

  @Test
  void aFreshRunsFailureIsFinal() {
    long refresh = begin("a");
    failOneQuery(refresh);
    failOneQuery(refresh);

    assertEquals("no heap", status(refresh).reason());
    assertEquals(2, stale().size());
  }

  @Test
  void cancellingItsQueryCancelsIt() {
    long refresh = begin("a");
    finishOneQuery(refresh);
    cluster.ask(
        new LeaderRequest.Cancel(ADA, status(refresh).queries().getLast().id()),
        LeaderReply.Queries.class);

    assertEquals(QueryState.CANCELLED, end(refresh).state());
    assertEquals(2, stale().size());
  }

  @Test
  void whatCannotBeRunAgainIsNamedWithAllThatReadsIt() {
    drop("sky", Optional.of("edge"));

    RefreshReport ended = end(begin("a"));
    assertEquals(List.of("next", "reach"), ended.skipped());
    assertTrue(ended.notes().getLast().contains("First load or save edge"), ended::toString);
  }

  @Test
  void reportsAreChargedToTheirOwnerAndMakeWayAfterAMinute() {
    save("sky", REACH.replace("reach", "r".repeat(100_000)));
    drop("sky", Optional.of("edge"));
    long share = cluster.state().view().catalogueBytes() / 32;
    for (int count = 0; reportBytes() < share; count++) {
      assertEquals(3, end(begin("r" + count)).skipped().size());
    }

    var refusal = cluster.refusal(new LeaderRequest.BeginRefresh(ADA, "over", "sky"));
    assertEquals(Refusal.Kind.UNAVAILABLE, refusal.kind());
    save("sky", ".decl one(x: number) .output one one(1).");
    cluster.pass(61_000);
    end(begin("later"));
    assertEquals(1, cluster.state().count(RefreshEntry.class));
  }

  private long reportBytes() {
    return cluster.state().all(RefreshEntry.class).stream()
        .mapToLong(RefreshEntry::heapBytes)
        .sum();
  }

  private long begin(String requestId) {
    return cluster
        .ask(new LeaderRequest.BeginRefresh(ADA, requestId, "sky"), LeaderReply.Refresh.class)
        .status()
        .id();
  }

  private RefreshReport status(long refresh) {
    cluster.pass(50);
    return cluster
        .ask(new LeaderRequest.AwaitRefresh(refresh, 0), LeaderReply.Refresh.class)
        .status();
  }

  private void finishOneQuery(long refresh) {
    finish(status(refresh).queries().getLast().id());
    cluster.pass(50);
  }

  private void failOneQuery(long refresh) {
    long query = status(refresh).queries().getLast().id();
    cluster.pass(50);
    long stage = cluster.state().get(RunningStage.class, query).id();
    Epoch epoch = cluster.state().epoch();
    StageFailure failure = new StageFailure(StageFailure.Kind.FATAL, epoch.leader(), "no heap");
    cluster.decide(engine -> engine.failed(stage, epoch.number(), failure));
    cluster.pass(50);
  }

  private RefreshReport end(long refresh) {
    for (int query = 0; query < 10 && !status(refresh).state().ended(); query++) {
      finishOneQuery(refresh);
    }
    return status(refresh);
  }
}
