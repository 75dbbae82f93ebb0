package org.accrete.runtime.state;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.accrete.core.columns.ByteSink;

/** Something of a partition's whose changes go into its checkpoints, a section at a time. */
public interface Checkpointed {
  /** Starts a checkpoint: {@link #save} will now write at least every change made so far. */
  void beginCheckpoint();

  /** Whether {@link #cutRuns} must be called before the checkpoint's first section. */
  default boolean hasRunsToCut() {
    return false;
  }

  /**
   * Copies a step's worth of rows towards runs. Returns false if it must wait for another thread.
   */
  default boolean cutRuns() {
    return false;
  }

  /** Writes one section of the checkpoint, or returns false when there are no more. */
  boolean save(ByteSink out);

  /** Makes the next checkpoint hold everything. */
  void markAllDirty();

  /** Applies a section. Sections must come in the order in which they were saved. */
  void restore(ByteBuffer section);

  /** Whether saving now would write a run, however few rows it has. */
  default boolean needsFlushToSave() {
    return false;
  }

  /**
   * The runs that hold the rest of its changes, once {@link #save} has written the last section.
   */
  default List<CompletableFuture<StoredRun>> takeUnsavedRuns() {
    return List.of();
  }

  /**
   * Reads a step's worth of the runs that were taken back, if they must be read and any is left.
   */
  default boolean loadRuns() {
    return false;
  }

  /** Takes back one of those runs. */
  default void restore(StoredRun run) {
    throw new IllegalStateException("no run was saved here");
  }
}
