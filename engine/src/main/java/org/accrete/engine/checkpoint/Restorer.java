package org.accrete.engine.checkpoint;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.accrete.engine.partition.Partition;
import org.accrete.engine.port.Checkpoints;

/** Fills an empty partition from whatever this node kept as its follower, which may be nothing. */
public final class Restorer {
  private final Partition partition;
  private final Iterator<byte[]> pieces;

  public Restorer(Checkpoints checkpoints, long stage, Partition partition) {
    this.partition = partition;
    // A stream outlives the start of its successor only until the successor closes a cut.
    List<Checkpoints.Stream> streams = checkpoints.streams(stage, partition.number());
    pieces = streams.isEmpty() ? Collections.emptyIterator() : checkpoints.read(streams.getFirst());
  }

  /** Applies one piece, or returns false when there are no more. */
  public boolean step() {
    if (!pieces.hasNext()) {
      return false;
    }
    Cut.apply(pieces.next(), partition);
    return true;
  }
}
