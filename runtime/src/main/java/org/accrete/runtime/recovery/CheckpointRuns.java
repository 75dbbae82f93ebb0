package org.accrete.runtime.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.accrete.core.env.FutureLists;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.table.CorruptBlock;
import org.accrete.core.table.Part;
import org.accrete.runtime.state.StoredRun;
import org.jspecify.annotations.Nullable;

/** The runs that one checkpoint lists, on their way to the backups. */
final class CheckpointRuns {
  /** More would only make other uploads wait. */
  private static final int COPIES_AT_ONCE = 2;

  /** A run, and the number of the {@link Checkpointed} state that it belongs to. */
  record Entry(int state, Part part) {}

  /** What a checkpoint says of its runs. */
  record Listing(List<Entry> entries) {}

  private final List<Integer> states = new ArrayList<>();
  private final List<CompletableFuture<StoredRun>> runs = new ArrayList<>();
  private @Nullable CompletableFuture<List<DurablePart>> copies;

  void add(int state, CompletableFuture<StoredRun> run) {
    states.add(state);
    runs.add(run);
  }

  /** Only once they have been listed. */
  List<Part> parts() {
    return runs.stream().map(run -> run.resultNow().part()).toList();
  }

  boolean isCopying() {
    return copies != null && !copies.isDone();
  }

  /**
   * Whether a backup has refused a run. It throws if a run is damaged here, since none ever would
   * take it.
   */
  boolean hasFailed() {
    boolean failed = copies != null && copies.isCompletedExceptionally();
    if (copies != null
        && copies.state() == Future.State.FAILED
        && copies.exceptionNow() instanceof CorruptBlock damage) {
      throw damage;
    }
    return failed;
  }

  /** Lists the runs if all these backups have them, and otherwise has them copied. */
  Optional<Listing> listIfCopied(List<NodeId> backups, RunCopier copier) {
    if (copies == null) {
      List<CompletableFuture<DurablePart>> each = new ArrayList<>();
      for (CompletableFuture<StoredRun> run : runs) {
        CompletableFuture<StoredRun> ready =
            each.size() < COPIES_AT_ONCE
                ? run
                : each.get(each.size() - COPIES_AT_ONCE).thenCompose(_ -> run);
        each.add(
            ready.thenCompose(stored -> copier.copyTo(backups, stored.part(), stored.bytes())));
      }
      copies = FutureLists.allOf(each);
    }
    if (copies.state() != Future.State.SUCCESS) {
      return Optional.empty();
    }
    List<DurablePart> copied = copies.resultNow();
    if (!copied.stream().allMatch(run -> run.holders().containsAll(backups))) {
      // A backup was away for a moment.
      copies = null;
      return Optional.empty();
    }
    return Optional.of(
        new Listing(
            IntStream.range(0, copied.size())
                .mapToObj(run -> new Entry(states.get(run), copied.get(run).part()))
                .toList()));
  }
}
