package org.accrete.core.storage;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/**
 * The seam to the checkpoints that this node keeps for others. Nobody waits for an fsync: whatever
 * is lost can be recomputed. One thread writes, while others may read.
 */
public interface CheckpointStorage {
  /**
   * A series of chunks that describes one partition of one stage. Later streams have higher ids.
   */
  record Stream(long stage, int partition, long id) {
    /** Above the number of any partition. */
    private static final int FIRST_SEAL_LOG = 100_000_000;

    private static final int STREAMS_PER_EPOCH_BITS = 24;

    /** What stands for a partition in the streams that describe its seal, and not its stores. */
    public static int sealLogOf(int partition) {
      return FIRST_SEAL_LOG + partition;
    }

    /** The partition whose owner writes the stream, of either kind. */
    public int subject() {
      return partition % FIRST_SEAL_LOG;
    }

    /** Its id is above those of earlier owners' streams, which were begun in earlier epochs. */
    public Stream successorIn(long epoch) {
      return new Stream(stage, partition, Math.max(id + 1, epoch << STREAMS_PER_EPOCH_BITS));
    }
  }

  void append(Stream stream, byte[] chunk) throws IOException;

  /** The partition's streams, lowest id first, including those from before a restart. */
  List<Stream> streams(long stage, int partition);

  /**
   * Reads lazily, and stops quietly at the first chunk that is torn, corrupt or deleted. A reader
   * that has reached the end goes on when more is appended.
   */
  Iterator<byte[]> read(Stream stream);

  void delete(Stream stream);

  /** The partition's earlier streams go, but a power cut must not take this one with them. */
  void supersedeEarlier(Stream stream);

  /** Whether the disk has just refused a part, which matters more than any checkpoint. */
  boolean mustMakeRoom();

  /** Deletes the streams of every other stage. */
  void retain(Set<Long> stages);
}
