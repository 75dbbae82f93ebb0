package org.accrete.runtime.recovery;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.accrete.core.storage.CheckpointStorage;
import org.accrete.runtime.partition.Partition;

/** Fills an empty partition from whatever this node kept as its backup, which may be nothing. */
public final class CheckpointRestorer {
  private final Partition partition;
  private final Iterator<byte[]> chunks;

  public CheckpointRestorer(Iterator<byte[]> chunks, Partition partition) {
    this.chunks = chunks;
    this.partition = partition;
  }

  public static CheckpointRestorer of(
      CheckpointStorage checkpoints, long stage, Partition partition) {
    // A stream outlives the start of its successor only until the successor closes a checkpoint.
    List<CheckpointStorage.Stream> streams = checkpoints.streams(stage, partition.number());
    return new CheckpointRestorer(
        streams.isEmpty() ? Collections.emptyIterator() : checkpoints.read(streams.getFirst()),
        partition);
  }

  /**
   * Applies about so many bytes, and says whether any are left. Each checkpoint ends a chunk, so
   * the stream of a partition that changes slowly has a great many small ones.
   */
  public boolean step(int budgetBytes) {
    for (int bytes = 0; bytes < budgetBytes && chunks.hasNext(); ) {
      byte[] chunk = chunks.next();
      IncrementalCheckpoint.apply(chunk, partition);
      bytes += chunk.length;
    }
    return hasMore();
  }

  /** A stream that is still being written may have more later. */
  public boolean hasMore() {
    return chunks.hasNext();
  }
}
