package org.accrete.runtime.state;

/** Rows in a fixed order, to which more may be added. */
public interface FactSource {
  /** Where the positions end. */
  long size();

  /** Copies at most {@code limit} rows, starting at {@code from < size()}. */
  int read(long from, int limit, long[][] columns);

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
