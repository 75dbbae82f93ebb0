package org.accrete.control.data;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.control.api.Caller;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.Rewrite;
import org.accrete.control.state.SealedWork;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.core.query.QueryState;

/** Follows the {@link ClusteringQueries} of rewrites. Query 0 stands for none. */
record Clusterings(Catalogue state, ClusteringQueries queries, CatalogueGc catalogueGc) {
  long start(Caller owner, String title, ClusteringQueries.Job job) {
    return queries.startClustering(owner, title, job);
  }

  boolean isRunning(long query) {
    return state.find(SealedWork.class, query).isPresent();
  }

  /** By relation; nothing until the query is complete. */
  Map<String, Long> answers(long query) {
    return state.find(QueryOutcome.class, query).map(QueryOutcome::answers).orElse(Map.of());
  }

  Optional<String> failure(long query) {
    Optional<QueryOutcome> outcome = state.find(QueryOutcome.class, query);
    return query == 0
            || isRunning(query)
            || outcome.filter(end -> end.state() == QueryState.COMPLETE).isPresent()
        ? Optional.empty()
        : Optional.of(outcome.map(QueryOutcome::reason).orElse("its result was deleted"));
  }

  /** Ends those that no rewrite names. Before format 10, an unfinished load had one. */
  void endOrphans() {
    List<Long> named = state.all(Rewrite.class).stream().map(Rewrite::query).toList();
    state.all(SubmissionEntry.class).stream()
        .filter(each -> each.isClustering() && !named.contains(each.query()))
        .forEach(each -> end(each.query()));
  }

  /** Deletes the query, and with it any answer that no data set has taken. */
  void end(long query) {
    queries.stopClustering(query);
    state.find(QueryOutcome.class, query).ifPresent(catalogueGc::forget);
  }
}
