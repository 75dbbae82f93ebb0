package org.accrete.runtime.port;

/**
 * What one pipeline of a stage has done.
 *
 * @param joined rows that its probes produced
 * @param derived rows that it sent to stores, repeats included
 * @param nanos the workers' time in its operators, which leaves out merging, sealing and
 *     checkpoints
 */
public record PipelineStats(long joined, long derived, long nanos) {
  public PipelineStats plus(PipelineStats other) {
    return new PipelineStats(joined + other.joined, derived + other.derived, nanos + other.nanos);
  }

  /** No figure falls below zero. */
  public PipelineStats less(PipelineStats other) {
    return new PipelineStats(
        Math.max(0, joined - other.joined),
        Math.max(0, derived - other.derived),
        Math.max(0, nanos - other.nanos));
  }
}
