package org.accrete.runtime.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.env.FutureLists;
import org.accrete.core.memory.Reservation;
import org.accrete.core.memory.RowList;
import org.accrete.core.plan.Store;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.RunSorter;
import org.jspecify.annotations.Nullable;

/**
 * Rows that nothing reads until they are sealed, which is also when their repeats go: a list of
 * sorted runs on disk, and a bounded buffer in front of it.
 *
 * <p>A checkpoint lists the runs. Rows that trickle in are saved one by one, so that they do not
 * make a run each time. If more have come, the checkpoint flushes the buffer.
 *
 * <p>Invariant: each row is in a run or in the buffer, or there is no buffer and it is among the
 * recent rows. Each row that is in no run has been saved or is among the recent rows, unless those
 * have overflowed.
 */
public final class Arrangement implements StoreState, RowList {
  /** Turns a buffer and some runs into one run, and releases the buffer. */
  public interface Compactor {
    CompletableFuture<StoredRun> compact(RunSorter buffer, CompletableFuture<List<StoredRun>> runs);
  }

  /** A run that will hold the rows of so many of the first runs. */
  private record Replacement(CompletableFuture<StoredRun> run, int replacedRuns) {}

  private static final CompletableFuture<?> UNREAD = CompletableFuture.completedFuture(null);

  private final Store store;
  private final ScratchBuffers scratch;
  private final RunFlusher flusher;
  private final Reservation room;
  private final List<CompletableFuture<StoredRun>> runs = new ArrayList<>();
  private @Nullable RunSorter buffer;
  private RowStore recent;
  private boolean overflowed;

  /** Until it is done, another thread may be sorting the buffer. If it fails, the rows are gone. */
  private CompletableFuture<?> reading = UNREAD;

  private long size;

  /** How many of the first runs are known to be written, and their size. */
  private int writtenRuns;

  private long writtenBytes;
  private int savedRuns;
  private boolean checkpointed;
  private @Nullable Replacement replacement;

  Arrangement(Store store, ScratchBuffers scratch, RunFlusher flusher) {
    this.store = store;
    this.scratch = scratch;
    this.flusher = flusher;
    room = scratch.memory.reserve();
    recent = new RowStore(store.types(), Store.Merge.COLLECT, scratch);
  }

  @Override
  public void merge(long[][] columns, int count) {
    size += count;
    if (reading.state() != Future.State.SUCCESS) {
      flush();
    }
    if (buffer != null && recent.facts().size() > 0 && recent.isSaved()) {
      forgetRecent();
    }
    if (recent.facts().size() + count > flusher.fewRows()) {
      openBuffer();
    }
    if (recent.facts().size() + count > 2 * flusher.fewRows()) {
      forgetRecent();
      overflowed = true;
    }
    if (buffer != null) {
      buffer.add(columns, count);
    }
    if (!overflowed) {
      recent.merge(columns, count);
    }
  }

  /**
   * Flushes a full buffer, and says whether more rows may come. They should wait while it is full
   * and the last one is still being written. Throws whatever made a flush fail, since its rows are
   * then gone.
   */
  public boolean makeRoom() {
    adoptReplacement();
    if (reading.isDone()) {
      var _ = FutureLists.resultOf(reading);
    }
    for (; writtenRuns < runs.size() && runs.get(writtenRuns).isDone(); writtenRuns++) {
      writtenBytes += FutureLists.resultOf(runs.get(writtenRuns)).part().bytes();
    }
    room.resize(buffer == null ? 0 : buffer.heldBytes());
    if (buffer == null || (buffer.bytes() < flusher.mostBufferBytes() && !room.isFarOverShare())) {
      return true;
    } else if (writtenRuns == runs.size()) {
      flush();
    }
    return buffer == null;
  }

  /** Whether it has had only a few rows, so that they can be {@linkplain #read read} as a list. */
  public boolean isSmall() {
    return buffer == null && runs.isEmpty();
  }

  /** Whether the backups have been sent its runs. */
  public boolean isCheckpointed() {
    return checkpointed;
  }

  public long bytesOnDisk() {
    return writtenBytes;
  }

  /** All the rows so far, as runs. */
  public CompletableFuture<List<StoredRun>> flushAll() {
    flush();
    return allRuns();
  }

  /** Lets another thread read the runs and sort the buffer, which need then never be written. */
  public <T> CompletableFuture<T> readInPlace(
      BiFunction<List<StoredRun>, Optional<RunSorter>, CompletableFuture<T>> reader) {
    Optional<RunSorter> rows = hasRowsInNoRun() ? Optional.of(openBuffer()) : Optional.empty();
    CompletableFuture<List<StoredRun>> written = allRuns();
    CompletableFuture<T> result =
        reading.thenCompose(_ -> written).thenCompose(files -> reader.apply(files, rows));
    reading = rows.isPresent() ? result : UNREAD;
    return result;
  }

