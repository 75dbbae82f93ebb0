package org.accrete.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /api/v1/queries/ID/profile}: where the time went, so far.
 *
 * @param seconds since submission
 * @param busySeconds of all workers together
 * @param rules the costliest first
 * @param stages in the order in which they ran
 * @param betweenStagesSeconds in which no stage ran: queueing, planning and the last copies
 * @param time absent if it was not wanted, or the query was too short to measure
 */
public record QueryProfile(
    String id,
    double seconds,
    double busySeconds,
    List<Line> rules,
    List<QueryStatus.Stage> stages,
    List<QueryStatus.Recovery> recoveries,
    double betweenStagesSeconds,
    @Nullable TimeProfile time) {
  /**
   * One rule as it was written, or work that belongs to no rule.
   *
   * @param line where the rule is in its program; absent if this is no rule
   * @param rows that it derived, repeats included
   */
  public record Line(String rule, @Nullable Integer line, double seconds, long rows, long joined) {}
}
