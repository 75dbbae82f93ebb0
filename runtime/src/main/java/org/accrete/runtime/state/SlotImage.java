package org.accrete.runtime.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.RowList;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.Store;
import org.accrete.core.storage.TemporaryRuns;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.TableFile;

/**
 * Saves all of a store's dense slots as runs, and loads them again, for a full checkpoint of
 * spilled state. The worker only copies whole lines in order. Another thread packs them, and
 * storage sends the files. A row is a used slot's number, value and stamp.
 */
final class SlotImage implements AutoCloseable {
  private static final RunSchema SCHEMA =
      new RunSchema(Collections.nCopies(3, Type.NUMBER), List.of());

  /** More runs would take less memory on their way, but each is a file at every backup. */
  private static final int MOST_RUNS = 64;

  private final Store store;
  private final RunFlusher flusher;
  private final int stepSlots;

  /** Those of the present checkpoint. */
  private final List<CompletableFuture<StoredRun>> runs = new ArrayList<>();

  private Rows copied;
  private int nextNumber;
  private int nextSlot;
  private int endSlot;

  private final Deque<TableFile> toLoad = new ArrayDeque<>();
  private int loadedRows;

  SlotImage(Store store, RunFlusher flusher) {
    this.store = store;
    this.flusher = flusher;
    stepSlots = 4 * flusher.fewRows();
    copied = new Rows(flusher.context().memory(), SCHEMA.width());
  }

  /** The next checkpoint is to hold so many slots, which may be none. */
  void begin(int slots) {
    for (CompletableFuture<StoredRun> run : runs) {
      var _ = run.thenAccept(flusher::discard);
    }
    runs.clear();
    copied.close();
    nextSlot = 0;
    endSlot = slots;
  }

  boolean isSaving() {
    return nextSlot < endSlot;
  }

  /** Copies some slots, unless the last run is still being written, and says whether it did. */
  boolean save(FactSlots slots) {
    if (!runs.isEmpty() && !runs.getLast().isDone()) {
      return false;
    }
    long[][] rows = new long[SCHEMA.width()][RowList.BLOCK_ROWS];
    for (int end = Math.min(endSlot, nextSlot + stepSlots), count;
        nextSlot < end;
        nextSlot += count) {
      count = Math.min(RowList.BLOCK_ROWS, end - nextSlot);
      copied.append(rows, slots.readRange(nextSlot, count, rows));
    }
    if (copied.size() > (isSaving() ? Math.max(stepSlots, endSlot / MOST_RUNS) : 0)) {
      Rows full = copied;
      copied = new Rows(flusher.context().memory(), SCHEMA.width());
      runs.add(
          flusher
              .write(store, nextNumber++, SCHEMA, () -> RowCursor.of(full))
              .whenComplete((_, _) -> full.close()));
    }
    return true;
  }

  List<CompletableFuture<StoredRun>> runs() {
    return List.copyOf(runs);
  }

  void restore(StoredRun run) {
    toLoad.add(run.open(flusher.context()));
    nextNumber = Math.max(nextNumber, run.part().ordinal() - TemporaryRuns.ordinal(0) + 1);
  }

  /** Loads some restored rows into slots that are free, and says whether any were left. */
  boolean load(FactSlots slots) {
    boolean any = !toLoad.isEmpty();
    long[][] rows = new long[SCHEMA.width()][any ? RowList.BLOCK_ROWS : 0];
    for (int left = stepSlots, count; left > 0 && !toLoad.isEmpty(); left -= count) {
      TableFile run = toLoad.getFirst();
      count = Math.min(Math.min(left, RowList.BLOCK_ROWS), run.rows() - loadedRows);
      for (int column = 0; column < rows.length; column++) {
        run.read(column, loadedRows, count, rows[column]);
      }
      slots.fillRange(rows, count);
      loadedRows += count;
      if (loadedRows == run.rows()) {
        toLoad.removeFirst();
        loadedRows = 0;
      }
    }
    return any;
  }

  @Override
  public void close() {
    copied.close();
  }
}
