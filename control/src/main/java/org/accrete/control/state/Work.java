package org.accrete.control.state;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.accrete.language.plan.Fault;

/**
 * What an unfinished query has sealed so far.
 *
 * @param tables by the names that the planner gave them
 */
public record Work(long query, Map<String, Long> tables, Set<Fault> faults) implements Entry {
  /** Without the tables whose names and ids pass the test. */
  public Work without(BiPredicate<String, Long> unwanted) {
    Map<String, Long> rest = new TreeMap<>(tables);
    rest.entrySet().removeIf(table -> unwanted.test(table.getKey(), table.getValue()));
    return new Work(query, rest, faults);
  }

  @Override
  public Key key() {
    return Key.of(Kind.WORK, query);
  }
}
