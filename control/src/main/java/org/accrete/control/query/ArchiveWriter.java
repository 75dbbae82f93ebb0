package org.accrete.control.query;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.accrete.control.data.CatalogueGc;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.ArchivedQueries;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.CatalogueEdits;
import org.accrete.control.state.CatalogueEntry;
import org.accrete.control.state.EntryKey;
import org.accrete.control.state.LostDecisions;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.SharedProgram;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.core.table.AnswerFile;
import org.accrete.core.table.Part;
import org.accrete.core.wire.StoredCodec;
import org.jspecify.annotations.Nullable;

/**
 * Moves ended queries from the catalogue into {@link ArchivedQueries}, one file at a time. Their
 * small answers move too, since a loop of queries would otherwise leave a file for each.
 *
 * <p>Invariant: a query leaves the catalogue only in the commit that names a synced file with all
 * of it. Whatever fails leaves the query where it was, and it is offered again later.
 */
final class ArchiveWriter {
  private static final long FILE_BYTES = 2 << 20;
  private static final int MOST_QUERIES = 1024;
  private static final long IDLE_TABLE_MILLIS = 60_000;
  private static final long RETRY_MILLIS = 600_000;

  /** The queries of one file. */
  private final class Batch {
    final List<QueryOutcome> outcomes;
    final Deque<Part> unread;
    final Map<AnswerFile.Slice, byte[]> blocks = new HashMap<>();
    @Nullable CompletableFuture<byte[]> reading;
    @Nullable CompletableFuture<Map<String, AnswerFile.Slice>> written;

    Batch(List<QueryOutcome> outcomes) {
      this.outcomes = outcomes;
      unread = new ArrayDeque<>(slices().map(AnswerFile.Slice::part).distinct().toList());
    }

    Stream<AnswerFile.Slice> slices() {
      return outcomes.stream().flatMap(QueryOutcome::slices);
    }

    /** Reads one file at a time, and says whether all have been tried. */
    boolean read() {
      while (!unread.isEmpty()) {
        if (reading == null) {
          reading =
              context
                  .answerFiles()
                  .apply(unread.element())
                  .whenCompleteAsync((_, _) -> {}, context.controlThread());
        }
        if (!reading.isDone()) {
          return false;
        }
        take(unread.remove(), reading);
        reading = null;
      }
      outcomes.removeIf(outcome -> !outcome.slices().allMatch(blocks::containsKey));
      return true;
    }

    private void take(Part part, CompletableFuture<byte[]> file) {
      if (file.isCompletedExceptionally()) {
        retryAtMillis.put(part, workingState.millis() + RETRY_MILLIS);
      } else {
        slices()
            .filter(slice -> slice.part().equals(part))
            .forEach(slice -> blocks.put(slice, slice.extent().within(file.resultNow())));
      }
    }

    /**
     * A header, the records, and then the answers, whose extents the records count from their own
     * end.
     */
    Map<String, byte[]> encode() {
      SequencedMap<String, byte[]> file = new LinkedHashMap<>();
      AnswerFile layout = new AnswerFile();
      Map<EntryKey, CatalogueEntry> entries = new TreeMap<>();
      for (QueryOutcome outcome : outcomes) {
        state.entriesOfEnded(outcome.query()).forEach(each -> entries.put(each.key(), each));
        outcome
            .sharedProgram()
            .map(own -> state.get(SharedProgram.class, own.program()))
            .ifPresent(program -> entries.put(program.key(), program));
        entries.put(
            outcome.key(),
            outcome.moved(slice -> {
              byte[] block = Objects.requireNonNull(blocks.get(slice));
              file.put("answer " + file.size(), block);
              return new AnswerFile.Slice(slice.part(), layout.add(block));
            }));
      }
      byte[] records =
          StoredCodec.encode(
              CatalogueEdits.class, new CatalogueEdits(List.copyOf(entries.values()), List.of()));
      file.putFirst(RECORDS, records);
      file.putFirst("header", ArchivedQueries.header(records));
      return file;
    }
  }

  private static final String RECORDS = "records";

  private final LeaderContext context;
  private final WorkingState workingState;
  private final Catalogue state;
  private final AnswerWriter writer;

  /** By analyst, in their turns. Bounded by the queries in the catalogue. */
  private final SequencedMap<String, NavigableSet<Long>> offered = new LinkedHashMap<>();

  /** A lost file takes long to look for, and must not hold up every batch. */
  private final Map<Part, Long> retryAtMillis = new HashMap<>();

  private @Nullable Batch batch;

  ArchiveWriter(LeaderContext context, WorkingState workingState, ReplicaTracker replicaTracker) {
    this.context = context;
    this.workingState = workingState;
    state = workingState.state();
    writer =
        new AnswerWriter(
            context,
            workingState,
            replicaTracker,
            IDLE_TABLE_MILLIS,
            LostDecisions.FIRST_ARCHIVE_ORDINAL);
  }

  void offer(QueryOutcome outcome) {
    offered
        .computeIfAbsent(submission(outcome).caller().analyst(), _ -> new TreeSet<>())
        .add(outcome.query());
  }

  void step(CatalogueGc catalogueGc) {
    writer.step();
    Batch current = batch == null && !offered.isEmpty() ? nextBatch() : batch;
    batch = null;
    if (current != null) {
      workingState
          .attempts()
          .run(() -> batch = isOver(current, catalogueGc) ? null : current, _ -> {});
    }
  }

  private Batch nextBatch() {
    retryAtMillis.values().removeIf(at -> at <= workingState.millis());
    Map.Entry<String, NavigableSet<Long>> turn = offered.pollFirstEntry();
    NavigableSet<Long> queries = turn.getValue();
    List<QueryOutcome> outcomes = new ArrayList<>();
    long bytes = 0;
    while (!queries.isEmpty() && bytes < FILE_BYTES && outcomes.size() < MOST_QUERIES) {
      QueryOutcome outcome = state.find(QueryOutcome.class, queries.removeFirst()).orElse(null);
      if (outcome != null
          && outcome.slices().noneMatch(slice -> retryAtMillis.containsKey(slice.part()))) {
        outcomes.add(outcome);
        bytes +=
            state.queryBytes(outcome.query())
                + outcome.slices().mapToLong(slice -> slice.extent().bytes()).sum()
                + state.find(SharedProgram.class, outcome.query()).map(state::bytesOf).orElse(0L);
      }
    }
    if (!queries.isEmpty()) {
      offered.putLast(turn.getKey(), queries);
    }
    return new Batch(outcomes);
  }

  private boolean isOver(Batch current, CatalogueGc catalogueGc) {
    if (current.written == null ? !current.read() : !current.written.isDone()) {
      return false;
    }
    current.outcomes.removeIf(each -> state.find(QueryOutcome.class, each.query()).isEmpty());
    if (current.outcomes.isEmpty()) {
      return true;
    } else if (current.written == null) {
      current.written = writer.add(current.encode());
      return false;
    } else if (!current.written.isCompletedExceptionally()) {
      workingState.put(
          ArchivedQueries.of(
              state,
              current.outcomes,
              Objects.requireNonNull(current.written.resultNow().get(RECORDS))));
      current.outcomes.forEach(catalogueGc::forget);
    }
    return true;
  }

  private SubmissionEntry submission(QueryOutcome outcome) {
    return state.get(SubmissionEntry.class, outcome.query());
  }
}
