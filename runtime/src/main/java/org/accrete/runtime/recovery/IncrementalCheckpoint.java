package org.accrete.runtime.recovery;

import java.nio.ByteBuffer;
import java.util.List;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.wire.Codec;
import org.accrete.runtime.partition.CheckpointMetadata;
import org.accrete.runtime.partition.Partition;
import org.accrete.runtime.state.Checkpointed;

/**
 * A partition's changes since its last checkpoint, written a chunk at a time while the partition
 * works on.
 *
 * <p>The metadata is taken when the checkpoint begins and written when it ends, after every change
 * made up to that beginning. So any prefix of a stream is a sound state that covers what its last
 * metadata says. The stores are saved only after all the backlogs have been.
 */
final class IncrementalCheckpoint {
  /** Each section starts with the number of its state, or with this. */
  private static final int METADATA = -1;

  private final List<Checkpointed> states;
  private final CheckpointMetadata metadata;
  private int state;
  private boolean stateBegun;

  IncrementalCheckpoint(Partition partition) {
    states = partition.checkpointed();
    metadata = partition.metadata();
  }

  /** Writes about {@code chunkBytes}, and says whether that closed the checkpoint. */
  boolean writeChunk(ByteSink out, int chunkBytes) {
    while (state < states.size()) {
      if (out.size() >= chunkBytes) {
        return false;
      } else if (!stateBegun) {
        states.get(state).beginCheckpoint();
        stateBegun = true;
      }
      int start = out.size();
      if (!states.get(state).save(out.putInt(state))) {
        out.truncate(start);
        state++;
        stateBegun = false;
      }
    }
    out.putInt(METADATA).put(Codec.encode(CheckpointMetadata.class, metadata));
    return true;
  }

  static void apply(byte[] chunk, Partition partition) {
    ByteBuffer in = ColumnCodec.reader(chunk);
    List<Checkpointed> states = partition.checkpointed();
    while (in.hasRemaining()) {
      int state = in.getInt();
      if (state == METADATA) {
        byte[] rest = new byte[in.remaining()];
        in.get(rest);
        partition.restore(Codec.decode(CheckpointMetadata.class, rest));
      } else {
        states.get(state).restore(in);
      }
    }
  }
}
