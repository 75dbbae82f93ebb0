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

  public CheckpointRestorer(CheckpointStorage checkpoints, long stage, Partition partition) {
    this.partition = partition;
    // A stream outlives the start of its successor only until the successor closes a checkpoint.
    List<CheckpointStorage.Stream> streams = checkpoints.streams(stage, partition.number());
    chunks = streams.isEmpty() ? Collections.emptyIterator() : checkpoints.read(streams.getFirst());
  }

  /** Applies one chunk, or returns false when there are no more. */
  public boolean step() {
    if (!chunks.hasNext()) {
      return false;
    }
    IncrementalCheckpoint.apply(chunks.next(), partition);
    return true;
  }
}
