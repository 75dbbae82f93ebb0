/**
 * Runs a whole cluster of production code on one thread, from one seed. Start at {@link
 * org.accrete.verification.simulator.Simulation}: analysts load and query, a scheduler injects
 * faults, and promises judge what the analysts see.
 */
package org.accrete.verification.simulator;
