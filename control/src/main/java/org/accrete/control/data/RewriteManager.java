package org.accrete.control.data;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.control.api.Caller;
import org.accrete.control.api.DatasetName;
import org.accrete.control.leadership.DeferredReply;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.Rewrite;
import org.accrete.control.state.TableDescription;
import org.accrete.control.state.TablePin;
import org.accrete.core.plan.Table;
import org.accrete.core.storage.DiskUsage;
import org.accrete.core.table.Part;

/**
 * Keeps each stored relation in a few segments of one layout. That covers compaction after appends,
 * the conversion of older formats, and a change in the number of partitions.
 *
 * <p>Invariant: a relation's segments change only for a table of the same rows that has all its
 * copies, in one commit that changes no version. Until then a {@link Rewrite} can be given up at no
 * loss. Afterwards the old segments live on for the queries and readers that have them. Every tag
 * that has all of the old segments takes the new table too.
 */
public final class RewriteManager {
  private static final long LOOK_MILLIS = 250;
  private static final long BUSY_LOOK_MILLIS = 20;
  private static final int MOST_AT_ONCE = 8;
  private static final long FIRST_RETRY_MILLIS = 5_000;
  private static final long LAST_RETRY_MILLIS = 6 * 3_600_000;

  /** A listing may be counting the rows of the old segments. */
  private static final long GRACE_MILLIS = 4_000;

  /** What this leader has seen of a relation that has a rewrite ahead of it. */
  private static final class Watch {
    long version = -1;
    long changedAtMillis;
    long retryAtMillis;
    long retryMillis = FIRST_RETRY_MILLIS;
  }

  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;
  private final DatasetManager datasets;
  private final Clusterings clusterings;
  private final RewritePolicy policy;
  private final Map<Long, MergingTable> mergingTables = new HashMap<>();
  private Map<Long, Watch> watches = new HashMap<>();
  private long lookAtMillis;

  /** The tables of each relation that must lose its tombstones before a load can append to it. */
  private Set<List<Long>> awaitedByLoads = Set.of();

  public RewriteManager(
      WorkingState workingState,
      ReplicaTracker replicaTracker,
      DatasetManager datasets,
      ClusteringQueries queries,
      CatalogueGc catalogueGc,
      PlannerThresholds thresholds) {
    this.workingState = workingState;
    this.state = workingState.state();
    this.replicaTracker = replicaTracker;
    this.datasets = datasets;
    clusterings = new Clusterings(state, queries, catalogueGc);
    policy = new RewritePolicy(state, thresholds);
    // What the owners had reported of these has gone with the last leader.
    state.all(Rewrite.class).stream()
        .filter(each -> each.isMerge() && !state.hasTable(each.id()))
        .forEach(this::end);
    clusterings.endOrphans();
  }

  /** The table's sample waits for room in the log. */
  public DeferredReply record(LeaderRequest.RecordMerge report) {
    return () -> {
      Optional<Rewrite> merge = state.find(Rewrite.class, report.table());
      MergingTable merging = mergingTables.get(report.table());
      if (merge.isPresent() && merging != null) {
        if (merging.awaitsOne() && !workingState.tryReserveLog(merging.statistics().heapBytes())) {
          return Optional.empty();
        } else if (merging.add(report)) {
          Table like = state.table(merge.get().segments().getFirst());
          workingState.putTable(
              new Table(
                  report.table(), like.types(), like.route(), like.key(), merging.statistics()),
              merging.parts());
        }
      }
      return Optional.of(new LeaderReply.Done());
    };
  }

  public void fail(LeaderRequest.FailMerge report) {
    state.find(Rewrite.class, report.table()).ifPresent(merge -> giveUp(merge, report.reason()));
  }

  public void step() {
    if (workingState.millis() >= lookAtMillis) {
      for (Rewrite rewrite : state.all(Rewrite.class)) {
        workingState.attempts().run(() -> advance(rewrite), reason -> giveUp(rewrite, reason));
      }
      mergingTables.keySet().removeIf(id -> state.find(Rewrite.class, id).isEmpty());
      Map<Long, Watch> earlier = watches;
      watches = new HashMap<>();
      SegmentBoundaries boundaries = new SegmentBoundaries(state);
      Set<Long> tagEnds = tagEnds();
      awaitedByLoads =
          state.all(LoadEntry.class).stream()
              .flatMap(load -> LoadClustering.withTombstones(load, state).stream())
              .map(DatasetEntry.StoredRelation::allTables)
              .collect(Collectors.toSet());
      for (DatasetEntry dataset : state.all(DatasetEntry.class)) {
        for (DatasetEntry.StoredRelation relation : dataset.allRelations()) {
          if (isAwaited(dataset, relation) || !RewritePolicy.isFinal(relation, state)) {
            long id = state.sourceOf(relation.tables().getFirst());
            Watch watch = watches.computeIfAbsent(id, _ -> earlier.getOrDefault(id, new Watch()));
            workingState
                .attempts()
                .run(
                    () -> consider(dataset, relation, boundaries, tagEnds, watch),
                    _ -> postpone(watch));
          }
        }
      }
      lookAtMillis =
          workingState.millis() + (state.count(Rewrite.class) > 0 ? BUSY_LOOK_MILLIS : LOOK_MILLIS);
    }
  }

