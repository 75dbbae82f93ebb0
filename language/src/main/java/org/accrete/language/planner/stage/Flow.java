package org.accrete.language.planner.stage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.language.plan.Expression.Register;
import org.accrete.language.planner.extent.Extent;

/**
 * An estimate of what a pipeline has done so far.
 *
 * @param rows how many reach this point
 * @param cost in units of reading one row
 * @param domains how many values a variable can have, where that is known
 * @param crowds the share of the rows that have a variable's commonest value, where that is large
 */
record Flow(double rows, double cost, Map<Register, Double> domains, Map<Register, Double> crowds) {
  static final double PROBE = 2;
  static final double EXCHANGE = 3;

  /** The share of rows assumed to pass a test about which nothing is known. */
  static final double PASSING = 0.5;

  static Flow of(double rows) {
    return new Flow(rows, rows, Map.of(), Map.of());
  }

  Flow spend(double amount) {
    return new Flow(rows, cost + amount, domains, crowds);
  }

  Flow spendOnEach(double amount) {
    return spend(rows * amount);
  }

  Flow times(double factor) {
    return new Flow(rows * factor, cost, domains, crowds);
  }

  double domain(Register variable) {
    return domains.getOrDefault(variable, 1.0);
  }

  /** How many values the variables can have together. */
  double domain(List<Register> variables) {
    return variables.stream().distinct().mapToDouble(this::domain).reduce(1, (a, b) -> a * b);
  }

  Flow withDomain(Register variable, double values) {
    return new Flow(rows, cost, with(domains, variable, values), crowds);
  }

  Flow withCrowd(Register variable, double share) {
    return share == 0 ? this : new Flow(rows, cost, domains, with(crowds, variable, share));
  }

  /** After reading a relation's column into the variable. */
  Flow reading(Register variable, Extent extent, int column) {
    double values = Math.max(domain(variable), extent.distinct(List.of(column)));
    return withDomain(variable, values).withCrowd(variable, extent.crowd(column));
  }

  /** How many times longer than the mean the busiest partition takes with rows sent by this key. */
  double imbalance(List<Register> key, int partitions) {
    double crowd = key.stream().mapToDouble(each -> crowds.getOrDefault(each, 0.0)).min().orElse(1);
    return Math.max(1, Math.min(rows, crowd * partitions));
  }

  private static Map<Register, Double> with(Map<Register, Double> map, Register key, double value) {
    Map<Register, Double> changed = new HashMap<>(map);
    changed.put(key, value);
    return changed;
  }

  /** The cost with the rows sent on, as they must be in the end. */
  double outlook() {
    return cost + rows * EXCHANGE;
  }
}
