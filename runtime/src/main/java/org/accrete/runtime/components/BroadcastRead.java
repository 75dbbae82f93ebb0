package org.accrete.runtime.components;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.query.Cancellation;
import org.accrete.core.storage.PartLease;
import org.accrete.core.storage.PartStorage;
import org.accrete.core.table.TableFile;
import org.accrete.runtime.components.BroadcastFetch.Arrived;

/**
 * Gives the parts of a broadcast table to its reader on another thread, while the later ones are
 * still arriving. At most one task uses the reader at a time. The caller locks.
 */
final class BroadcastRead<T extends BroadcastRead.Reader> {

  /** Makes something of a table's parts, in whatever order they come. */
  interface Reader extends AutoCloseable {
    /** Says whether it has done with all the files so far, which are then given back. */
    boolean add(List<TableFile> files);

    /** There are no more. */
    void finish();

    @Override
    void close();
  }

  final T reader;
  private final BroadcastFetch fetch;

  /** Of the reader's files. Only the task in hand uses them. */
  private final List<PartLease> leases = new ArrayList<>();

  private CompletableFuture<?> task = CompletableFuture.completedFuture(true);
  private boolean hasAllParts;

  BroadcastRead(T reader, BroadcastFetch fetch) {
    this.reader = reader;
    this.fetch = fetch;
  }

  /** Throws whatever has made a task fail. It must then be closed. */
  void advance(PartStorage parts, Executor compute, Runnable checkCancelled) {
    boolean isIdle = task.isDone();
    if (isIdle) {
      var _ = task.join();
    }
    if (hasAllParts) {
      return;
    }
    boolean isLast = fetch.advance(parts);
    List<Arrived> files = isIdle ? fetch.takeArrived() : List.of();
    if (isIdle && (isLast || !files.isEmpty())) {
      hasAllParts = isLast;
      files.forEach(file -> leases.add(file.lease()));
      task =
          CompletableFuture.runAsync(
              () -> {
                var _ = Cancellation.run(checkCancelled, () -> read(files, isLast));
              },
              files.isEmpty() ? Runnable::run : compute);
    }
  }

  private T read(List<Arrived> files, boolean areLast) {
    SymbolDictionary none = new SymbolDictionary();
    boolean hasDone =
        reader.add(
            files.stream()
                .map(file -> TableFile.open(file.part(), file.lease().bytes(), none))
                .toList());
    if (areLast) {
      reader.finish();
    }
    if (hasDone || areLast) {
      giveBack();
    }
    return reader;
  }

  private void giveBack() {
    leases.forEach(PartLease::close);
    leases.clear();
  }

  boolean isFinished() {
    return hasAllParts && task.state() == Future.State.SUCCESS;
  }

  /** Closes the reader, once no task uses it. */
  void close() {
    fetch.close();
    var _ =
        task.whenComplete((_, _) -> {
          reader.close();
          giveBack();
        });
  }
}