  private boolean isAwaited(DatasetEntry dataset, DatasetEntry.StoredRelation relation) {
    return !dataset.isTag()
        && !awaitedByLoads.isEmpty()
        && awaitedByLoads.contains(relation.allTables());
  }

  private Set<Long> tagEnds() {
    return state.all(DatasetEntry.class).stream()
        .filter(DatasetEntry::isTag)
        .flatMap(tag -> tag.relations().stream())
        .flatMap(relation -> Stream.of(relation.tables(), relation.removed()))
        .filter(tables -> !tables.isEmpty())
        .map(List::getLast)
        .collect(Collectors.toSet());
  }

  private void consider(
      DatasetEntry dataset,
      DatasetEntry.StoredRelation relation,
      SegmentBoundaries boundaries,
      Set<Long> tagEnds,
      Watch watch) {
    long now = workingState.millis();
    if (!dataset.isTag() && watch.version != relation.version()) {
      watch.version = relation.version();
      watch.changedAtMillis = now;
    }
    if (now < watch.retryAtMillis || state.count(Rewrite.class) >= MOST_AT_ONCE) {
      return;
    }
    List<Table> misfits =
        isAwaited(dataset, relation)
            ? relation.allTables().stream().map(state::table).toList()
            : policy.toCluster(relation, dataset.isTag(), tagEnds);
    boolean isMerge = misfits.isEmpty();
    if (isMerge && dataset.isTag()) {
      return;
    }
    List<Long> segments =
        Table.segmentsOf(
            isMerge
                ? policy.toMerge(relation, boundaries, tagEnds, now - watch.changedAtMillis)
                : misfits);
    if (!segments.isEmpty() && mayStart(segments)) {
      long query = isMerge ? 0 : cluster(dataset, relation, segments);
      Rewrite rewrite =
          new Rewrite(
              workingState.issueTables(1), dataset.name(), relation.name(), segments, query);
      workingState.put(rewrite);
      if (isMerge) {
        mergingTables.put(rewrite.id(), new MergingTable(rewrite, state));
      }
    }
  }

  private long cluster(
      DatasetEntry dataset, DatasetEntry.StoredRelation relation, List<Long> segments) {
    List<Long> rest =
        relation.tables().stream()
            .filter(each -> !segments.contains(each))
            .filter(each ->
                !state.table(each).isClustered()
                    || RewritePolicy.hasItsKey(relation, state.table(each)))
            .toList();
    return clusterings.start(
        new Caller(dataset.owner(), false),
        "conversion of " + dataset.name(),
        new ClusteringQueries.Job(
            relation.name(),
            segments.stream().filter(relation.tables()::contains).toList(),
            rest,
            relation.removed(),
            relation.clusterBy()));
  }

  /** Large rewrites take turns, and all of them wait for repair and leave half of the free disk. */
  private boolean mayStart(List<Long> segments) {
    for (Rewrite other : state.all(Rewrite.class)) {
      if (!Collections.disjoint(other.segments(), segments)
          || (isLarge(segments) && isLarge(other.segments()))) {
        return false;
      }
    }
    double freeBytes =
        state.view().liveIds().stream()
            .mapToDouble(
                node -> (double) replicaTracker.disk(node).orElse(DiskUsage.UNLIMITED).freeBytes())
            .sum();
    long bytes =
        segments.stream().flatMap(each -> state.parts(each).stream()).mapToLong(Part::bytes).sum();
    return 2.0 * bytes * state.view().irreplaceableCopies() <= freeBytes
        && !isAnyDiskFull()
        && replicaTracker.underReplicated() == 0;
  }

  private boolean isLarge(List<Long> segments) {
    return segments.stream().mapToLong(each -> state.table(each).statistics().rows()).sum()
        > policy.thresholds().largeRows();
  }

  private boolean isAnyDiskFull() {
    return state.view().liveIds().stream()
        .anyMatch(node ->
            replicaTracker
                    .disk(node)
                    .filter(disk -> disk.refusal().isPresent() || !disk.hasRoomToSpare())
                    .isPresent()
                && state.view().holdsAnyPartition(node));
  }

