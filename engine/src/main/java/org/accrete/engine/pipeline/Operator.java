package org.accrete.engine.pipeline;

/**
 * One step of a segment, wired to its input and output vectors when it is made. It keeps its place
 * between calls, so a firing can be suspended after any vector however large a key's fan-out is.
 */
interface Operator {
  /** The input vector holds new rows. */
  default void open(Site site) {}

  /** Fills the output vector from the input, and says whether there may be more to come. */
  boolean advance(Site site, int generation);

  /** What the last advance cost beyond the rows that it gave, in rows. */
  default int effort() {
    return 0;
  }
}
