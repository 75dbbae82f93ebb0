package org.accrete.client.api;

import java.util.List;

/** {@code GET /api/v1/queries/ID/timeline}: at most 120 samples, which outlast the query. */
public record QueryTimeline(List<String> nodes, List<Sample> samples) {
  /**
   * The time from the sample before until {@code atSeconds} after submission.
   *
   * @param busy for each of the nodes, the fraction of its threads' time that the query used
   */
  public record Sample(double atSeconds, double factsPerSecond, long pending, List<Double> busy) {}
}