  private void advance(Rewrite rewrite) {
    Optional<DatasetEntry> dataset = state.find(DatasetEntry.class, rewrite.dataset());
    Optional<DatasetEntry.StoredRelation> relation =
        dataset
            .flatMap(found -> found.findAmongAll(rewrite.relation()))
            .filter(found -> stillApplies(rewrite, found));
    Optional<Long> result =
        rewrite.isMerge()
            ? Optional.of(rewrite.id()).filter(state::hasTable)
            : Optional.ofNullable(clusterings.answers(rewrite.query()).get(rewrite.relation()));
    Optional<String> failure = failureOf(rewrite, result);
    if (relation.isEmpty()) {
      end(rewrite);
    } else if (result.filter(this::hasEveryCopy).isPresent()) {
      replace(dataset.orElseThrow(), relation.get(), rewrite, state.table(result.orElseThrow()));
      end(rewrite);
    } else if (failure.isPresent()) {
      giveUp(rewrite, failure.get());
    }
  }

  /** Tombstones must lie as their rows do, so a change of layout applies all of them. */
  private static boolean stillApplies(Rewrite rewrite, DatasetEntry.StoredRelation relation) {
    return relation.allTables().containsAll(rewrite.segments())
        && (rewrite.isMerge()
            || relation.removed().isEmpty()
            || rewrite.segments().containsAll(relation.allTables()));
  }

  private Optional<String> failureOf(Rewrite rewrite, Optional<Long> result) {
    Set<Long> lost = replicaTracker.unavailable();
    if (result.filter(lost::contains).isPresent()
        || !Collections.disjoint(lost, rewrite.segments())) {
      return Optional.of("some of the rows are on no live node");
    }
    return isAnyDiskFull()
        ? Optional.of("a disk is nearly full")
        : clusterings.failure(rewrite.query());
  }

  /** Reports count only from the moment at which the cold replicas were told to keep the table. */
  private boolean hasEveryCopy(long table) {
    // A lost part does not count as under-replicated.
    return state.isIrreplaceable(table)
        && replicaTracker.underReplicated() == 0
        && replicaTracker.isSafe(table)
        && !replicaTracker.unavailable().contains(table);
  }

  private void replace(
      DatasetEntry dataset, DatasetEntry.StoredRelation relation, Rewrite rewrite, Table result) {
    List<Long> old = rewrite.segments();
    Table.Span span =
        state
            .table(old.getFirst())
            .span()
            .orElseThrow()
            .through(state.table(old.getLast()).span().orElseThrow());
    if (!rewrite.isMerge() && !relation.removed().isEmpty()) {
      // Its segments have lost rows, so nothing that was made of the old ones can follow them.
      span = new Table.Span(result.id(), relation.version(), relation.version());
      Set<Long> sources = old.stream().map(state::sourceOf).collect(Collectors.toSet());
      state.all(TablePin.class).stream()
          .filter(pin -> pin.tables().stream().map(state::sourceOf).anyMatch(sources::contains))
          .forEach(pin -> workingState.put(pin.unconditional()));
    }
    UnaryOperator<List<Long>> replacing =
        tables ->
            tables.stream()
                .map(each -> each.equals(old.getFirst()) ? result.id() : each)
                .filter(each -> !old.contains(each))
                .toList();
    UnaryOperator<DatasetEntry.StoredRelation> rewritten =
        each ->
            each.in(replacing.apply(each.tables())).withRemoved(replacing.apply(each.removed()));
    workingState.put(new TableDescription(result.spanning(span)));
    datasets.thinSample(dataset.owner(), result.id(), rewritten.apply(relation).allTables(), 0);
    String name = DatasetName.parse(dataset.name()).dataset();
    for (DatasetEntry version : state.versionsOf(name)) {
      version
          .findAmongAll(relation.name())
          .filter(same -> stillApplies(rewrite, same))
          .ifPresent(same -> workingState.put(version.withRewritten(rewritten.apply(same))));
    }
    workingState.put(
        new TablePin("replaced/" + rewrite.id(), old, workingState.millis() + GRACE_MILLIS));
  }

  private void giveUp(Rewrite rewrite, String reason) {
    workingState.logAfterCommit(
        "%s in data set %s will be rewritten later: %s"
            .formatted(rewrite.relation(), rewrite.dataset(), reason));
    postpone(
        watches.computeIfAbsent(state.sourceOf(rewrite.segments().getFirst()), _ -> new Watch()));
    end(rewrite);
  }

  private void postpone(Watch watch) {
    watch.retryAtMillis = workingState.millis() + watch.retryMillis;
    watch.retryMillis = Math.min(LAST_RETRY_MILLIS, 2 * watch.retryMillis);
  }

  private void end(Rewrite rewrite) {
    clusterings.end(rewrite.query());
    workingState.remove(rewrite);
  }
}
