package org.accrete.control.leader;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.control.data.LoadManager;
import org.accrete.control.data.UnfoundData;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.FileReport;
import org.accrete.control.query.QueryManager;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.CatalogueEntry;
import org.accrete.control.state.DatasetRecord;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.LostDecisions;
import org.accrete.control.state.RecipeEntry;
import org.accrete.control.state.TableDescription;
import org.accrete.core.plan.Table;
import org.accrete.core.table.Part;
import org.jspecify.annotations.Nullable;

/**
 * After a recovery, finds the data sets whose tables were replaced by {@link LostDecisions}. One
 * that has lost files is brought forward, whole and with its tags, to its latest {@link
 * DatasetRecord}. {@link FoundRecord} keeps what has changed since. Archives that it meets go to
 * {@link ArchiveSalvage}.
 *
 * <p>The search lasts for as long as there is {@link UnfoundData}, since the log need not even know
 * the nodes that hold a record.
 */
final class DatasetSalvage {
  /**
   * For so long after the last file was found, a later record is waited for, and clients wait to be
   * shown the data sets that will last.
   */
  private static final long PATIENCE_MILLIS = 15_000;

  private static final long RETRY_MILLIS = 2_000;

  private final LeaderContext context;
  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;
  private final UnfoundData unfound;
  private final ArchiveSalvage archives;
  private final LoadManager loads;
  private final QueryManager queries;
  private final Set<Part> found = new HashSet<>();
  private final Deque<Part> unread = new ArrayDeque<>();
  private final List<Part> unreadable = new ArrayList<>();

  /** By serial, the latest first. One that an earlier build wrote may lack the lost rows. */
  private final Map<Long, FoundRecord> candidates = new TreeMap<>(Comparator.reverseOrder());

  private @Nullable CompletableFuture<byte[]> reading;
  private long foundAtMillis;
  private boolean isPatient = true;
  private long retryAtMillis;

  DatasetSalvage(
      LeaderContext context,
      WorkingState workingState,
      ReplicaTracker replicaTracker,
      UnfoundData unfound,
      ArchiveSalvage archives,
      LoadManager loads,
      QueryManager queries) {
    this.queries = queries;
    this.context = context;
    this.workingState = workingState;
    this.replicaTracker = replicaTracker;
    this.unfound = unfound;
    this.archives = archives;
    this.loads = loads;
    state = workingState.state();
    foundAtMillis = workingState.millis();
  }

  void report(FileReport report) {
    for (Part file : report.unknownRecords()) {
      if (found.add(file)) {
        unread.add(file);
        foundAtMillis = workingState.millis();
        isPatient = true;
      }
    }
  }

  boolean holdsClients() {
    return state.count(LostDecisions.class) > 0 && isPatient && !isDecided();
  }

  void step() {
    LostDecisions gap = state.find(LostDecisions.class, 0).orElse(null);
    if (gap == null) {
      return;
    }
    read(gap);
    candidates.values().removeIf(each -> each.isOvertaken(state, gap));
    isPatient = workingState.millis() - foundAtMillis < PATIENCE_MILLIS;
    if (unread.isEmpty() && (!isPatient || hasReadEveryNodesRecords())) {
      Set<Long> lost = unfound.lost();
      candidates.values().stream()
          .filter(each -> each.replacedTables(state).anyMatch(lost::contains))
          .toList()
          .forEach(this::adopt);
    }
    archives.step();
    if (!unfound.search() && isDecided()) {
      workingState.remove(gap);
      candidates.clear();
    }
  }

  /** A node that was away may hold an outdated record, and may be the first to report. */
  private boolean hasReadEveryNodesRecords() {
    return unreadable.isEmpty()
        && state.members().stream()
            .allMatch(member -> member.retired() || replicaTracker.knows(member.id()));
  }

  private boolean isDecided() {
    return state.view().liveIds().stream().allMatch(replicaTracker::knows)
        && unread.isEmpty()
        && unfound
            .among(candidates.values().stream().flatMap(each -> each.replacedTables(state)))
            .isEmpty();
  }

  private Stream<Long> tablesOf(String dataset) {
    return state.versionsOf(dataset).stream().flatMap(each -> each.tables().stream());
  }

  /** A file that cannot be read holds up no other, and is tried again. */
  private void read(LostDecisions gap) {
    if (reading != null && reading.isDone()) {
      Part file = unread.remove();
      if (reading.isCompletedExceptionally()) {
        unreadable.add(file);
        retryAtMillis = workingState.millis() + RETRY_MILLIS;
      } else {
        byte[] bytes = reading.resultNow();
        workingState.attempts().run(() -> consider(file, bytes, gap), _ -> {});
      }
      reading = null;
    }
    if (unread.isEmpty() && workingState.millis() >= retryAtMillis) {
      unread.addAll(unreadable);
      unreadable.clear();
    }
    if (reading == null && !unread.isEmpty()) {
      reading = context.answerFiles().apply(unread.element());
    }
  }

  private void consider(Part file, byte[] bytes, LostDecisions gap) {
    if (file.ordinal() >= LostDecisions.FIRST_ARCHIVE_ORDINAL) {
      archives.consider(file, bytes);
      return;
    }
    DatasetRecord.Contents contents = DatasetRecord.Contents.decode(bytes);
    candidates.put(contents.serial(), new FoundRecord(contents, gap));
  }

  private void adopt(FoundRecord candidate) {
    LostDecisions gap = state.get(LostDecisions.class, 0);
    if (candidate.isOvertaken(state, gap)) {
      return; // By a later record, just now.
    }
    DatasetRecord.Contents contents = candidate.contents();
    List<CatalogueEntry> entries = candidate.entries(state, gap);
    String dataset = contents.dataset();
    candidates.remove(contents.serial());
    workingState.put(gap.withAdopted(contents));
    // A load that the log left open may be among the tables.
    state.all(LoadEntry.class).stream()
        .filter(load ->
            load.phase() != LoadEntry.Phase.COMMITTED && load.request().dataset().equals(dataset))
        .forEach(load -> loads.abort(load.caller(), load.id()));
    Set<Long> former = tablesOf(dataset).collect(Collectors.toCollection(HashSet::new));
    state.cachedFrom(tablesOf(dataset).toList()).forEach(workingState::remove);
    state.tagsOf(dataset).forEach(workingState::remove);
    boolean keepsLayouts = contents.partitions() == state.view().placement().size();
    for (CatalogueEntry entry : entries) {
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
