package org.accrete.runtime.operator;

/**
 * One step of a fragment, wired to its input and output vectors when it is made. It keeps its place
 * between calls, so a firing can be suspended after any vector however large a key's fan-out is.
 */
interface VectorOperator {
  /** The input vector holds new rows. */
  default void open(PartitionContext partition) {}

  /** Fills the output vector from the input, and says whether there may be more to come. */
  boolean advance(PartitionContext partition, int generation);

  /** Says from where its next output will be made. Nothing, if that is always the first row. */
  default void save(Cursor out) {}

  /** Directly after {@link #open}, on the same input: goes to where {@link #save} found it. */
  default void restore(Cursor in, PartitionContext partition, int generation) {}

  /** Gives the values in its last output that could be different if that were made again. */
  default void saveImprovingValues(Cursor out) {}

  /** Puts those back into the output that has just been made again. */
  default void restoreImprovingValues(Cursor in) {}

  /** False if the last advance left its input half done, so that the output vector is not ready. */
  default boolean hasOutput() {
    return true;
  }

  /** What the last advance cost beyond the rows that it gave, in rows. */
  default int effort() {
    return 0;
  }
}
