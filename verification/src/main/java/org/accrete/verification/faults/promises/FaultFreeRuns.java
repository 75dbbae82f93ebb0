package org.accrete.verification.faults.promises;

import java.util.List;
import org.accrete.core.query.QueryState;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.QueryHistory;

/**
 * The queries that show what a query needs without faults. They met no fault, and began beside no
 * query that had met one: whatever held that query up may have held them up too.
 */
final class FaultFreeRuns {
  private final List<QueryHistory> runs;

  FaultFreeRuns(History history) {
    runs =
        history.queries().stream()
            .filter(query -> query.ending().isPresent() && history.faultsOf(query).isEmpty())
            .filter(query -> !isInAWake(history, query.started()))
            .toList();
  }

  /** Those of the same query, which ran to their end. */
  List<QueryHistory> of(QueryHistory query) {
    return ofKind(query).stream()
        .filter(run -> run.asked().expected().equals(query.asked().expected()))
        .filter(run -> !run.endedAs(QueryState.CANCELLED))
        .toList();
  }

  /**
   * The longest run of the same query, or else of its kind. If there is none, nothing shows that
   * the query needs any time at all.
   */
  long millisNeededBy(QueryHistory query) {
    List<QueryHistory> same = of(query);
    return (same.isEmpty() ? ofKind(query) : same)
        .stream().mapToLong(run -> run.ended() - run.started()).max().orElse(0);
  }

  private List<QueryHistory> ofKind(QueryHistory query) {
    return runs.stream().filter(run -> run.kind().equals(query.kind())).toList();
  }

  private static boolean isInAWake(History history, long time) {
    return history.queries().stream()
        .filter(query -> query.ending().isPresent() && query.ended() > time)
        .anyMatch(query ->
            !history.faultsDuring(query.started(), time).isEmpty() && query.started() < time);
  }
}
