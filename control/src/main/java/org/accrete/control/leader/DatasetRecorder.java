package org.accrete.control.leader;

import static java.util.function.Predicate.not;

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
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.query.AnswerWriter;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.CatalogueEntry;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.DatasetRecord;
import org.accrete.control.state.LostDecisions;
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
 * <p>Invariant: the old tables are pinned until the record is synced, or their relation is dropped.
 * So a log that ends anywhere names tables that exist, or {@link DatasetSalvage} finds their heirs.
 */
final class DatasetRecorder {
  private static final String PIN = "unrecorded/";

  /** Stands for a relation's name in the pin of a data set's intermediates. */
  private static final String INTERMEDIATES = "";

  private static final long RETRY_MILLIS = 10_000;
  private static final long IDLE_TABLE_MILLIS = 2_000;

  /** The pace of writing, so that many merges of a large data set share a record. */
  private static final int BYTES_PER_MILLI = 1_000;

  private record Write(
      String dataset,
      Set<Long> replaced,
      CompletableFuture<Map<String, AnswerFile.Slice>> slices) {}

  private final WorkingState workingState;
  private final Catalogue state;
  private final AnswerWriter writer;
  private final SequencedSet<String> due = new LinkedHashSet<>();
  private List<DatasetEntry> seen;
  private long seenEditCount;
  private long nextWriteMillis;
  private @Nullable Write write;

  DatasetRecorder(LeaderContext context, WorkingState workingState, ReplicaTracker replicaTracker) {
    this.workingState = workingState;
    state = workingState.state();
    writer =
        new AnswerWriter(
            context,
            workingState,
            replicaTracker,
            IDLE_TABLE_MILLIS,
            LostDecisions.FIRST_RECORD_ORDINAL);
    seen = state.all(DatasetEntry.class);
    seen.stream().map(DatasetEntry::name).filter(name -> !pinsOf(name).isEmpty()).forEach(due::add);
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
      if (isSought(dataset)) {
        due.add(dataset);
      } else {
        workingState.attempts().run(() -> begin(dataset), _ -> retryLater(dataset));
      }
    }
    writer.step();
    if (write != null && write.slices.isDone()) {
      end(write);
      write = null;
    }
  }

  /** Its record would name the lost tables, and after a further recovery would hide their heirs. */
  private boolean isSought(String dataset) {
    return state
        .find(LostDecisions.class, 0)
        .filter(gap -> !gap.stillSought(state.versionsOf(dataset)).isEmpty())
        .isPresent();
  }

  @SuppressWarnings("ReferenceEquality")
  private void compare(DatasetEntry before) {
    DatasetEntry now = state.find(DatasetEntry.class, before.name()).orElse(null);
    Optional<DatasetRecord> recorded = state.find(DatasetRecord.class, before.name());
    if (now == null) {
      recorded.ifPresent(workingState::remove);
      pinsOf(before.name()).forEach(workingState::remove);
      due.remove(before.name());
      return;
    } else if (recorded.isPresent() && !state.hasTable(recorded.get().file().table())) {
      workingState.remove(recorded.get());
      due.add(before.name());
    }
    if (now != before) {
      pinReplaced(before, now);
    }
  }

  private void pinReplaced(DatasetEntry before, DatasetEntry now) {
    String dataset = DatasetName.parse(before.name()).dataset();
    Set<Long> tables = Set.copyOf(now.tables());
    Set<String> names =
        now.relations().stream().map(DatasetEntry.StoredRelation::name).collect(Collectors.toSet());
    boolean hasDropped = false;
    for (DatasetEntry.StoredRelation relation : before.relations()) {
      if (names.contains(relation.name())) {
        pin(dataset, relation.name(), relation, tables);
      } else {
        findPin(dataset, relation.name())
            .filter(_ ->
                state.tagsOf(dataset).stream().allMatch(tag -> tag.find(relation.name()).isEmpty()))
            .ifPresent(workingState::remove);
        hasDropped = true;
      }
    }
    if (!hasDropped) {
      before.intermediates().forEach(each -> pin(dataset, INTERMEDIATES, each, tables));
    }
  }

  private void begin(String dataset) {
    List<DatasetEntry> versions = state.versionsOf(dataset);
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
    write =
        new Write(
            dataset,
            pinsOf(dataset).stream()
                .flatMap(pin -> pin.tables().stream())
                .collect(Collectors.toSet()),
            writer.add(Map.of(dataset, contents)));
    nextWriteMillis = workingState.millis() + contents.length / BYTES_PER_MILLI;
  }

  private void end(Write ended) {
    if (state.find(DatasetEntry.class, ended.dataset).isEmpty()) {
      return;
    } else if (ended.slices.isCompletedExceptionally()) {
      retryLater(ended.dataset);
      return;
    }
    ended
        .slices
        .resultNow()
        .forEach((dataset, slice) -> workingState.put(new DatasetRecord(dataset, slice.part())));
    for (TablePin pin : pinsOf(ended.dataset)) {
      List<Long> rest = pin.tables().stream().filter(not(ended.replaced::contains)).toList();
      if (rest.isEmpty()) {
        workingState.remove(pin);
      } else {
        workingState.put(lasting(pin.name(), rest));
      }
    }
  }

  private void retryLater(String dataset) {
    due.add(dataset);
    nextWriteMillis = workingState.millis() + RETRY_MILLIS;
  }

  /** Pins those of a relation's former tables that its data set no longer has. */
  private void pin(
      String dataset, String name, DatasetEntry.StoredRelation former, Set<Long> present) {
    List<Long> replaced = former.allTables().stream().filter(not(present::contains)).toList();
    if (!replaced.isEmpty()) {
      Stream<Long> earlier = findPin(dataset, name).stream().flatMap(pin -> pin.tables().stream());
      workingState.put(
          lasting(
              pinName(dataset, name),
              Stream.concat(earlier, replaced.stream()).distinct().toList()));
      due.add(dataset);
    }
  }

  private Optional<TablePin> findPin(String dataset, String relation) {
    return state.find(TablePin.class, pinName(dataset, relation));
  }

  private List<TablePin> pinsOf(String dataset) {
    String prefix = pinName(dataset, "");
    return state.all(TablePin.class).stream().filter(pin -> pin.name().startsWith(prefix)).toList();
  }

  private static String pinName(String dataset, String relation) {
    return PIN + dataset + "/" + relation;
  }

  private static TablePin lasting(String name, List<Long> tables) {
    return new TablePin(name, tables, Long.MAX_VALUE).unconditional();
  }
}
