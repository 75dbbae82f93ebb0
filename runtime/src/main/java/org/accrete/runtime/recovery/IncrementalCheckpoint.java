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
 * metadata says. A store's share of the checkpoint begins only when the backlogs' have ended.
 */
final class IncrementalCheckpoint {
  private static final int STANDING = -1;

  private final List<Checkpointed> parts;
  private final CheckpointMetadata metadata;
  private int part;
  private boolean partBegun;

  IncrementalCheckpoint(Partition partition) {
    parts = partition.checkpointed();
    metadata = partition.metadata();
  }

  /** Writes about {@code chunkBytes}, and says whether that closed the checkpoint. */
  boolean writeChunk(ByteSink out, int chunkBytes) {
    while (part < parts.size()) {
      if (out.size() >= chunkBytes) {
        return false;
      } else if (!partBegun) {
        parts.get(part).beginCheckpoint();
        partBegun = true;
      }
      int start = out.size();
      if (!parts.get(part).save(out.putInt(part))) {
        out.truncate(start);
        part++;
        partBegun = false;
      }
    }
    out.putInt(STANDING).put(Codec.encode(CheckpointMetadata.class, metadata));
    return true;
  }

  static void apply(byte[] chunk, Partition partition) {
    ByteBuffer in = ColumnCodec.reader(chunk);
    List<Checkpointed> parts = partition.checkpointed();
    while (in.hasRemaining()) {
      int part = in.getInt();
      if (part == STANDING) {
        byte[] rest = new byte[in.remaining()];
        in.get(rest);
        partition.restore(Codec.decode(CheckpointMetadata.class, rest));
      } else {
        parts.get(part).restore(in);
      }
    }
  }
}
