package org.accrete.runtime.state;

import java.lang.foreign.Arena;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.accrete.core.plan.Store;
import org.accrete.core.storage.TemporaryRuns;
import org.accrete.core.table.Part;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.TableImage;

/** Keeps runs in memory. What other threads would do waits until the test lets it go on. */
final class FakeFlusher implements RunFlusher {
  static final int FEW_ROWS = 8;

  private final RunContext context;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  int fewRows = FEW_ROWS;
  long rowsWritten;

  FakeFlusher(RunContext context) {
    this.context = context;
  }

  /** Says whether there was a task. */
  boolean runOne() {
    Runnable task = tasks.poll();
    if (task != null) {
      task.run();
    }
    return task != null;
  }

  @Override
  public int fewRows() {
    return fewRows;
  }

  @Override
  public RunContext context() {
    return context;
  }

  @Override
  public Executor compute() {
    return tasks::add;
  }

  @Override
  public long mostBufferBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public CompletableFuture<StoredRun> write(
      Store store, int runNumber, RunSchema schema, Supplier<RowCursor> rows) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (TableImage image = TableImage.ordered(rows.get(), schema, context)) {
            Part part = image.part(1, 0, TemporaryRuns.ordinal(runNumber));
            rowsWritten += part.rows();
            return new StoredRun(
                part, Arena.ofAuto().allocate(part.bytes(), Long.BYTES).copyFrom(image.bytes()));
          }
        },
        compute());
  }
}
