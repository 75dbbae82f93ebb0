package org.accrete.engine.store;

/** Rows in a fixed order, to which more may be added. */
public interface Feed {
  long size();

  /** Copies at least one and at most {@code limit} rows, starting at {@code from < size()}. */
  int read(long from, int limit, long[][] columns);
}
