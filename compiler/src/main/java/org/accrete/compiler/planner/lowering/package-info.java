/**
 * From checked rules to clauses: aggregates become relations, and faults are audited. Start at
 * {@link Lowering}.
 */
package org.accrete.compiler.planner.lowering;
