package org.accrete.language.planner;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.language.plan.Expression.Register;

/**
 * An estimate of what a pipeline has done so far.
 *
 * @param rows how many reach this point
 * @param cost in units of reading one row
 * @param domains how many values a variable can have, where that is known
 */
record Flow(double rows, double cost, Map<Register, Double> domains) {
  static final double PROBE = 2;
  static final double EXCHANGE = 3;

  /** The share of rows assumed to pass a test about which nothing is known. */
  static final double PASSING = 0.5;

  static Flow of(double rows) {
    return new Flow(rows, rows, Map.of());
  }

  Flow spend(double amount) {
    return new Flow(rows, cost + amount, domains);
  }

  Flow spendOnEach(double amount) {
    return spend(rows * amount);
  }

  Flow times(double factor) {
    return new Flow(rows * factor, cost, domains);
  }

  double domain(Register variable) {
    return domains.getOrDefault(variable, 1.0);
  }

  /** How many values the variables can have together. */
  double domain(List<Register> variables) {
    return variables.stream().distinct().mapToDouble(this::domain).reduce(1, (a, b) -> a * b);
  }

  Flow withDomain(Register variable, double values) {
    Map<Register, Double> changed = new HashMap<>(domains);
    changed.put(variable, values);
    return new Flow(rows, cost, changed);
  }

  /** The cost with the rows sent on, as they must be in the end. */
  double outlook() {
    return cost + rows * EXCHANGE;
  }
}
