package org.accrete.runtime.state;

/** Rows in a fixed order, to which more may be added. */
public interface FactSource {
  /** Work towards rows that are not ready, of which some was joining. */
  record Preparation(int rows, int joined) {
    static final Preparation NONE = new Preparation(0, 0);
  }

  /** Where the positions end. */
  long size();

  /**
   * Copies at most {@code limit} rows, starting at {@code from < size()}. If it copies none, it has
   * done a bounded {@link #preparation} instead.
   */
  int read(long from, int limit, long[][] columns);

  /** The position that follows the rows last read, which are no longer needed. */
  default long after(long from, int rows) {
    return from + rows;
  }

  /** What the last read did besides copying. */
  default Preparation preparation() {
    return Preparation.NONE;
  }

  /**
   * Whether reading on would free memory, so that it should go before other partitions' sources.
   */
  default boolean holdsMemory() {
    return false;
  }

  /** Frees what it can of the rows before this one, and says whether that was any. */
  default boolean discardBefore(long row) {
    return false;
  }

  /** The rows before this one can no longer be read. */
  default long discarded() {
    return 0;
  }

  /** Copies one more column of the rows last read. Only a scan leaves any out. */
  default void readDeferred(int column, long[] values) {
    throw new IllegalStateException("no column was deferred");
  }
}
