package org.accrete.engine.exchange;

import java.util.List;
import org.accrete.base.columns.Type;
import org.accrete.language.plan.Route;
import org.accrete.language.plan.Store;

/**
 * A kind of row that moves between partitions: to a store, or on through a pipeline.
 *
 * @param merge how rows combine where they arrive, and so how a sender may thin them out
 * @param level 0 for a store; otherwise how many exchanges, this one too, lie before the last store
 * @param hubsOnly every row is also joined where it is, so only a hub's is sent, and only elsewhere
 */
public record Channel(
    List<Type> types, Route route, Store.Merge merge, int level, boolean hubsOnly) {}
