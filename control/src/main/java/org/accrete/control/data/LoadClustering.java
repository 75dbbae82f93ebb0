package org.accrete.control.data;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.accrete.control.api.ClusteringStatus;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.Rewrite;
import org.accrete.core.plan.ColumnRanges;
import org.accrete.core.table.Part;

/**
 * The last step of a load: a query gives its blocks the layout of their relations, and its answers
 * take their place.
 *
 * <p>If the client can repeat the blocks, they are only staged: each stays on the node that made
 * it. One that is lost is made again, under the same name and checksum, and the query waits for it
 * as it would for any part.
 */
record LoadClustering(
    WorkingState workingState,
    ReplicaTracker replicaTracker,
    LastCopies lastCopies,
    Clusterings clusterings,
    Removals removals,
    long unclusteredRows) {
  static void check(LoadRequest request) {
    for (String column : request.clusterBy()) {
      if (request.relations().stream().noneMatch(each -> each.columns().contains(column))) {
        throw noSuchColumn(column, request);
      }
    }
    Map<String, Integer> keys = request.clusterKeys();
    request
        .clusterByRelation()
        .forEach((relation, column) -> {
          if (!keys.containsKey(relation)) {
            throw noSuchColumn(column, request);
          }
        });
  }

  private static Refusal noSuchColumn(String column, LoadRequest request) {
    return Refusal.badRequest(
        "there is no column `%s` to cluster by in %s"
            .formatted(
                column, request.relations().stream().map(DatasetManager::declaration).toList()));
  }

  /** Starts the query, unless the load has too few rows. Its tables must be final. */
  LoadEntry begin(LoadEntry load) {
    Catalogue state = workingState.state();
    LoadRequest request = load.request();
    Map<String, Integer> keys = request.clusterKeys();
    Map<String, DatasetEntry.StoredRelation> existing = new TreeMap<>();
    state
        .find(DatasetEntry.class, request.dataset())
        .ifPresent(dataset -> dataset.relations().forEach(each -> existing.put(each.name(), each)));
    List<ClusteringQueries.Job> jobs = new ArrayList<>();
    for (long blocks : load.tables()) {
      String relation = load.relationOf(blocks);
      Optional<DatasetEntry.StoredRelation> stored =
          Optional.ofNullable(existing.get(relation)).filter(_ -> !request.replacesRelations());
      List<Long> segments = stored.map(DatasetEntry.StoredRelation::tables).orElse(List.of());
      Optional<DatasetEntry.StoredRelation> rewritten =
          stored.filter(old -> removals.rewrites(request, old));
      Optional<ColumnRanges> excluded =
          rewritten
              .filter(old -> state.rows(old) > 0)
              .flatMap(old -> removals.excluded(request, old));
      // Staged blocks cannot be stored as they are.
      boolean needsLayout =
          request.repeatable() || stored.isPresent() || keys.containsKey(relation);
      if (excluded.isPresent()
          || state.table(blocks).statistics().rows() > (needsLayout ? 0 : unclusteredRows)) {
        jobs.add(
            new ClusteringQueries.Job(
                relation,
                Stream.concat(
                        Stream.of(blocks), segments.stream().filter(_ -> excluded.isPresent()))
                    .toList(),
                rewritten.isPresent() ? List.of() : segments,
                List.of(),
                Optional.ofNullable(keys.get(relation))
                    .or(() -> stored.flatMap(DatasetEntry.StoredRelation::clusterBy)),
                excluded));
      }
    }
    return load.clusteredBy(clusterings.start(load.caller(), "load of " + request.dataset(), jobs));
  }

  /**
   * Ends the query if it waits for a block that only the client can make again, since no partition
   * moves under a stage that can save nothing.
   */
  void suspendIfStalled(LoadEntry load) {
    if (isRunning(load)
        && !Collections.disjoint(load.stagedTables(), replicaTracker.unavailable())) {
      end(load);
      workingState.put(load.clusteredBy(0));
      workingState.logAfterCommit(
          "load " + load.id() + " has lost a block, and is not sorted until its client returns");
    }
  }

  /** Staged blocks with any rows have a query, unless it has been suspended. */
  boolean isSuspended(LoadEntry load) {
    return load.phase() == LoadEntry.Phase.CLOSING
        && load.query() == 0
        && load.stagedTables().stream()
            .anyMatch(table -> !workingState.state().parts(table).isEmpty());
  }

  void end(LoadEntry load) {
    clusterings.end(load.query());
  }

  boolean isRunning(LoadEntry load) {
    return clusterings.isRunning(load.query());
  }

  boolean awaitsLastCopy(LoadEntry load) {
    return load.phase() == LoadEntry.Phase.CLOSING
        && !isRunning(load)
        && failure(load).isEmpty()
        && lastCopies.areUnderWay(finalTables(load));
  }

  /**
   * The relations whose tombstones could cancel rows that the load appends. It is not committed
   * until {@link RewriteManager} has applied those.
   */
  static List<DatasetEntry.StoredRelation> withTombstones(LoadEntry load, Catalogue state) {
    LoadRequest request = load.request();
    if (load.phase() != LoadEntry.Phase.CLOSING || request.replacesRelations()) {
      return List.of();
    }
    return state.find(DatasetEntry.class, request.dataset()).stream()
        .flatMap(dataset -> dataset.relations().stream())
        .filter(stored -> !stored.removed().isEmpty())
        .filter(stored ->
            request.relations().stream().anyMatch(each -> each.relation().equals(stored.name())))
        .toList();
  }

  boolean awaitsRewrite(LoadEntry load) {
    return !withTombstones(load, workingState.state()).isEmpty();
  }

  /** A client waits for a rewrite that has begun, but is told if none can. */
  private boolean isRewriting(LoadEntry load) {
    Catalogue state = workingState.state();
    return withTombstones(load, state).stream()
        .anyMatch(stored ->
            state.all(Rewrite.class).stream()
                .anyMatch(
                    rewrite -> !Collections.disjoint(rewrite.segments(), stored.allTables())));
  }

  Optional<String> failure(LoadEntry load) {
    return clusterings.failure(load.query());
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
            (load.phase() != LoadEntry.Phase.OPEN
                    && !isRunning(load)
                    && !awaitsLastCopy(load)
                    && !isRewriting(load))
                || hasLostBothCopies(load),
            lost));
  }

  /**
   * Clustering needs more room than the rows themselves. If it has failed, the blocks are stored as
   * they are, like a table of an older format, and {@link RewriteManager} tries again later. Says
   * whether that has just been decided.
   */
  boolean fallsBack(LoadEntry load) {
    Optional<String> failure = failure(load);
    if (failure.isPresent()) {
      workingState.logAfterCommit(
          "load " + load.id() + " could not be clustered: " + failure.get());
      end(load);
      workingState.put(load.keepingBlocks());
      // Backups that have reported that they lack nothing now lack the blocks.
      workingState.put(workingState.state().epoch().nextReportVersion());
    }
    return failure.isPresent();
  }

  /** For each relation, its clustered table if that is finished, and otherwise its blocks. */
  List<Long> finalTables(LoadEntry load) {
    Map<String, Long> clustered = clusterings.answers(load.query());
    return load.tables().stream()
        .map(table -> clustered.getOrDefault(load.relationOf(table), table))
        .toList();
  }

  /** A sick node's copy is reported as unavailable, but it may be whole, and so is waited for. */
  boolean hasLostBothCopies(LoadEntry load) {
    Set<Long> lost = replicaTracker.unavailable();
    load.stagedTables().forEach(lost::remove);
    return finalTables(load).stream().anyMatch(lost::contains)
        && workingState.state().view().sick().isEmpty();
  }
}
