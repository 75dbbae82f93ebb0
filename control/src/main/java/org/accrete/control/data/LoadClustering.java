package org.accrete.control.data;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.accrete.compiler.planner.ClusteringPlanner;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.control.api.ClusteringStatus;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.pass.PassManager;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.PassEntry;
import org.accrete.control.state.Rewrite;
import org.accrete.core.plan.ColumnRanges;
import org.accrete.core.plan.Table;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.table.Statistics;

/**
 * The last step of a load: a {@link PassEntry} gives each relation's blocks its layout, and the
 * pass's table takes their place.
 *
 * <p>If the client can repeat the blocks, they are only staged: each stays on the node that made
 * it. One whose node is lost or lags is made again elsewhere, under the same name and checksum.
 */
record LoadClustering(
    WorkingState workingState,
    ReplicaTracker replicaTracker,
    LastCopies lastCopies,
    PassManager passes,
    Removals removals,
    PlannerThresholds thresholds) {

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

  /** For each relation, the key that it will have unless its rows turn out to need another. */
  List<LoadEntry.Grouping> groupings(LoadRequest request) {
    Catalogue state = workingState.state();
    Map<String, Integer> keys = request.clusterKeys();
    Map<String, DatasetEntry.StoredRelation> existing = storedRelations(request);
    List<LoadEntry.Grouping> groupings = new ArrayList<>();
    for (RelationSchema relation : request.relations()) {
      Optional<List<Integer>> ofSegments =
          Stream.ofNullable(existing.get(relation.relation()))
              .flatMap(stored -> stored.tables().reversed().stream())
              .map(state::table)
              .filter(table -> table.isClustered() && table.types().equals(relation.types()))
              .findFirst()
              .map(Table::key);
      List<Integer> key =
          Optional.ofNullable(keys.get(relation.relation()))
              .map(List::of)
              .or(() -> ofSegments)
              .orElse(relation.types().isEmpty() ? List.of() : List.of(0));
      groupings.add(new LoadEntry.Grouping(key, state.view().placement().size()));
    }
    return groupings;
  }

  /** Those that the load adds to. */
  private Map<String, DatasetEntry.StoredRelation> storedRelations(LoadRequest request) {
    Map<String, DatasetEntry.StoredRelation> existing = new TreeMap<>();
    workingState
        .state()
        .find(DatasetEntry.class, request.dataset())
        .filter(_ -> !request.replacesRelations())
        .ifPresent(dataset -> dataset.relations().forEach(each -> existing.put(each.name(), each)));
    return existing;
  }

  /** Starts the passes of a closed load, unless it has some, or too few rows. */
  void begin(LoadEntry load) {
    if (load.phase() != LoadEntry.Phase.CLOSING
        || !load.replacesBlocks()
        || !load.passes().isEmpty()) {
      return;
    }
    Map<String, Integer> keys = load.request().clusterKeys();
    Map<String, DatasetEntry.StoredRelation> existing = storedRelations(load.request());
    List<Long> begun = new ArrayList<>();
    for (long blocks : load.tables()) {
      String relation = load.relationOf(blocks);
      passFor(
              load,
              blocks,
              Optional.ofNullable(existing.get(relation)),
              Optional.ofNullable(keys.get(relation)))
          .ifPresent(pass -> {
            workingState.put(pass);
            begun.add(pass.table());
          });
    }
    if (!begun.isEmpty()) {
      workingState.put(load.clusteredBy(begun));
    }
  }

  private Optional<PassEntry> passFor(
      LoadEntry load,
      long blocks,
      Optional<DatasetEntry.StoredRelation> stored,
      Optional<Integer> namedKey) {
    Catalogue state = workingState.state();
    LoadRequest request = load.request();
    List<Long> segments = stored.map(DatasetEntry.StoredRelation::tables).orElse(List.of());
    Optional<DatasetEntry.StoredRelation> rewritten =
        stored.filter(old -> removals.rewrites(request, old));
    Optional<ColumnRanges> excluded =
        rewritten
            .filter(old -> state.rows(old) > 0)
            .flatMap(old -> removals.excluded(request, old));
    // Staged blocks cannot be stored as they are.
    boolean needsLayout = request.repeatable() || stored.isPresent() || namedKey.isPresent();
    long mostUnclustered = needsLayout ? 0 : thresholds.unclusteredRows();
    if (excluded.isEmpty() && state.table(blocks).statistics().rows() <= mostUnclustered) {
      return Optional.empty();
    }
    List<Long> inputs =
        Stream.concat(Stream.of(blocks), segments.stream().filter(_ -> excluded.isPresent()))
            .toList();
    int partitions = state.view().placement().size();
    Table layout =
        ClusteringPlanner.layoutOf(
            inputs.stream().map(state::table).toList(),
            segments.stream().filter(_ -> rewritten.isEmpty()).map(state::table).toList(),
            namedKey
                .or(() -> stored.flatMap(DatasetEntry.StoredRelation::clusterBy))
                .orElse(ClusteringPlanner.DEFAULT_KEY),
            PlanningContext.withoutData(partitions, state.view().live().size())
                .with(Map.of(), thresholds));
    int slices = passes.slicesFor(state.rows(inputs) / partitions * layout.types().size());
    return Optional.of(
        new PassEntry(
            workingState.issueTables(1),
            load.id(),
            load.caller().analyst(),
            inputs,
            excluded,
            new PassEntry.Shape(layout.types(), layout.route(), layout.key(), partitions, slices),
            Math.min(
                Statistics.SAMPLE_BYTES,
                Statistics.STAGE_SAMPLE_BYTES / request.relations().size()),
            false,
            Optional.empty()));
  }

  private Stream<PassEntry> passesOf(LoadEntry load) {
    return load.passes().stream()
        .flatMap(table -> workingState.state().find(PassEntry.class, table).stream());
  }

  /** Frees the nodes' memory while a block is missing, and no client waits for the load. */
  void holdBackIfStalled(LoadEntry load, boolean hasLostItsClient) {
    passesOf(load).forEach(pass -> passes.holdBack(pass, hasLostItsClient && lacksInput(pass)));
  }

  private boolean lacksInput(PassEntry pass) {
    return !passes.staged().wanted(pass.inputs().getFirst()).lost().isEmpty()
        || !Collections.disjoint(pass.inputs(), replicaTracker.unavailable());
  }

  void end(LoadEntry load) {
    passesOf(load).toList().forEach(passes::end);
  }

  boolean isRunning(LoadEntry load) {
    return failure(load).isEmpty() && passesOf(load).anyMatch(PassEntry::isRunning);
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
    return passesOf(load).flatMap(pass -> pass.failure().stream()).findFirst();
  }

  LeaderReply status(LoadEntry load) {
    Map<String, List<Integer>> lost = new TreeMap<>();
    Map<String, List<Integer>> slow = new TreeMap<>();
    for (PassEntry pass :
        passesOf(load).filter(each -> each.isRunning() && load.isStaged()).toList()) {
      long blocks = pass.inputs().getFirst();
      lost.put(load.relationOf(blocks), List.copyOf(passes.staged().wanted(blocks).lost()));
      slow.put(load.relationOf(blocks), List.copyOf(passes.staged().wanted(blocks).slow()));
    }
    return new LeaderReply.Clustering(
        new ClusteringStatus(
            (load.phase() != LoadEntry.Phase.OPEN
                    && !isRunning(load)
                    && !awaitsLastCopy(load)
                    && !isRewriting(load))
                || hasLostBothCopies(load),
            lost,
            slow,
            done(load)));
  }

  /** How much of the clustering is done, from 0 to 1. Relations count by their rows. */
  double done(LoadEntry load) {
    double done = 0;
    double all = 0;
    for (PassEntry pass : passesOf(load).toList()) {
      double weight = 1.0 + workingState.state().rows(pass.inputs());
      done += weight * passes.done(pass);
      all += weight;
    }
    return all > 0 ? done / all : load.phase() == LoadEntry.Phase.OPEN ? 0 : 1;
  }

  int lostBlocks(LoadEntry load) {
    return passesOf(load)
        .filter(PassEntry::isRunning)
        .mapToInt(pass -> passes.staged().wanted(pass.inputs().getFirst()).lost().size())
        .sum();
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
    Map<Long, Long> clustered = new HashMap<>();
    if (passesOf(load).allMatch(PassEntry::made)) {
      passesOf(load).forEach(pass -> clustered.put(pass.inputs().getFirst(), pass.table()));
    }
    return load.tables().stream().map(table -> clustered.getOrDefault(table, table)).toList();
  }

  /** A sick node's copy is reported as unavailable, but it may be whole, and so is waited for. */
  boolean hasLostBothCopies(LoadEntry load) {
    Set<Long> lost = replicaTracker.unavailable();
    // A pass makes its own lost parts again.
    load.passes().forEach(lost::remove);
    return finalTables(load).stream().anyMatch(lost::contains)
        && workingState.state().view().sick().isEmpty();
  }
}
