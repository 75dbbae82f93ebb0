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
 */
public record QueryProfile(
    String id,
    double seconds,
    double busySeconds,
    List<Line> rules,
    List<QueryStatus.Stage> stages) {
  /**
   * One rule as it was written, or work that belongs to no rule.
   *
   * @param line where the rule is in its program; absent if this is no rule
   * @param rows that it derived, repeats included
   */
  public record Line(String rule, @Nullable Integer line, double seconds, long rows, long joined) {}
}
