/** From checked rules to clauses: aggregates become relations, and faults are audited. */
package org.accrete.language.planner.lowering;
