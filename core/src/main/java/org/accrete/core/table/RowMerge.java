package org.accrete.core.table;

/** What a sort or a merge does with rows that are alike. */
public enum RowMerge {
  /** Keeps every row. */
  ALL,
  /** Keeps one of equal rows. */
  SET,
  /** Of rows that differ only in their last column, which is not in the key, keeps the least. */
  MIN,
  /** As {@link #MIN}, but keeps the greatest. */
  MAX
}
