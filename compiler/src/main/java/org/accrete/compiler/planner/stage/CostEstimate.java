package org.accrete.compiler.planner.stage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.plan.Expression.Register;

/**
 * An estimate of what a pipeline has done so far.
 *
 * @param rows how many reach this point
 * @param cost in units of reading one row
 * @param domains how many values a variable can have, where that is known
 * @param hubFractions the share of the rows that have a variable's commonest value, where that is
 *     large
 */
record CostEstimate(
    double rows, double cost, Map<Register, Double> domains, Map<Register, Double> hubFractions) {
  static final double PROBE = 2;
  static final double EXCHANGE = 3;

  static CostEstimate of(double rows) {
    return new CostEstimate(rows, rows, Map.of(), Map.of());
  }

  CostEstimate addCost(double amount) {
    return new CostEstimate(rows, cost + amount, domains, hubFractions);
  }

  CostEstimate addCostPerRow(double amount) {
    return addCost(rows * amount);
  }

  CostEstimate times(double factor) {
    return new CostEstimate(rows * factor, cost, domains, hubFractions);
  }

  double domain(Register variable) {
    return domains.getOrDefault(variable, 1.0);
  }

  /** How many values the variables can have together. */
  double domain(List<Register> variables) {
    return variables.stream().distinct().mapToDouble(this::domain).reduce(1, (a, b) -> a * b);
  }

  CostEstimate withDomain(Register variable, double values) {
    return new CostEstimate(rows, cost, with(domains, variable, values), hubFractions);
  }

  CostEstimate withHubFraction(Register variable, double share) {
    return share == 0
        ? this
        : new CostEstimate(rows, cost, domains, with(hubFractions, variable, share));
  }

  /** After reading a relation's column into the variable. */
  CostEstimate reading(Register variable, RelationStats stats, int column) {
    double values = Math.max(domain(variable), stats.distinct(List.of(column)));
    return withDomain(variable, values).withHubFraction(variable, stats.largestHubFraction(column));
  }

  /** How many times longer than the mean the busiest partition takes with rows sent by this key. */
  double imbalance(List<Register> key, int partitions) {
    double largestHub =
        key.stream().mapToDouble(each -> hubFractions.getOrDefault(each, 0.0)).min().orElse(1);
    // A key with few values fills few partitions, even if none of them is a hub.
    double share =
        domains.keySet().containsAll(key) ? Math.max(largestHub, 1 / domain(key)) : largestHub;
    return Math.max(1, Math.min(rows, share * partitions));
  }

  private static Map<Register, Double> with(Map<Register, Double> map, Register key, double value) {
    Map<Register, Double> changed = new HashMap<>(map);
    changed.put(key, value);
    return changed;
  }

  /** The cost with the rows sent on, as they must be in the end. */
  double totalCost() {
    return cost + rows * EXCHANGE;
  }
}
