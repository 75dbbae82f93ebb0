package org.accrete.control.state;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.accrete.language.plan.Fault;
import org.accrete.language.plan.Hub;

/**
 * What an unfinished query has sealed so far.
 *
 * @param tables by the names that the planner gave them
 * @param hubs those for which one of its stages was given up
 */
public record Work(long query, Map<String, Long> tables, Set<Fault> faults, List<Hub> hubs)
    implements Entry {
  public static Work none(long query) {
    return new Work(query, Map.of(), Set.of(), List.of());
  }

  /** Without the tables whose names and ids pass the test. */
  public Work without(BiPredicate<String, Long> unwanted) {
    Map<String, Long> rest = new TreeMap<>(tables);
    rest.entrySet().removeIf(table -> unwanted.test(table.getKey(), table.getValue()));
    return new Work(query, rest, faults, hubs);
  }

  public Work withHubs(List<Hub> more) {
    return new Work(query, tables, faults, Stream.concat(hubs.stream(), more.stream()).toList());
  }

  @Override
  public Key key() {
    return Key.of(Kind.WORK, query);
  }
}
