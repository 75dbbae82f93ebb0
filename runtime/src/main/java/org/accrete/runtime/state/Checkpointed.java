package org.accrete.runtime.state;

import java.nio.ByteBuffer;
import org.accrete.core.columns.ByteSink;

/** Something of a partition's whose changes go into its checkpoints, a section at a time. */
public interface Checkpointed {
  /** Starts a checkpoint: {@link #save} will now write at least every change made so far. */
  void beginCheckpoint();

  /** Writes one section of the checkpoint, or returns false when there are no more. */
  boolean save(ByteSink out);

  /** Makes the next checkpoint hold everything. */
  void markAllDirty();

  /** Applies a section. Sections must come in the order in which they were saved. */
  void restore(ByteBuffer section);
}
