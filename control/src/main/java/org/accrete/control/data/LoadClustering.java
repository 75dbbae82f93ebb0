package org.accrete.control.data;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.accrete.control.api.ClusteringStatus;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.SealedWork;
import org.accrete.core.query.QueryState;
import org.accrete.core.table.Part;

/**
 * The last step of a load that asks for it.
 *
 * <p>A relation that is to be clustered is given to a {@link ClusteringQueries query}, whose answer
 * takes the place of its blocks. If the client can repeat those, they are only staged: each stays
 * on the node that made it. One that is lost is made again, under the same name and checksum, and
 * the query waits for it as it would for any part.
 */
record LoadClustering(
    Catalogue state,
    ReplicaTracker replicaTracker,
    ClusteringQueries queries,
    CatalogueGc catalogueGc) {
  /** Starts the query, if the load needs one. Its tables must be final. */
  LoadEntry begin(LoadEntry load) {
    return load.request().clusterBy().isEmpty()
        ? load
        : load.clusteredBy(queries.startClustering(load));
  }

  /** Deletes the query, and with it any answer that no data set has taken. */
  void end(LoadEntry load) {
    queries.stopClustering(load);
    state.find(QueryOutcome.class, load.query()).ifPresent(catalogueGc::forget);
  }

  static void check(LoadRequest request) {
    for (String column : request.clusterBy()) {
      if (request.relations().stream().noneMatch(each -> each.columns().contains(column))) {
        throw Refusal.badRequest(
            "there is no column `%s` to cluster by in %s"
                .formatted(
                    column,
                    request.relations().stream().map(DatasetManager::declaration).toList()));
      }
    }
    if (request.append() && !request.clusterBy().isEmpty()) {
      throw Refusal.badRequest("only a relation's first load can be clustered; append without it");
    }
  }

  boolean isRunning(LoadEntry load) {
    return state.find(SealedWork.class, load.query()).isPresent();
  }

  LeaderReply status(LoadEntry load) {
    Map<String, List<Integer>> lost = new TreeMap<>();
    for (long table : isRunning(load) ? load.stagedTables() : List.<Long>of()) {
      lost.put(
          load.relationOf(table),
          replicaTracker.possiblyLost(table).stream().map(Part::ordinal).toList());
    }
    return new LeaderReply.Clustering(
        new ClusteringStatus(
            (load.phase() != LoadEntry.Phase.OPEN && !isRunning(load)) || hasLostBothCopies(load),
            lost));
  }

  /** Only for a load that is not clustering any more. */
  Optional<String> failure(LoadEntry load) {
    Optional<QueryOutcome> outcome = state.find(QueryOutcome.class, load.query());
    return load.query() == 0
            || outcome.filter(end -> end.state() == QueryState.COMPLETE).isPresent()
        ? Optional.empty()
        : Optional.of(
            "query %d, which was to cluster the rows, did not: %s"
                .formatted(
                    load.query(), outcome.map(QueryOutcome::reason).orElse("it was deleted")));
  }

  /** For each relation, its clustered table if that is finished, and otherwise its blocks. */
  List<Long> finalTables(LoadEntry load) {
    Map<String, Long> clustered =
        state.find(QueryOutcome.class, load.query()).map(QueryOutcome::answers).orElse(Map.of());
    return load.tables().stream()
        .map(table -> clustered.getOrDefault(load.relationOf(table), table))
        .toList();
  }

  boolean hasLostBothCopies(LoadEntry load) {
    return finalTables(load).stream()
        .anyMatch(table ->
            !load.stagedTables().contains(table) && replicaTracker.unavailable().contains(table));
  }
}
