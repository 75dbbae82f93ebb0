package org.accrete.engine.store;

import java.nio.ByteBuffer;
import java.util.List;
import org.accrete.base.columns.ByteSink;
import org.accrete.base.columns.Type;
import org.accrete.base.memory.Rows;
import org.accrete.language.plan.Store;

/**
 * One partition's share of a {@link Store}. Merging is idempotent and commutative, so a row may
 * arrive twice, late or out of order.
 */
public sealed interface StoreState extends AutoCloseable permits RowStore, ValueStore, CountStore {
  /** An empty store. If it {@code fires}, it tracks which of its facts are pending. */
  static StoreState of(Store.Merge merge, List<Type> types, boolean fires, Scratch scratch) {
    return switch (merge) {
      case SET, FIRST, COLLECT -> new RowStore(types, merge, scratch);
      case MIN, MAX -> new ValueStore(types, merge, fires, scratch);
      case COUNT -> new CountStore(types, fires, scratch);
    };
  }

  /** Merges at most a vector of rows. The arrays may be overwritten. */
  void merge(long[][] columns, int count);

  /** What firing, probing and sealing read. A fact's number never changes. */
  Rows facts();

  Pending pending();

  /** Starts a cut: {@link #save} will now write at least every change made so far. */
  void beginCut();

  /** Writes one section of the cut, or returns false when there are no more. */
  boolean save(ByteSink out);

  /** Makes the next cut hold the whole store. */
  void forgetSaved();

  /** Applies a section. Sections must come in the order in which they were saved. */
  void restore(ByteBuffer section);

  @Override
  void close();
}
