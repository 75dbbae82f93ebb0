package org.accrete.control.data;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.accrete.base.query.QueryState;
import org.accrete.control.api.Caller;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.message.Post;
import org.accrete.control.port.Consensus;
import org.accrete.control.port.Timings;
import org.accrete.control.reign.Journal;
import org.accrete.control.reign.LeaderContext;
import org.accrete.control.reign.ManualClock;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.CommittedState;
import org.accrete.control.state.Contents;
import org.accrete.control.state.Ending;
import org.accrete.control.state.History;
import org.accrete.control.state.Members;
import org.accrete.control.state.Submission;
import org.accrete.language.planner.Thresholds;
import org.junit.jupiter.api.Test;

class SweeperTest {
  private static final Duration CHEAP = Duration.ofSeconds(9);
  private static final Duration DEAR = Duration.ofSeconds(10);

  private final ManualClock clock = new ManualClock();
  private final Journal journal = new Journal(context(), 1, _ -> {});
  private final Catalogue state = journal.state();
  private final Sweeper sweeper = new Sweeper(journal);

  @Test
  void aResultAndItsTableAreKeptForAWeekAndNoLonger() {
    long query = complete(1, CHEAP).getFirst();
    sweepAfter(Duration.ofDays(7));
    assertEquals(List.of(query), results());
    assertTrue(state.find(Contents.class, query).isPresent());

    sweepAfter(Duration.ofSeconds(10));
    assertEquals(List.of(), results());
    assertFalse(state.find(Contents.class, query).isPresent());
    assertEquals(List.of(), state.all(Submission.class));
    assertEquals(List.of(), state.all(History.class));
  }

  @Test
  void beyondAThousandTheOldestCheapOnesGoOnceTheyAreAMinuteOld() {
    List<Long> dear = complete(3, DEAR);
    List<Long> cheap = complete(1002, CHEAP);
    sweepAfter(Duration.ofMinutes(1));
    assertEquals(1005, results().size());

    sweepAfter(Duration.ofSeconds(10));
    assertEquals(dear, results().subList(0, 3));
    assertEquals(cheap.subList(5, 1002), results().subList(3, results().size()));
  }

  @Test
  void dearResultsAreKeptHoweverManyThereAre() {
    List<Long> dear = complete(1005, DEAR);
    sweepAfter(Duration.ofDays(6));
    assertEquals(dear, results());
  }

  /** Records queries that start together and take this long. Each answer has its query's id. */
  private List<Long> complete(int count, Duration took) {
    long began = journal.millis();
    clock.advance(took.toMillis());
    List<Long> queries = LongStream.generate(journal::issueQuery).limit(count).boxed().toList();
    Caller ada = new Caller("ada", false);
    for (long query : queries) {
      QueryRequest request = QueryRequest.of("request" + query, "", "sky");
      Map<String, Long> answers = Map.of("answer", query);
      journal.put(new Submission(query, ada, request, began, 0, Map.of(), List.of()));
      journal.put(History.empty(query));
      journal.put(new Contents(query, List.of()));
      journal.put(new Ending(query, QueryState.COMPLETE, "", journal.millis(), answers, 1));
    }
    return queries;
  }

  private void sweepAfter(Duration wait) {
    clock.advance(wait.toMillis());
    sweeper.step();
  }

  private List<Long> results() {
    return state.all(Ending.class).stream().map(Ending::query).toList();
  }

  /** The sweeper only edits the working state, so the log need never answer. */
  private LeaderContext context() {
    Consensus silent =
        new Consensus() {
          @Override
          public OptionalLong leadingTerm() {
            return OptionalLong.of(1);
          }

          @Override
          public CompletableFuture<Void> propose(byte[] entry) {
            return new CompletableFuture<>();
          }

          @Override
          public CompletableFuture<Void> confirm() {
            return new CompletableFuture<>();
          }
        };
    return new LeaderContext(
        Members.of(1, 1, 1).getFirst().identity(),
        List.of(Members.id(0)),
        4,
        Timings.DEFAULT,
        Thresholds.DEFAULT,
        clock,
        () -> Instant.EPOCH,
        new Post((_, _, _) -> {}),
        silent,
        new CommittedState(clock),
        Runnable::run,
        Runnable::run,
        _ -> Optional.empty(),
        _ -> {});
  }
}
