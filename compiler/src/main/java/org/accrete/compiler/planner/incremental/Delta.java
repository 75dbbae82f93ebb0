package org.accrete.compiler.planner.incremental;

/**
 * How a relation differs from what it was. Each component names a relation with its columns. The
 * delta is <i>exact</i> if the relation's former rows are at hand.
 *
 * @param gained finished, unless the relation is virtual; has every row that is new, and only
 *     present rows
 * @param lost finished; has every former row that is gone
 * @param before has every former row
 * @param surviving has every present row that is not in {@code gained}, and only present rows
 */
public record Delta(String gained, String lost, String before, String surviving) {}
