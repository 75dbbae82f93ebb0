package org.accrete.control.data;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.ArchivedQueries;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.CatalogueEntry;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.DatasetRecord;
import org.accrete.control.state.IrreplaceableTable;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.OpenAnswerTable;
import org.accrete.control.state.PassEntry;
import org.accrete.control.state.PublishedSnapshot;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.RecipeEntry;
import org.accrete.control.state.RefreshEntry;
import org.accrete.control.state.RequestReceipt;
import org.accrete.control.state.Rewrite;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.control.state.SharedProgram;
import org.accrete.control.state.SnapshotWatermark;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.control.state.TableParts;
import org.accrete.control.state.TablePin;
import org.accrete.control.state.UncopiedStage;
import org.accrete.core.table.AnswerFile;
import org.accrete.core.table.Part;

/**
 * Deletes what is no longer wanted. A table lives for as long as a data set, a load, a query, a
 * stage or a snapshot names it, so nothing has to count references or free in the right order.
 */
public final class CatalogueGc {
  private static final long SNAPSHOT_MILLIS = 120_000;

  private static final int MOST_CACHED_INDEXES = 1000;
  private static final long BUSY_PERIOD_MILLIS = 250;
  private static final long IDLE_PERIOD_MILLIS = 10_000;

  /** A sweep visits every recent request and its query, so the more they are, the rarer it is. */
  private static final int RECEIPTS_PER_MILLI = 2;

  private final WorkingState workingState;
  private final Catalogue state;
  private final AnswerRetention retention;
  private final Consumer<QueryOutcome> archive;
  private long sweptAtMillis;
  private long sweptEditCount;

  /** {@code archive} takes the answers for whose records the catalogue has no room. */
  public CatalogueGc(WorkingState workingState, Consumer<QueryOutcome> archive) {
    this.archive = archive;
    this.workingState = workingState;
    this.state = workingState.state();
    retention = new AnswerRetention(workingState);
  }

  public void step() {
    long now = workingState.millis();
    boolean busy = workingState.editCount() != sweptEditCount;
    long busyMillis =
        Math.clamp(
            state.count(RequestReceipt.class) / RECEIPTS_PER_MILLI,
            BUSY_PERIOD_MILLIS,
            IDLE_PERIOD_MILLIS);
    if (now - sweptAtMillis < (busy ? busyMillis : IDLE_PERIOD_MILLIS)) {
      return;
    }
    sweptAtMillis = now;
    sweptEditCount = workingState.editCount();
    retention.logReports();
    retention.expired().forEach(this::forget);
    retention.surplus().forEach(this::evict);
    removeIf(PublishedSnapshot.class, published -> now - published.atMillis() > SNAPSHOT_MILLIS);
    new ReceiptCompaction(workingState)
        .compact(
            state.all(RequestReceipt.class).stream()
                .filter(receipt -> now - receipt.atMillis() > RequestReceipt.KEPT_MILLIS)
                .filter(receipt -> !receipt.isKeptForGood() && !isOfKeptQuery(receipt))
                .toList());
    removeIf(TablePin.class, pin -> now > pin.untilMillis());
    RelationReads.outdatedPins(state).forEach(workingState::remove);
    removeIf(
        RefreshEntry.class,
        refresh ->
            refresh.state().ended() && now - refresh.endedAtMillis() > RequestReceipt.KEPT_MILLIS);
    Set<Long> programs = new HashSet<>();
    state
        .all(QueryOutcome.class)
        .forEach(outcome -> outcome.sharedProgram().ifPresent(own -> programs.add(own.program())));
    removeIf(SharedProgram.class, program -> !programs.contains(program.id()));
    Set<Long> recipes = new HashSet<>();
    state.all(DatasetEntry.class).forEach(dataset -> recipes.addAll(dataset.recipes()));
    removeIf(RecipeEntry.class, entry -> !recipes.contains(entry.recipe().version()));

    removeIf(ArchivedQueries.class, old -> now - old.endedAtMillis() > AnswerRetention.KEPT_MILLIS);
    removeUnusedAnswerFiles();
    Set<Long> wanted = referencedTables();
    Set<Long> sources = wanted.stream().map(state::sourceOf).collect(Collectors.toSet());
    removeIf(CachedIndex.class, cachedIndex -> !sources.containsAll(cachedIndex.sources()));
    state.all(CachedIndex.class).stream()
        .sorted(Comparator.comparingLong(CachedIndex::table).reversed())
        .skip(MOST_CACHED_INDEXES)
        .forEach(workingState::remove);
    state.all(CachedIndex.class).forEach(cachedIndex -> wanted.add(cachedIndex.table()));
    // A rebuild must be able to store every part that it makes, even one that nobody needs any
    // more.
    state
        .all(UncopiedStage.class)
        .forEach(stage -> stage.lostParts().forEach(part -> wanted.add(part.table())));
    keepInputsOfUncopied(wanted);
    state.all(TableParts.class).stream()
        .map(TableParts::table)
        .filter(table -> !wanted.contains(table))
        .forEach(workingState::removeTable);
    state.all(RunningStage.class).forEach(stage -> stage.openTables().forEach(wanted::add));
    state.all(OpenAnswerTable.class).forEach(open -> wanted.add(open.table()));
    removeIf(IrreplaceableTable.class, mark -> !wanted.contains(mark.table()));
  }

