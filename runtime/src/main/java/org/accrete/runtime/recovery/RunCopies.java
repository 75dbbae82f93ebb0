package org.accrete.runtime.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.accrete.core.env.FutureLists;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.table.CorruptBlock;
import org.accrete.runtime.state.StoredRun;

/** Some runs on their way to one backup, at that backup's own pace. */
final class RunCopies {

  /** More would only make other uploads wait. */
  private static final int COPIES_AT_ONCE = 2;

  private final NodeId backup;
  private final CompletableFuture<List<DurablePart>> all;
  private volatile boolean cancelled;

  RunCopies(NodeId backup, List<CompletableFuture<StoredRun>> runs, RunCopier copier) {
    this.backup = backup;
    List<CompletableFuture<DurablePart>> each = new ArrayList<>();
    for (CompletableFuture<StoredRun> run : runs) {
      CompletableFuture<StoredRun> ready =
          each.size() < COPIES_AT_ONCE
              ? run
              : each.get(each.size() - COPIES_AT_ONCE).thenCompose(_ -> run);
      each.add(ready.thenCompose(stored -> copy(stored, copier)));
    }
    all = FutureLists.allOf(each);
  }

  private CompletableFuture<DurablePart> copy(StoredRun run, RunCopier copier) {
    return cancelled
        ? CompletableFuture.completedFuture(new DurablePart(run.part(), List.of()))
        : copier.copyTo(List.of(backup), run.part(), run.bytes());
  }

  /** No further run is begun. */
  void cancel() {
    cancelled = true;
  }

  boolean isUnderWay() {
    return !all.isDone();
  }

  /** Whether it has ended without some run, since the backup was away for a moment. */
  boolean missedTheBackup() {
    return all.state() == Future.State.SUCCESS
        && !all.resultNow().stream().allMatch(run -> run.holders().contains(backup));
  }

  boolean isComplete() {
    return all.state() == Future.State.SUCCESS && !missedTheBackup();
  }

  /**
   * Whether the backup has refused a run. It throws if a run is damaged here, since none ever would
   * take it.
   */
  boolean hasFailed() {
    boolean failed = all.isCompletedExceptionally();
    if (failed && all.exceptionNow() instanceof CorruptBlock damage) {
      throw damage;
    }
    return failed;
  }
}
