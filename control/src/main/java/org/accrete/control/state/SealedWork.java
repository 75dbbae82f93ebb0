package org.accrete.control.state;

import java.util.LinkedHashSet;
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
 * @param cached by name, the cached tables that it has built or used. They stay with it when an
 *     append, a drop or the cache's limit takes them from the cache, so it never has to build them
 *     again.
 * @param mostDerivedRows of any table that it has sealed for itself, even one since dropped
 * @param firstOwners those of its latest stage, as in {@link org.accrete.runtime.port.StageOrder}
 */
@Tag(13)
public record SealedWork(
    @Tag(1) long query,
    @Tag(2) Map<String, Long> tables,
    @Tag(value = 3, buildSpecific = true) Set<EvaluationError> errors,
    @Tag(value = 4, buildSpecific = true) List<Hub> hubs,
    @Tag(5) Map<String, Long> observedRows,
    @Tag(6) Map<String, Long> cached,
    @Tag(7) long mostDerivedRows,
    @Tag(8) List<Integer> firstOwners)
    implements CatalogueEntry {
  public static SealedWork none(long query) {
    return new SealedWork(query, Map.of(), Set.of(), List.of(), Map.of(), Map.of(), 0, List.of());
  }

  /** Its own tables, and the cached ones that it holds on to. */
  public List<Long> heldTables() {
    return Stream.concat(tables.values().stream(), cached.values().stream()).toList();
  }

  /** Without the tables, its own or cached, whose names and ids pass the test. */
  public SealedWork without(BiPredicate<String, Long> unwanted) {
    return new SealedWork(
        query,
        without(tables, unwanted),
        errors,
        hubs,
        observedRows,
        without(cached, unwanted),
        mostDerivedRows,
        firstOwners);
  }

  private static Map<String, Long> without(
      Map<String, Long> all, BiPredicate<String, Long> unwanted) {
    Map<String, Long> rest = new TreeMap<>(all);
    rest.entrySet().removeIf(table -> unwanted.test(table.getKey(), table.getValue()));
    return rest;
  }

  /** With a stage's tables, of which the largest has so many rows, and its errors. */
  public SealedWork withSealed(
      Map<String, Long> more, long mostRows, Set<EvaluationError> reported) {
    Set<EvaluationError> all = new LinkedHashSet<>(errors);
    all.addAll(reported);
    return new SealedWork(
        query,
        union(tables, more),
        all,
        hubs,
        observedRows,
        cached,
        Math.max(mostDerivedRows, mostRows),
        firstOwners);
  }

  public SealedWork withCached(Map<String, Long> more) {
    return new SealedWork(
        query,
        tables,
        errors,
        hubs,
        observedRows,
        union(cached, more),
        mostDerivedRows,
        firstOwners);
  }

  public SealedWork withHubs(List<Hub> more) {
    List<Hub> all = Stream.concat(hubs.stream(), more.stream()).toList();
    return new SealedWork(
        query, tables, errors, all, observedRows, cached, mostDerivedRows, firstOwners);
  }

  public SealedWork withObservedRows(Map<String, Long> more) {
    return new SealedWork(
        query,
        tables,
        errors,
        hubs,
        union(observedRows, more),
        cached,
        mostDerivedRows,
        firstOwners);
  }

  public SealedWork withFirstOwners(List<Integer> owners) {
    return new SealedWork(
        query, tables, errors, hubs, observedRows, cached, mostDerivedRows, owners);
  }

  private static Map<String, Long> union(Map<String, Long> old, Map<String, Long> more) {
    Map<String, Long> all = new TreeMap<>(old);
    all.putAll(more);
    return all;
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.WORK, query);
  }
}
