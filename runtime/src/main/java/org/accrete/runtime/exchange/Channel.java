package org.accrete.runtime.exchange;

import java.util.List;
import java.util.Optional;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Window;
import org.accrete.runtime.state.ValueRanking;

/**
 * A kind of row that moves between partitions: to a store, or on through a pipeline.
 *
 * @param merge how rows combine where they arrive, and so how a sender may thin them out
 * @param level 0 for a store; otherwise how many exchanges, this one too, lie before the last store
 * @param hubsOnly every row is also joined where it is, so only a hub's is sent, and only elsewhere
 * @param isLastHop a row leads to nothing outside the partition where it arrives, unless it fires
 *     there. So a partition that has kept its state never needs the row again.
 * @param topK present if only the first few rows of each group are wanted
 */
public record Channel(
    List<Type> types,
    Route route,
    Store.Merge merge,
    int level,
    boolean hubsOnly,
    boolean isLastHop,
    Optional<Window.RunningTotal> topK) {
  /** The channel of a store. */
  public Channel(Store store) {
    this(
        store.types(),
        store.route(),
        store.merge(),
        0,
        false,
        true,
        store
            .seal()
            .flatMap(Seal::window)
            .map(window ->
                window instanceof Window.RunningTotal total && total.isTopK() ? total : null));
  }

  /** That of a store with no window. */
  public Channel(List<Type> types, Route route, Store.Merge merge) {
    this(types, route, merge, 0, false, true, Optional.empty());
  }

  public boolean improves() {
    return merge == Store.Merge.MIN || merge == Store.Merge.MAX;
  }

  /** Tells the better of two rows with the same key, unless their values are symbols. */
  Optional<ValueRanking> ranking() {
    return improves() && types.getLast() != Type.SYMBOL
        ? Optional.of(ValueRanking.of(types.getLast(), merge))
        : Optional.empty();
  }

  boolean isRoutedOnlyBy(int column) {
    return route instanceof Route.Hashed(var key) && key.size() == 1 && key.getFirst() == column;
  }

  Channel onLevel(int other) {
    return new Channel(types, route, merge, other, hubsOnly, isLastHop, topK);
  }
}
