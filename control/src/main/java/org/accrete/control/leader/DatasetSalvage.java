package org.accrete.control.leader;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.control.data.LoadManager;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.FileReport;
import org.accrete.control.query.QueryManager;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.CatalogueEntry;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.DatasetRecord;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.LostDecisions;
import org.accrete.control.state.Member;
import org.accrete.control.state.RecipeEntry;
import org.accrete.control.state.TableDescription;
import org.accrete.core.plan.Table;
import org.accrete.core.table.Part;
import org.jspecify.annotations.Nullable;

/**
 * After a recovery, finds the data sets whose tables were replaced by {@link LostDecisions}. One
 * that has lost files is brought forward, whole and with its tags, to its latest {@link
 * DatasetRecord}. One that has changed since the recovery is left alone.
 */
final class DatasetSalvage {
  /** For so long at most, clients wait to be shown the data sets that will last. */
  private static final long PATIENCE_MILLIS = 15_000;

  private final LeaderContext context;
  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;
  private final LoadManager loads;
  private final QueryManager queries;
  private final Set<Part> found = new HashSet<>();
  private final Deque<Part> unread = new ArrayDeque<>();
  private final Map<String, Long> latestSerials = new HashMap<>();
  private final Map<String, DatasetRecord.Contents> candidates = new TreeMap<>();
  private @Nullable CompletableFuture<DatasetRecord.Contents> reading;
  private long foundAtMillis;

  DatasetSalvage(
      LeaderContext context,
      WorkingState workingState,
      ReplicaTracker replicaTracker,
      LoadManager loads,
      QueryManager queries) {
    this.queries = queries;
    this.context = context;
    this.workingState = workingState;
    this.replicaTracker = replicaTracker;
    this.loads = loads;
    state = workingState.state();
    foundAtMillis = workingState.millis();
  }

  void report(FileReport report) {
    for (Part file : report.unknownRecords()) {
      if (found.add(file)) {
        unread.add(file);
        foundAtMillis = workingState.millis();
      }
    }
  }

  boolean holdsClients() {
    return state.count(LostDecisions.class) > 0
        && workingState.millis() - foundAtMillis < PATIENCE_MILLIS
        && !isDecided();
  }

  void step() {
    LostDecisions gap = state.find(LostDecisions.class, 0).orElse(null);
    if (gap == null) {
      return;
    }
    read(gap);
    candidates
        .keySet()
        .removeIf(name ->
            state
                .find(DatasetEntry.class, name)
                .filter(each -> each.version() <= gap.lastFormerVersion())
                .isEmpty());
    if (unread.isEmpty()) {
      Set<Long> lost = replicaTracker.unavailable();
      candidates.values().stream()
          .filter(each -> tablesOf(each.dataset()).anyMatch(lost::contains))
          .toList()
          .forEach(this::adopt);
    }
    if (isDecided()
        && (state.members().stream().allMatch(Member::live)
            || areAvailable(state.all(DatasetEntry.class).stream().map(DatasetEntry::name)))) {
      workingState.remove(gap);
      candidates.clear();
    }
  }

  private boolean isDecided() {
    return state.view().liveIds().stream().allMatch(replicaTracker::knows)
        && unread.isEmpty()
        && areAvailable(candidates.keySet().stream());
  }

  private boolean areAvailable(Stream<String> datasets) {
    return datasets.flatMap(this::tablesOf).allMatch(replicaTracker::isAvailable);
  }

  private Stream<Long> tablesOf(String dataset) {
    return Stream.concat(
            state.find(DatasetEntry.class, dataset).stream(), state.tagsOf(dataset).stream())
        .flatMap(each -> each.tables().stream());
  }

  /** A file that cannot be read is tried again when a node next reports it. */
  private void read(LostDecisions gap) {
    if (reading != null && reading.isDone()) {
      Part file = unread.remove();
      if (reading.isCompletedExceptionally()) {
        found.remove(file);
      } else {
        consider(reading.resultNow(), gap);
      }
      reading = null;
    }
    if (reading == null && !unread.isEmpty()) {
      reading =
          context.answerFiles().apply(unread.element()).thenApply(DatasetRecord.Contents::decode);
    }
  }

  private void consider(DatasetRecord.Contents contents, LostDecisions gap) {
    if (contents.serial() >= latestSerials.getOrDefault(contents.dataset(), gap.firstLostTable())) {
      latestSerials.put(contents.dataset(), contents.serial() + 1);
      candidates.put(contents.dataset(), contents);
    }
  }

  private void adopt(DatasetRecord.Contents contents) {
    String dataset = contents.dataset();
    candidates.remove(dataset);
    // A load that the log left open may be among the tables.
    state.all(LoadEntry.class).stream()
        .filter(load ->
            load.phase() != LoadEntry.Phase.COMMITTED && load.request().dataset().equals(dataset))
        .forEach(load -> loads.abort(load.caller(), load.id()));
    Set<Long> former = tablesOf(dataset).collect(Collectors.toCollection(HashSet::new));
    state.cachedFrom(tablesOf(dataset).toList()).forEach(workingState::remove);
    state.tagsOf(dataset).forEach(workingState::remove);
    boolean keepsLayouts = contents.partitions() == state.view().placement().size();
    for (CatalogueEntry entry : contents.entries()) {
      workingState.put(
          switch (entry) {
            case TableDescription(Table table) when !keepsLayouts ->
                new TableDescription(table.asLoaded());
            // It may have read rows that another data set has now lost, so no refresh continues
            // from it.
            case RecipeEntry saved -> new RecipeEntry(saved.recipe());
            default -> entry;
          });
    }
    tablesOf(dataset).forEach(former::remove);
    queries.giveUpTables(dataset, former);
    var _ = workingState.issueVersion();
    workingState.put(state.epoch().nextReportVersion());
    workingState.logAfterCommit(
        "data set "
            + dataset
            + " had changed after the recovered log's end, and was taken from its record");
  }
}
