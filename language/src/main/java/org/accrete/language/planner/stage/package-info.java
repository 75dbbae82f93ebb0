/**
 * From clauses to stores and pipelines: join orders, routes and exchanges, chosen by cost. Start at
 * {@link GroupPlan}.
 */
package org.accrete.language.planner.stage;
