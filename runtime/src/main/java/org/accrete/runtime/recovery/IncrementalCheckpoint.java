package org.accrete.runtime.recovery;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;
import org.accrete.runtime.partition.CheckpointMetadata;
import org.accrete.runtime.partition.Partition;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.state.Checkpointed;

/**
 * A partition's changes since its last checkpoint, written a chunk at a time while the partition
 * works on.
 *
 * <p>The metadata is taken when the checkpoint begins and written when it ends, after every change
 * made up to that beginning. So any prefix of a stream is a sound state that covers what its last
 * metadata says. The stores are saved only after all the backlogs have been. The runs that it lists
 * come with the metadata, once the backups have them.
 */
final class IncrementalCheckpoint {
  /** Each section starts with the number of its state, or with this. */
  private static final int METADATA = -1;

  /**
   * What closes a checkpoint. The rest holds only for a partition that has the runs.
   *
   * @param frozenAt as {@link Partition#frozenAt}, if that was the same throughout the checkpoint
   */
  record Ending(CheckpointRuns.Listing runs, CheckpointMetadata metadata, int frozenAt) {}

  private final Partition partition;
  private final int frozenAt;
  private final List<Checkpointed> states;
  private final CheckpointMetadata metadata;
  private final CheckpointRuns runs = new CheckpointRuns();
  private int state;
  private boolean stateBegun;

  IncrementalCheckpoint(Partition partition) {
    this.partition = partition;
    frozenAt = partition.frozenAt();
    states = partition.checkpointed();
    metadata = partition.metadata();
  }

  boolean isWritingSections() {
    return state < states.size();
  }

  /** Does a step of what {@link #writeChunk} is waiting for, and says whether there was one. */
  boolean cutRuns() {
    return stateBegun && states.get(state).hasRunsToCut() && states.get(state).cutRuns();
  }

  CheckpointRuns runs() {
    return runs;
  }

  /** Writes about {@code chunkBytes}, and says whether that closed the checkpoint. */
  boolean writeChunk(ByteSink out, int chunkBytes, List<NodeId> backups, RunCopier copier) {
    while (state < states.size()) {
      if (out.size() >= chunkBytes) {
        return false;
      } else if (!stateBegun) {
        states.get(state).beginCheckpoint();
        stateBegun = true;
      }
      if (states.get(state).hasRunsToCut()) {
        return false;
      }
      int start = out.size();
      if (!states.get(state).save(out.putInt(state))) {
        out.truncate(start);
        states.get(state).takeUnsavedRuns().forEach(run -> runs.add(state, run));
        state++;
        stateBegun = false;
      }
    }
    Optional<CheckpointRuns.Listing> copied = runs.listIfCopied(backups, copier);
    int stillFrozenAt = frozenAt == partition.frozenAt() ? frozenAt : Rewind.NOTHING;
    copied
        .map(listing -> new Ending(listing, metadata, stillFrozenAt))
        .ifPresent(ending -> out.putInt(METADATA).put(Codec.encode(Ending.class, ending)));
    return copied.isPresent();
  }

  /** Applies a chunk, except for the ending that it may have. */
  static Optional<Ending> apply(byte[] chunk, Partition partition) {
    ByteBuffer in = ColumnCodec.reader(chunk);
    List<Checkpointed> states = partition.checkpointed();
    while (in.hasRemaining()) {
      int state = in.getInt();
      if (state == METADATA) {
        byte[] rest = new byte[in.remaining()];
        in.get(rest);
        return Optional.of(Codec.decode(Ending.class, rest));
      }
      partition.setFrozenAt(Rewind.NOTHING);
      states.get(state).restore(in);
    }
    return Optional.empty();
  }
}
