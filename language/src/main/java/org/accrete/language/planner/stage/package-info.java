/** From clauses to stores and pipelines: join orders, routes and exchanges, chosen by cost. */
package org.accrete.language.planner.stage;