  private boolean hasRowsInNoRun() {
    return buffer != null || recent.facts().size() > 0;
  }

  /**
   * Replaces all the rows so far by one run. Only if it has never been {@linkplain #isCheckpointed
   * checkpointed}.
   */
  public void compact(Compactor compactor) {
    CompletableFuture<StoredRun> merged = compactor.compact(takeBuffer(), allRuns());
    runs.clear();
    runs.add(merged);
    writtenRuns = 0;
    writtenBytes = 0;
  }

  /**
   * Once that run is written, it takes the place of all the present ones. If it fails, they stay.
   */
  public void replaceRunsBy(CompletableFuture<StoredRun> merged) {
    replacement = new Replacement(merged, runs.size());
  }

  /** A deleted file keeps its room on the disk for as long as it is open. */
  private void adoptReplacement() {
    if (replacement != null && replacement.run().state() == Future.State.SUCCESS) {
      runs.subList(0, replacement.replacedRuns()).clear();
      runs.addFirst(replacement.run());
      savedRuns = Math.max(0, savedRuns - replacement.replacedRuns() + 1);
      writtenRuns = 0;
      writtenBytes = 0;
      replacement = null;
    }
  }

  private CompletableFuture<List<StoredRun>> allRuns() {
    return FutureLists.allOf(runs);
  }

  private void flush() {
    if (hasRowsInNoRun()) {
      RunSorter rows = takeBuffer();
      int number = runs.size();
      runs.add(
          reading
              .thenCompose(
                  _ -> flusher.write(store, number, schema(), () -> rows.sorted(RowMerge.SET)))
              .whenComplete((_, _) -> rows.close()));
      reading = UNREAD;
    }
  }

  private RunSchema schema() {
    return new RunSchema(store.types(), store.seal().orElseThrow().key());
  }

  private RunSorter openBuffer() {
    if (buffer == null) {
      buffer = new RunSorter(schema(), flusher.context());
      recent.facts().forEachBlock(0, buffer);
    }
    return buffer;
  }

  private RunSorter takeBuffer() {
    RunSorter taken = openBuffer();
    buffer = null;
    room.close();
    overflowed = false;
    forgetRecent();
    return taken;
  }

  private void forgetRecent() {
    recent.close();
    recent = new RowStore(store.types(), Store.Merge.COLLECT, scratch);
  }

  @Override
  public void beginCheckpoint() {
    recent.beginCheckpoint();
  }

  @Override
  public boolean save(ByteSink out) {
    if (overflowed) {
      flush();
    }
    return recent.save(out);
  }

  @Override
  public boolean needsFlushToSave() {
    return overflowed;
  }

  @Override
  public List<CompletableFuture<StoredRun>> takeUnsavedRuns() {
    List<CompletableFuture<StoredRun>> unsaved = List.copyOf(runs.subList(savedRuns, runs.size()));
    savedRuns = runs.size();
    checkpointed |= !unsaved.isEmpty();
    return unsaved;
  }

  @Override
  public void markAllDirty() {
    savedRuns = 0;
    recent.markAllDirty();
    overflowed = buffer != null;
  }

  @Override
  public void restore(ByteBuffer section) {
    int count = section.getInt();
    merge(scratch.unpack(section, store.types(), count), count);
    makeRoom();
  }

  @Override
  public void restore(StoredRun run) {
    size += run.part().rows();
    runs.add(CompletableFuture.completedFuture(run));
  }

  @Override
  public RowList facts() {
    return this;
  }

  /** Counts some repeats. Only sealing finds out whether the rows are too many for a part. */
  @Override
  public int size() {
    return (int) Math.min(size, Integer.MAX_VALUE);
  }

  @Override
  public int width() {
    return store.types().size();
  }

  @Override
  public long bytes() {
    return writtenBytes + (buffer == null ? recent.facts().bytes() : buffer.bytes());
  }

  @Override
  public void read(int column, int firstRow, int count, long[] out) {
    if (!isSmall()) {
      throw new IllegalStateException("so many rows can be read only as runs");
    }
    recent.facts().read(column, firstRow, count, out);
  }

  @Override
  public PendingFacts pending() {
    throw new IllegalStateException("the rows of an arrangement do not fire");
  }

  @Override
  public void close() {
    recent.close();
    Optional.ofNullable(buffer)
        .ifPresent(rows -> {
          var _ = reading.whenComplete((_, _) -> rows.close());
        });
    room.close();
    buffer = null;
  }
}
