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
import org.accrete.control.state.SubmissionEntry;
import org.junit.jupiter.api.Test;

final class SpaceAdmissionTest {
  private static final long MEMORY = 48L << 30;
  private static final long DISK = 100 * MEMORY;

  private final ClusterSpace space =
      new ClusterSpace(8, DISK, DISK, MEMORY, MEMORY, Optional.empty());
  private final List<ActiveQuery> queries =
      LongStream.rangeClosed(1, 8).mapToObj(SpaceAdmissionTest::query).toList();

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

  private List<Long> startedIfEachMoves(long bytes) {
    StageSize size = new StageSize(new StateEstimate(bytes, 4 * bytes), 0);
    for (ActiveQuery query : queries) {
      query.space.running = SpaceAdmission.reasonToWait(query, size, space, queries).isEmpty();
    }
    return queries.stream().filter(query -> query.space.running).map(ActiveQuery::id).toList();
  }

  private static ActiveQuery query(long id) {
    Caller analyst = new Caller("analyst" + id, false);
    QueryRequest request = QueryRequest.of("request" + id, "", "sky");
    return new ActiveQuery(
        new SubmissionEntry(id, analyst, request, 0, 0, Map.of(), List.of()),
        new CompletableFuture<>());
  }
}
