package org.accrete.control.api;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.accrete.core.wire.Tag;

/**
 * Where a query's time went, over all its stages.
 *
 * @param busyNanos of all workers together
 * @param rules the costliest first
 */
public record Profile(@Tag(1) long busyNanos, @Tag(2) List<RuleCost> rules) {
  public static final Profile EMPTY = new Profile(0, List.of());

  /** Cheaper ones are added up as one. */
  private static final int MOST_RULES = 200;

  private static final String OTHERS = "other rules";

  /**
   * One rule as it was written, or work that belongs to none, such as merging or an index build.
   *
   * @param line of the rule in its program; 0 if it is no rule
   * @param derived rows that it gave, repeats included
   */
  public record RuleCost(
      @Tag(1) String rule,
      @Tag(2) int line,
      @Tag(3) long nanos,
      @Tag(4) long derived,
      @Tag(5) long joined) {
    private RuleCost plus(RuleCost other) {
      return new RuleCost(
          rule, line, nanos + other.nanos, derived + other.derived, joined + other.joined);
    }
  }

  public Profile plus(long moreBusyNanos, List<RuleCost> more) {
    Map<String, RuleCost> byRule = new LinkedHashMap<>();
    Stream.concat(rules.stream(), more.stream())
        .forEach(cost -> byRule.merge(cost.line + " " + cost.rule, cost, RuleCost::plus));
    Comparator<RuleCost> order =
        Comparator.comparing((RuleCost cost) -> cost.rule.equals(OTHERS))
            .thenComparingLong(cost -> -cost.nanos);
    List<RuleCost> sorted = new ArrayList<>(byRule.values().stream().sorted(order).toList());
    if (sorted.size() > MOST_RULES) {
      List<RuleCost> cheap = sorted.subList(MOST_RULES - 1, sorted.size());
      RuleCost others = cheap.stream().reduce(new RuleCost(OTHERS, 0, 0, 0, 0), RuleCost::plus);
      cheap.clear();
      sorted.add(others);
    }
    return new Profile(busyNanos + moreBusyNanos, List.copyOf(sorted));
  }
}
