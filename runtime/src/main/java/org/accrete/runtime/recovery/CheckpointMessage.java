package org.accrete.runtime.recovery;

import java.util.List;
import org.accrete.core.storage.CheckpointStorage.Stream;
import org.accrete.core.table.Part;

/** What an owner and a backup say to each other about a checkpoint stream. */
public sealed interface CheckpointMessage {
  Stream stream();

  /** What the owner says. */
  sealed interface FromOwner extends CheckpointMessage {}

  /**
   * One numbered chunk, from the owner.
   *
   * @param stored how many chunks the owner believes that the backup has
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Chunk(Stream stream, int number, int stored, Effect effect, byte[] bytes)
      implements FromOwner {
    /** What the stream covers with this chunk. */
    public enum Effect {
      NONE,
      /** Something new. */
      COMPLETES_CHECKPOINT,
      /** Something new, and so recent that a handover would cost little. */
      CATCHES_UP
    }
  }

  /**
   * The owner has heard nothing for a while. This follows the {@code sent} chunks down their link.
   */
  record StatusRequest(Stream stream, int sent, long atNanos) implements FromOwner {}

  /** No stream lists these runs any more. If this is lost, they stay until the stage ends. */
  record Obsolete(Stream stream, List<Part> runs) implements FromOwner {}

  /** The answer to a status request: the backup had only {@code stored} chunks when it came. */
  record Missing(Stream stream, int stored, StatusRequest request) implements CheckpointMessage {}

  /** The backup has the stream's first {@code chunks} chunks. */
  record Stored(Stream stream, int chunks) implements CheckpointMessage {}

  /** The backup cannot continue this stream: it has lost it, or its disk is full. */
  record Refused(Stream stream) implements CheckpointMessage {}
}
