package org.accrete.verification.simulator.promises;

import org.accrete.control.api.QueryReport;

/**
 * How a query went on a twin cluster that suffered no fault.
 *
 * @param nanos how long its client waited
 */
public record FaultFreeRun(long nanos, QueryReport ending) {}
