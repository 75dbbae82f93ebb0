/**
 * From checked rules to clauses: aggregates become relations, and errors are checked. Start at
 * {@link Lowering}.
 */
package org.accrete.compiler.planner.lowering;
