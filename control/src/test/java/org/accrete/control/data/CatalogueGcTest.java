package org.accrete.control.data;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.accrete.control.api.Caller;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.leadership.ManualClock;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.QueryHistoryEntry;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.SaveTarget;
import org.accrete.control.state.SealedWork;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.control.state.TableParts;
import org.accrete.core.query.QueryState;
import org.accrete.core.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class CatalogueGcTest {
  private static final Duration CHEAP = Duration.ofSeconds(9);
  private static final Duration DEAR = Duration.ofSeconds(10);

  private final ManualClock clock = new ManualClock();
  private final WorkingState workingState = UncommittedState.of(clock);
  private final Catalogue state = workingState.state();
  private final CatalogueGc catalogueGc = new CatalogueGc(workingState);

  @Test
  void aResultAndItsTableAreKeptForAWeekAndNoLonger() {
    long query = complete(1, CHEAP).getFirst();
    sweepAfter(Duration.ofDays(7));
    assertEquals(List.of(query), results());
    assertTrue(state.find(TableParts.class, query).isPresent());

    sweepAfter(Duration.ofSeconds(10));
    assertEquals(List.of(), results());
    assertFalse(state.find(TableParts.class, query).isPresent());
    assertEquals(List.of(), state.all(SubmissionEntry.class));
    assertEquals(List.of(), state.all(QueryHistoryEntry.class));
  }

  @Test
  void beyondAThousandTheOldestCheapOnesGoOnceTheyAreAMinuteOld() {
    List<Long> dear = complete(3, DEAR);
    List<Long> cheap = complete(1002, CHEAP);
    sweepAfter(Duration.ofMinutes(1));
    assertEquals(1005, results().size());

    sweepAfter(Duration.ofSeconds(10));
    assertEquals(dear, results().subList(0, 3));
    assertEquals(cheap.subList(2, 1002), results().subList(3, results().size()));
  }

  @Test
  void noAnswerGoesEarlyUntilAMinuteAfterItsOwnerHasHeardOfIt() {
    List<Long> detached = completeUnseen("ada", 1010, CHEAP);
    detached.forEach(query -> tell("bob", query));
    sweepAfter(Duration.ofDays(6));
    detached.forEach(query -> tell("ada", query));
    sweepAfter(Duration.ofMinutes(1));
    assertEquals(detached, results());
  }

  @Test
  void cheapAnswersThatWereSeenAreKeptForAWeekToo() {
    complete(1001, CHEAP);
    sweepAfter(Duration.ofDays(1));
    ExpectedFailure.of(
        "bugs/answers-vanish-early.md",
        "but was: <1000>",
        () -> assertEquals(1001, results().size()));
  }

  @Test
  void dearResultsAreKeptHoweverManyThereAre() {
    List<Long> dear = complete(1005, DEAR);
    sweepAfter(Duration.ofDays(6));
    assertEquals(dear, results());
  }

  @Test
  void anIndexThatAQueryUsesOutlivesItsPlaceInTheCache() {
    for (long table = 1; table <= 1002; table++) {
      workingState.put(new TableParts(table, List.of()));
      workingState.put(new CachedIndex("kept:" + table, table, List.of(), true));
    }
    workingState.put(SealedWork.none(1).withCached(Map.of("kept:1", 1L)));
    sweepAfter(Duration.ofSeconds(10));
    assertEquals(1000, state.count(CachedIndex.class));
    assertTrue(state.find(TableParts.class, 1L).isPresent());
    assertFalse(state.find(TableParts.class, 2L).isPresent());
  }

  @Test
  void anAnalystLosesNoResultToTheNumberOfAnothers() {
    List<Long> veras = complete("vera", 900, CHEAP);
    complete("bob", 1010, CHEAP);
    sweepAfter(Duration.ofMinutes(2));
    assertEquals(1900, results().size());
    assertEquals(veras, results().subList(0, 900));
  }

  @Test
  void beyondFiveThousandOnlyThoseWhoHaveMostLoseAny() {
    List<Long> veras = complete("vera", 200, CHEAP);
    IntStream.range(0, 6).forEach(analyst -> complete("busy" + analyst, 900, CHEAP));
    sweepAfter(Duration.ofMinutes(2));
    assertEquals(5000, results().size());
    assertEquals(veras, results().subList(0, 200));
  }

  /** Records queries that start together and take this long. Each answer has its query's id. */
  private List<Long> complete(int count, Duration took) {
    return complete("ada", count, took);
  }

  private List<Long> complete(String analyst, int count, Duration took) {
    List<Long> queries = completeUnseen(analyst, count, took);
    queries.forEach(query -> tell(analyst, query));
    return queries;
  }

  private void tell(String analyst, long query) {
    catalogueGc.retention().reported(query, new Caller(analyst, false));
  }

  private List<Long> completeUnseen(String analyst, int count, Duration took) {
    long began = workingState.millis();
    clock.advance(took.toMillis());
    List<Long> queries =
        LongStream.generate(workingState::issueQuery).limit(count).boxed().toList();
    Caller caller = new Caller(analyst, false);
    for (long query : queries) {
      QueryRequest request = QueryRequest.of("request" + query, "", "sky");
      Map<String, Long> answers = Map.of("answer", query);
      workingState.put(
          new SubmissionEntry(
              query,
              caller,
              request,
              began,
              0,
              Map.of(),
              List.of(),
              SaveTarget.NONE,
              List.of(),
              List.of(),
              List.of()));
      workingState.put(QueryHistoryEntry.empty(query));
      workingState.put(new TableParts(query, List.of()));
      workingState.put(
          new QueryOutcome(
              query, QueryState.COMPLETE, "", workingState.millis(), answers, 1, List.of()));
    }
    return queries;
  }

  private void sweepAfter(Duration wait) {
    clock.advance(wait.toMillis());
    catalogueGc.step();
  }

  private List<Long> results() {
    return state.all(QueryOutcome.class).stream().map(QueryOutcome::query).toList();
  }
}
