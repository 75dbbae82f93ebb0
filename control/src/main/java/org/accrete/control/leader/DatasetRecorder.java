package org.accrete.control.leader;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.control.api.DatasetName;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.query.AnswerWriter;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.CatalogueEntry;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.DatasetRecord;
import org.accrete.control.state.RecipeEntry;
import org.accrete.control.state.TableDescription;
import org.accrete.control.state.TableParts;
import org.accrete.control.state.TablePin;
import org.accrete.core.table.AnswerFile;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link DatasetRecord} whenever a relation's tables give way to others, as in a merge, a
 * replacement or a refresh.
 *
 * <p>Invariant: the old tables are pinned until the record is synced, unless the disks refuse it.
 * So a log that ends anywhere names tables that exist, or {@link DatasetSalvage} finds their heirs.
 */
final class DatasetRecorder {
  private static final String PIN = "unrecorded/";
  private static final long PIN_MILLIS = 120_000;
  private static final long RETRY_MILLIS = 10_000;
  private static final long IDLE_TABLE_MILLIS = 2_000;

  /** The pace of writing, so that many merges of a large data set share a record. */
  private static final int BYTES_PER_MILLI = 1_000;

  private record Write(
      String dataset,
      List<Long> replaced,
      CompletableFuture<Map<String, AnswerFile.Slice>> slices) {}

  private final WorkingState workingState;
  private final Catalogue state;
  private final AnswerWriter writer;
  private final SequencedSet<String> due = new LinkedHashSet<>();
  private List<DatasetEntry> seen;
  private long seenEditCount;
  private long nextWriteMillis;
  private @Nullable Write write;

  DatasetRecorder(LeaderContext context, WorkingState workingState) {
    this.workingState = workingState;
    state = workingState.state();
    writer =
        new AnswerWriter(context, workingState, IDLE_TABLE_MILLIS, DatasetRecord.FIRST_ORDINAL);
    seen = state.all(DatasetEntry.class);
    seen.stream().map(DatasetEntry::name).filter(name -> !pinned(name).isEmpty()).forEach(due::add);
  }

  /** Must be called after whatever may change a data set, and before the catalogue is swept. */
  void step() {
    if (seenEditCount != workingState.editCount()) {
      seen.forEach(this::compare);
      seen = state.all(DatasetEntry.class);
      seenEditCount = workingState.editCount();
    }
    if (write == null && !due.isEmpty() && workingState.millis() >= nextWriteMillis) {
      String dataset = due.removeFirst();
      workingState.attempts().run(() -> begin(dataset), _ -> {});
    }
    writer.step();
    if (write != null && write.slices.isDone()) {
      end(write);
      write = null;
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void compare(DatasetEntry before) {
    DatasetEntry now = state.find(DatasetEntry.class, before.name()).orElse(null);
    Optional<DatasetRecord> recorded = state.find(DatasetRecord.class, before.name());
    if (now == null) {
      recorded.ifPresent(workingState::remove);
      pin(before.name(), List.of());
      due.remove(before.name());
      return;
    } else if (recorded.isPresent() && !state.hasTable(recorded.get().file().table())) {
      workingState.remove(recorded.get());
      due.add(before.name());
    }
    List<Long> replaced = now == before ? List.of() : replacedTables(before, now);
    if (!replaced.isEmpty()) {
      String dataset = DatasetName.parse(before.name()).dataset();
      pin(dataset, Stream.concat(pinned(dataset).stream(), replaced.stream()).distinct().toList());
      due.add(dataset);
    }
  }

  private static List<Long> replacedTables(DatasetEntry before, DatasetEntry now) {
    Set<Long> tables = Set.copyOf(now.tables());
    Set<String> names =
        now.relations().stream().map(DatasetEntry.StoredRelation::name).collect(Collectors.toSet());
    return before.relations().stream()
        .filter(relation -> names.contains(relation.name()))
        .flatMap(relation -> relation.allTables().stream())
        .filter(table -> !tables.contains(table))
        .toList();
  }

  private void begin(String dataset) {
    List<DatasetEntry> versions = new ArrayList<>(state.tagsOf(dataset));
    versions.add(state.find(DatasetEntry.class, dataset).orElseThrow());
    List<CatalogueEntry> entries = new ArrayList<>(versions);
    versions.stream()
        .flatMap(each -> each.recipes().stream())
        .distinct()
        .forEach(recipe -> state.find(RecipeEntry.class, recipe).ifPresent(entries::add));
    for (long table :
        versions.stream().flatMap(each -> each.tables().stream()).distinct().toList()) {
      entries.add(state.get(TableParts.class, table));
      entries.add(new TableDescription(state.table(table).withSampleOf(WorkingState.SMALL_BYTES)));
    }
    byte[] contents =
        new DatasetRecord.Contents(
                dataset, workingState.issueTables(1), state.view().placement().size(), entries)
            .encode();
    write = new Write(dataset, pinned(dataset), writer.add(Map.of(dataset, contents)));
    nextWriteMillis = workingState.millis() + contents.length / BYTES_PER_MILLI;
  }

  /** If the disks are too full for a record, the old tables are what must make room. */
  private void end(Write ended) {
    if (state.find(DatasetEntry.class, ended.dataset).isEmpty()) {
      return;
    } else if (ended.slices.isCompletedExceptionally()) {
      due.add(ended.dataset);
      nextWriteMillis = workingState.millis() + RETRY_MILLIS;
    } else {
      ended
          .slices
          .resultNow()
          .forEach((dataset, slice) -> workingState.put(new DatasetRecord(dataset, slice.part())));
    }
    Set<Long> released = Set.copyOf(ended.replaced);
    pin(
        ended.dataset,
        pinned(ended.dataset).stream().filter(each -> !released.contains(each)).toList());
  }

  private List<Long> pinned(String dataset) {
    return state.find(TablePin.class, PIN + dataset).map(TablePin::tables).orElse(List.of());
  }

  private void pin(String dataset, List<Long> tables) {
    if (tables.isEmpty()) {
      state.find(TablePin.class, PIN + dataset).ifPresent(workingState::remove);
    } else {
      workingState.put(
          new TablePin(PIN + dataset, tables, workingState.millis() + PIN_MILLIS).unconditional());
    }
  }
}
