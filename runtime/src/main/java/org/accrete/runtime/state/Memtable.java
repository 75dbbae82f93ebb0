package org.accrete.runtime.state;

import org.accrete.core.memory.RowList;

/** A hash table of facts that can give up those that have fired. See {@link SpillingStore}. */
non-sealed interface Memtable extends StoreState {
  /** The facts that are pending, or being fired. */
  long unfired();

  /** How many facts an eviction would keep. */
  long unevictable();

  /** The stamp of a fact that is evicted before it has fired. It is void in every run. */
  int UNFIRED = Integer.MAX_VALUE;

  /**
   * Keeps only the unfired facts, or if those are most, only the few that fire next. The sink gets
   * the others, with their stamps as a further column. Returns all the facts as they were, which
   * the caller must close.
   */
  HashedRows evict(RowList.Sink fired);
}
