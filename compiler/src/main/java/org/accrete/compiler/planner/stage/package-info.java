/**
 * From clauses to stores and pipelines: join orders, routes and exchanges, chosen by cost. Start at
 * {@link RecursiveGroupPlanner}.
 */
package org.accrete.compiler.planner.stage;