  /** A kept index gets its copies once nothing but its rebuilding needs one of its inputs. */
  private void keepInputsOfUncopied(Set<Long> wanted) {
    List<UncopiedStage> inUse = UncopiedStage.inUse(state);
    for (UncopiedStage stage : UncopiedStage.lineageOf(wanted, state.all(UncopiedStage.class))) {
      if (wanted.addAll(stage.inputs()) && !inUse.contains(stage)) {
        workingState.beginCopying(stage);
      }
    }
  }

  /** Deletes a query that has ended. */
  public void forget(QueryOutcome outcome) {
    state.entriesOfEnded(outcome.query()).forEach(workingState::remove);
    state.all(PublishedSnapshot.class, outcome.query()).forEach(workingState::remove);
  }

  /** Evicts an analyst's queries until so many bytes will be freed, or none may go. */
  public void freeResults(String analyst, long bytes, LongUnaryOperator bytesOfQuery) {
    retention.toFree(analyst, bytes, bytesOfQuery).forEach(this::evict);
  }

  private void evict(QueryOutcome outcome) {
    if (outcome.hasAnswer()) {
      archive.accept(outcome);
    } else {
      forget(outcome);
    }
  }

  /** Small answers share a table, which loses each file with the last answer in that file. */
  private void removeUnusedAnswerFiles() {
    Stream.of(
            state.all(QueryOutcome.class).stream()
                .flatMap(QueryOutcome::slices)
                .map(AnswerFile.Slice::part),
            state.all(ArchivedQueries.class).stream().map(each -> each.records().part()),
            state.all(DatasetRecord.class).stream().map(DatasetRecord::file))
        .flatMap(files -> files)
        .collect(Collectors.groupingBy(Part::table, TreeMap::new, Collectors.toSet()))
        .forEach((table, used) -> {
          List<Part> parts = state.hasTable(table) ? state.parts(table) : List.of();
          if (used.size() < parts.size()) {
            workingState.put(new TableParts(table, parts.stream().filter(used::contains).toList()));
          }
        });
  }

  public AnswerRetention retention() {
    return retention;
  }

  private boolean isOfKeptQuery(RequestReceipt receipt) {
    return state
        .find(SubmissionEntry.class, receipt.id())
        .map(SubmissionEntry::receipt)
        .equals(Optional.of(receipt.request()));
  }

  private Set<Long> referencedTables() {
    Set<Long> tables = new HashSet<>();
    state.all(DatasetEntry.class).forEach(dataset -> tables.addAll(dataset.tables()));
    state.all(RefreshEntry.class).forEach(refresh -> tables.addAll(refresh.tables()));
    Set<Long> relations = tables.stream().map(state::sourceOf).collect(Collectors.toSet());
    state.all(TablePin.class).stream()
        .flatMap(pin ->
            pin.tables().stream()
                .filter(
                    pinned -> pin.isUnconditional() || relations.contains(state.sourceOf(pinned))))
        .forEach(tables::add);
    state.all(Rewrite.class).forEach(rewrite -> tables.addAll(rewrite.tables()));
    for (PassEntry pass : state.all(PassEntry.class)) {
      tables.add(pass.table());
      tables.addAll(pass.inputs());
    }
    state.all(LoadEntry.class).stream()
        .filter(load -> load.phase() != LoadEntry.Phase.COMMITTED)
        .forEach(load -> tables.addAll(load.tables()));
    state
        .all(SubmissionEntry.class)
        .forEach(submission -> tables.addAll(submission.storedTables()));
    state.all(SealedWork.class).forEach(work -> tables.addAll(work.heldTables()));
    state.all(RunningStage.class).forEach(stage -> tables.addAll(stage.inputs()));

    state
        .all(SnapshotWatermark.class)
        .forEach(watermark -> tables.addAll(watermark.tables().values()));
    state
        .all(PublishedSnapshot.class)
        .forEach(published -> tables.addAll(published.tables().values()));
    tables.addAll(state.answerTables());
    state.all(DatasetRecord.class).forEach(each -> tables.add(each.file().table()));
    return tables;
  }

  private <T extends CatalogueEntry> void removeIf(Class<T> type, Predicate<T> unwanted) {
    state.all(type).stream().filter(unwanted).forEach(workingState::remove);
  }
}
