package org.accrete.runtime.state;

import java.util.concurrent.CompletableFuture;
import org.accrete.core.plan.Store;
import org.accrete.core.table.RunSorter;

/** How one partition's {@link Arrangement}s get memory and files. */
public interface RunFlusher {
  /** So few rows are not worth a file. */
  int fewRows();

  /** Its memory is never paged, since another thread will sort it. */
  RunSorter newBuffer(Store store);

  /** The size at which a buffer is flushed, however much memory is free. */
  long mostBufferBytes();

  /** Sorts and writes the buffer on another thread, and then releases it. */
  CompletableFuture<StoredRun> flush(Store store, RunSorter buffer, int runNumber);

  void release(RunSorter buffer);
}
