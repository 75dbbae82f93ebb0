/**
 * Scenarios in which a hub, a neighbour or a wide row might hold a query up. All are checked. Start
 * at {@link ContentionScenario}.
 */
package org.accrete.benchmarks.contention;
