package org.accrete.runtime.worker;

import org.accrete.runtime.state.FrontierStats;

/**
 * How far an {@link EpochEvaluation} has got.
 *
 * @param pending the facts that wait to be fired, and the rows that wait to be merged
 * @param circulatingRows the worker's part of that sum, which may be negative
 * @param redoneEpoch nothing that was lost up to this epoch is still to be fired again
 * @param holdsBatches batches wait here for memory, or are half way through a rule
 */
record EvaluationStatus(
    long pending,
    long circulatingRows,
    long redoneEpoch,
    FrontierStats frontier,
    boolean holdsBatches) {
  static final EvaluationStatus NOT_BEGUN =
      new EvaluationStatus(0, 0, Long.MAX_VALUE, FrontierStats.NONE, false);
}
