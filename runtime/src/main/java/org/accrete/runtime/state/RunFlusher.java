package org.accrete.runtime.state;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.accrete.core.plan.Store;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunSchema;

/** How one partition's {@link Arrangement}s and {@link SpillingStore}s get memory and files. */
public interface RunFlusher {
  /** So few rows are not worth a file. */
  int fewRows();

  /** Its memory is never moved, so other threads may use it. */
  RunContext context();

  Executor compute();

  /** The size at which a buffer is flushed, however much memory is free. */
  long mostBufferBytes();

  /** Writes a store's run of this number. Another thread asks for the rows, which are in order. */
  CompletableFuture<StoredRun> write(
      Store store, int runNumber, RunSchema schema, Supplier<RowCursor> rows);

  /** Deletes a run here. Whoever has it open can go on reading it. */
  default void discard(StoredRun run) {}
}
