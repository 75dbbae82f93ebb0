package org.accrete.runtime.recovery;

import java.lang.foreign.MemorySegment;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.accrete.core.env.FutureLists;
import org.accrete.core.storage.CheckpointStorage;
import org.accrete.core.storage.PartStorage;
import org.accrete.core.table.Part;
import org.accrete.runtime.partition.Partition;
import org.accrete.runtime.recovery.IncrementalCheckpoint.Ending;
import org.accrete.runtime.state.Checkpointed;
import org.accrete.runtime.state.StoredRun;
import org.jspecify.annotations.Nullable;

/**
 * Fills an empty partition from whatever this node kept as its backup, which may be nothing. Runs
 * are opened where they lie, and only those of slots are read. A missing run ends the stream, just
 * as a torn chunk does. Rows that were read before it stay, which is harmless, since merging is
 * idempotent.
 */
public final class CheckpointRestorer {
  /** A checkpoint whose runs are being opened. */
  private record Opening(Ending ending, CompletableFuture<List<Optional<MemorySegment>>> files) {}

  private final Partition partition;
  private final Function<Part, CompletableFuture<Optional<MemorySegment>>> opener;
  private Iterator<byte[]> chunks;
  private @Nullable Opening opening;
  private boolean isLoading;

  /** The {@code opener} is as {@link PartStorage#openLocal}. */
  public CheckpointRestorer(
      Iterator<byte[]> chunks,
      Function<Part, CompletableFuture<Optional<MemorySegment>>> opener,
      Partition partition) {
    this.chunks = chunks;
    this.opener = opener;
    this.partition = partition;
  }

  public static CheckpointRestorer of(
      CheckpointStorage checkpoints, PartStorage parts, long stage, Partition partition) {
    // A stream outlives the start of its successor only until the successor closes a checkpoint.
    List<CheckpointStorage.Stream> streams = checkpoints.streams(stage, partition.number());
    return new CheckpointRestorer(
        streams.isEmpty() ? Collections.emptyIterator() : checkpoints.read(streams.getFirst()),
        parts::openLocal,
        partition);
  }

  /**
   * Applies about so many bytes, and says whether any are left. Each checkpoint ends a chunk, so
   * the stream of a partition that changes slowly has a great many small ones.
   */
  public boolean step(int budgetBytes) {
    isLoading = isLoading && loadRuns();
    for (int bytes = 0;
        !isWaiting()
            && !isLoading
            && (opening != null || (bytes < budgetBytes && chunks.hasNext())); ) {
      if (opening != null) {
        finish(opening.ending(), opening.files().join());
        opening = null;
      } else {
        byte[] chunk = chunks.next();
        opening = IncrementalCheckpoint.apply(chunk, partition).map(this::open).orElse(null);
        bytes += chunk.length;
      }
    }
    partition.indexNewFacts();
    return hasMore();
  }

  /** Whether a step can do nothing until storage has answered. */
  public boolean isWaiting() {
    return opening != null && !opening.files().isDone();
  }

  /** A stream that is still being written may have more later. */
  public boolean hasMore() {
    return isLoading || opening != null || chunks.hasNext();
  }

  private Opening open(Ending ending) {
    return new Opening(
        ending,
        FutureLists.allOf(
            ending.runs().entries().stream().map(run -> opener.apply(run.part())).toList()));
  }

  private void finish(Ending ending, List<Optional<MemorySegment>> files) {
    if (files.stream().anyMatch(Optional::isEmpty)) {
      chunks = Collections.emptyIterator();
      return;
    }
    List<Checkpointed> states = partition.checkpointed();
    for (int i = 0; i < files.size(); i++) {
      CheckpointRuns.Entry run = ending.runs().entries().get(i);
      files
          .get(i)
          .ifPresent(bytes -> states.get(run.state()).restore(new StoredRun(run.part(), bytes)));
    }
    partition.restore(ending.metadata());
    partition.setFrozenAt(ending.frozenAt());
    isLoading = !files.isEmpty() && loadRuns();
  }

  /** No later section may be applied until this has nothing left to do. */
  private boolean loadRuns() {
    return partition.checkpointed().stream().anyMatch(Checkpointed::loadRuns);
  }
}
