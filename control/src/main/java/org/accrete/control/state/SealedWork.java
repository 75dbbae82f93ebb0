package org.accrete.control.state;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.Hub;
import org.accrete.core.wire.Tag;

/**
 * What an unfinished query has sealed so far.
 *
 * @param tables by the names that the planner gave them
 * @param hubs those for which one of its stages was given up
 * @param observedRows by store, the rows of a recursion that was given up as badly estimated
 */
@Tag(13)
public record SealedWork(
    @Tag(1) long query,
    @Tag(2) Map<String, Long> tables,
    @Tag(value = 3, buildSpecific = true) Set<EvaluationError> errors,
    @Tag(value = 4, buildSpecific = true) List<Hub> hubs,
    @Tag(5) Map<String, Long> observedRows)
    implements CatalogueEntry {
  public static SealedWork none(long query) {
    return new SealedWork(query, Map.of(), Set.of(), List.of(), Map.of());
  }

  /** Without the tables whose names and ids pass the test. */
  public SealedWork without(BiPredicate<String, Long> unwanted) {
    Map<String, Long> rest = new TreeMap<>(tables);
    rest.entrySet().removeIf(table -> unwanted.test(table.getKey(), table.getValue()));
    return new SealedWork(query, rest, errors, hubs, observedRows);
  }

  public SealedWork withHubs(List<Hub> more) {
    return new SealedWork(
        query, tables, errors, Stream.concat(hubs.stream(), more.stream()).toList(), observedRows);
  }

  public SealedWork withObservedRows(Map<String, Long> more) {
    Map<String, Long> all = new TreeMap<>(observedRows);
    all.putAll(more);
    return new SealedWork(query, tables, errors, hubs, all);
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.WORK, query);
  }
}
