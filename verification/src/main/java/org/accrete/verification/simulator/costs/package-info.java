/**
 * An opt-in model of rented machines: rows, bytes and packets take processor time, and the
 * processors' speed wanders. Start from {@code CostedProcess}. The figures are those of
 * journal/runs/where-the-time-goes-at-4719ff91.md.
 */
package org.accrete.verification.simulator.costs;
