package org.accrete.control.query;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.accrete.compiler.planner.stage.StateEstimate;
import org.accrete.control.api.Caller;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.state.SaveTarget;
import org.accrete.control.state.SubmissionEntry;
import org.junit.jupiter.api.Test;

final class SpaceAdmissionTest {
  private static final long MEMORY = 48L << 30;
  private static final long DISK = 100 * MEMORY;

  private final ClusterSpace space =
      new ClusterSpace(8, DISK, DISK, MEMORY, MEMORY, Optional.empty());
  private List<ActiveQuery> queries =
      LongStream.rangeClosed(1, 8).mapToObj(id -> query(id, "analyst" + id)).toList();

  @Test
  void queriesWhoseRowsWouldFitButNotTheirHashTablesWaitInOrder() {
    assertEquals(List.of(1L, 2L), startedIfEachMoves(MEMORY / 10));
  }

  @Test
  void smallQueriesNeverWait() {
    assertEquals(8, startedIfEachMoves(MEMORY / 100).size());
  }

  @Test
  void queriesLargerThanMemoryRunAlone() {
    assertEquals(List.of(1L), startedIfEachMoves(2 * MEMORY));
  }

  @Test
  void oneQueryAtATimeRunsBesideOverdueOnes() {
    startedIfEachMoves(2 * MEMORY);
    queries.getFirst().space.overdue = true;
    assertEquals(List.of(1L, 2L), startedIfEachMoves(2 * MEMORY));
    queries.get(1).space.overdue = true;
    assertEquals(List.of(1L, 2L, 3L), startedIfEachMoves(2 * MEMORY));
  }

  @Test
  void anOverdueAnalystsOtherQueriesWaitAndHoldNobodyUp() {
    queries = List.of(query(1, "bob"), query(2, "bob"), query(3, "ada"));
    startedIfEachMoves(2 * MEMORY);
    queries.getFirst().space.overdue = true;
    assertEquals(List.of(1L, 3L), startedIfEachMoves(2 * MEMORY));
  }

  @Test
  void aQueryTriesOnceToFitOnDiskBesideAnOverdueOne() {
    startedIfEachMoves(DISK / 5);
    queries.getFirst().space.overdue = true;
    queries.getFirst().space.heldBytes = DISK * 4 / 5;
    assertEquals(List.of(1L, 2L), startedIfEachMoves(DISK / 5));

    queries.get(1).space.running = false;
    queries.get(1).space.hasHadItsTry = true;
    assertEquals(List.of(1L, 3L), startedIfEachMoves(DISK / 5));
  }

  private List<Long> startedIfEachMoves(long bytes) {
    StageSize size = new StageSize(new StateEstimate(bytes, 4 * bytes), 0);
    for (ActiveQuery query : queries) {
      query.space.running = SpaceAdmission.reasonToWait(query, size, space, queries).isEmpty();
    }
    return queries.stream().filter(query -> query.space.running).map(ActiveQuery::id).toList();
  }

  static ActiveQuery query(long id, String name) {
    Caller analyst = new Caller(name, false);
    QueryRequest request = QueryRequest.of("request" + id, "", "sky");
    return new ActiveQuery(
        new SubmissionEntry(
            id,
            analyst,
            request,
            0,
            0,
            Map.of(),
            List.of(),
            SaveTarget.NONE,
            List.of(),
            List.of(),
            List.of()),
        new CompletableFuture<>());
  }
}
