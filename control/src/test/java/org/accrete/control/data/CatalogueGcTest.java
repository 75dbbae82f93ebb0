package org.accrete.control.data;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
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
import org.junit.jupiter.api.Test;

class CatalogueGcTest {
  private static final Duration CHEAP = Duration.ofSeconds(9);
  private static final Duration DEAR = Duration.ofSeconds(10);

  private final ManualClock clock = new ManualClock();
  private final WorkingState workingState = UncommittedState.of(clock);
  private final Catalogue state = workingState.state();
  private final Set<Long> toArchive = new TreeSet<>();
  private final CatalogueGc catalogueGc =
      new CatalogueGc(workingState, outcome -> toArchive.add(outcome.query()));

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
  void beyondAThousandTheOldestCheapOnesAreArchivedOnceTheyAreAMinuteOld() {
    complete(3, DEAR);
    List<Long> cheap = complete(1300, CHEAP);
    sweepAfter(Duration.ofMinutes(1));
    assertEquals(Set.of(), toArchive);

    sweepAfter(Duration.ofSeconds(10));
    assertEquals(Set.copyOf(cheap.subList(0, 300)), toArchive);
  }

  @Test
  void noAnswerIsArchivedUntilAMinuteAfterItsOwnerHasHeardOfIt() {
    List<Long> detached = completeUnseen("ada", 1300, CHEAP);
    detached.forEach(query -> tell("bob", query));
    sweepAfter(Duration.ofDays(6));
    detached.forEach(query -> tell("ada", query));
    sweepAfter(Duration.ofMinutes(1));
    assertEquals(detached, results());
    assertEquals(Set.of(), toArchive);
  }

  @Test
  void cheapAnswersThatWereSeenAreKeptForAWeekToo() {
    complete(6001, CHEAP);
    sweepAfter(Duration.ofDays(1));
    assertEquals(6001, results().size());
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
    List<Long> bobs = complete("bob", 1300, CHEAP);
    sweepAfter(Duration.ofMinutes(2));
    assertEquals(Set.copyOf(bobs.subList(0, 300)), toArchive);
    assertEquals(veras, results().subList(0, 900));
  }

  @Test
  void beyondFiveThousandOnlyThoseWhoHaveMostHaveAnyArchived() {
    List<Long> veras = complete("vera", 200, CHEAP);
    IntStream.range(0, 8).forEach(analyst -> complete("busy" + analyst, 900, CHEAP));
    sweepAfter(Duration.ofMinutes(2));
    assertEquals(5000, results().size() - toArchive.size());
    assertTrue(Collections.disjoint(veras, toArchive));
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
