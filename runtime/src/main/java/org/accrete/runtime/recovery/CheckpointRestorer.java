package org.accrete.runtime.recovery;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.accrete.core.storage.CheckpointStorage;
import org.accrete.runtime.partition.Partition;

/** Fills an empty partition from whatever this node kept as its follower, which may be nothing. */
public final class CheckpointRestorer {
  private final Partition partition;
  private final Iterator<byte[]> pieces;

  public CheckpointRestorer(CheckpointStorage checkpoints, long stage, Partition partition) {
    this.partition = partition;
    // A stream outlives the start of its successor only until the successor closes a cut.
    List<CheckpointStorage.Stream> streams = checkpoints.streams(stage, partition.number());
    pieces = streams.isEmpty() ? Collections.emptyIterator() : checkpoints.read(streams.getFirst());
  }

  /** Applies one piece, or returns false when there are no more. */
  public boolean step() {
    if (!pieces.hasNext()) {
      return false;
    }
    IncrementalCheckpoint.apply(pieces.next(), partition);
    return true;
  }
}
