package org.accrete.runtime.state;

import java.util.List;
import java.util.Optional;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.RowList;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.Store;

/**
 * One partition's rows of a {@link Store}. Merging is idempotent and commutative, so a row may
 * arrive twice, late or out of order.
 */
public sealed interface StoreState extends Checkpointed, AutoCloseable
    permits SuffixStore,
        Arrangement,
        Memtable,
        SpillingStore,
        UnionFindStore,
        KeyedStore,
        DerivedCounts {
  /** An empty store. If it {@code fires}, it tracks which of its facts are pending. */
  static StoreState of(Store.Merge merge, List<Type> types, boolean fires, ScratchBuffers scratch) {
    return switch (merge) {
      case SET, COLLECT -> new RowStore(types, merge, scratch);
      case LINK -> new UnionFindStore(types, scratch);
      case FIRST -> throw new IllegalArgumentException("such a store needs another for its pairs");
      case COUNTDOWN -> throw new IllegalArgumentException("such a store needs its plan");
      case MIN, MAX -> new BestValueStore(types, merge, fires, scratch);
      case COUNT -> new CountStore(types, fires, scratch);
      case TOTAL -> new SlicedCountStore(types, fires, scratch);
    };
  }

  /**
   * An empty store as planned. Rows that are merely collected are sorted into runs for their seal.
   */
  static StoreState of(
      Store store, boolean fires, Optional<IndexKeys> index, ScratchBuffers scratch) {
    if (store.countdown().isPresent()) {
      return new CountdownStore(store.types(), store.countdown().get(), index, scratch);
    } else if (index.isPresent()) {
      return store.merge() == Store.Merge.SET
          ? new KeySetStore(store.types(), index.get(), scratch)
          : new BestValueStore(store.types(), store.merge(), fires, index, scratch);
    }
    Optional<FactSchema> spills =
        FactSchema.of(store.merge(), store.types())
            .filter(_ -> store.merge() != Store.Merge.COLLECT && store.lookups().isEmpty());
    if (spills.isPresent() && scratch.flusher.isPresent()) {
      return new SpillingStore(store, spills.get(), fires, scratch, scratch.flusher.get());
    }
    boolean onlySealed = !fires && store.lookups().isEmpty() && store.seal().isPresent();
    return store.merge() == Store.Merge.COLLECT && onlySealed && scratch.flusher.isPresent()
        ? new Arrangement(store, scratch, scratch.flusher.get())
        : of(store.merge(), store.types(), fires, scratch);
  }

  /** Merges at most a vector of rows. The arrays may be overwritten. */
  void merge(long[][] columns, int count);

  /** What sealing reads. A store that is fired or probed has numbered {@code Rows}. */
  RowList facts();

  /** Lets facts that lie beside an index be saved as runs of this store. See {@link SlotImage}. */
  default void enableImages(Store planned) {}

  /** Its facts are final, and another thread is about to read them. */
  default void freeze() {}

  /** What is wrong if no more rows come. */
  default Optional<EvaluationError> unfinished() {
    return Optional.empty();
  }

  PendingFacts pending();

  @Override
  void close();
}
