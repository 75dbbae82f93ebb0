/**
 * Checks the promises from outside. Clients use a cluster of real processes through its API while
 * it suffers faults, and write down all that they see; checkers then read only that record. Start
 * at {@link FaultRun}.
 */
package org.accrete.verification.faults;
