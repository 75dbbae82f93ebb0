package org.accrete.core.plan;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;

/**
 * An index in which a store's fired facts are looked up by their whole key, in their own partition.
 * The store is then routed and keyed like the index, and can keep its state beside the index's
 * keys.
 *
 * @param storeColumns for each of the index's key columns in turn, the store's column
 */
public record KeyedProbe(Table table, List<Integer> storeColumns) {
  /**
   * The largest such index. Empty too if rules search the store, or it has symbols, since those
   * need its rows in memory.
   */
  public static Optional<KeyedProbe> of(StagePlan plan, int number) {
    Store store = plan.stores().get(number);
    int keyWidth =
        switch (store.merge()) {
          case MIN, MAX, FIRST -> store.types().size() - 1;
          case SET -> store.types().size();
          case COUNTDOWN -> store.countdown().orElseThrow().groupColumns();
          default -> 0;
        };
    if (keyWidth == 0
        || !(store.route() instanceof Route.Hashed)
        || !store.lookups().isEmpty()
        || (store.types().contains(Type.SYMBOL) && store.merge() != Store.Merge.FIRST)) {
      return Optional.empty();
    }
    List<Integer> key = IntStream.range(0, keyWidth).boxed().toList();
    return firedBy(plan, number)
        .flatMap(pipeline -> localProbes(plan, pipeline))
        .filter(probe -> probe.storeColumns().stream().sorted().toList().equals(key))
        .filter(probe -> !(probe.table().route() instanceof Route.Everywhere))
        .filter(probe -> store.countdown().isEmpty() || scansInto(plan, probe.table(), number))
        .max(Comparator.comparingLong(probe -> probe.table().statistics().rows()));
  }

  /**
   * Whether the store's facts can all fire again in one sweep that is much quicker than their first
   * firing was: it reads the index in order, and sends nothing but finished rows.
   */
  public static boolean allowsSweep(StagePlan plan, int store) {
    return plan.stores().get(store).countdown().isEmpty()
        && of(plan, store).isPresent()
        && firedBy(plan, store)
            .flatMap(pipeline -> pipeline.steps().stream())
            .noneMatch(step ->
                leavesThePartition(step)
                    || step instanceof Step.Range
                    || step instanceof Step.Aggregate
                    || step instanceof Step.ProbeStore);
  }

  /** Whether the step is this probe, of facts that come from the source. */
  public boolean matches(Step step, Source source) {
    return step instanceof Step.Probe probe
        && probe.table() == table.id()
        && columnsOf(probe.key(), source).equals(storeColumns);
  }

  /**
   * A countdown takes room for all of the index's keys at once, so they should all be its groups.
   */
  private static boolean scansInto(StagePlan plan, Table table, int store) {
    return plan.pipelines().stream()
        .anyMatch(each ->
            each.source() instanceof Source.Scan scan
                && scan.table() == table.id()
                && each.steps().getLast() instanceof Step.Emit emit
                && emit.store() == store);
  }

  private static Stream<Pipeline> firedBy(StagePlan plan, int store) {
    return plan.pipelines().stream()
        .filter(each -> each.source() instanceof Source.Fired fired && fired.store() == store);
  }

  /** For each of the registers, the column of the source that fills it, or -1. */
  private static List<Integer> columnsOf(List<Integer> registers, Source source) {
    Map<Integer, Integer> columns = new HashMap<>();
    source.bindings().forEach(binding -> columns.put(binding.register(), binding.column()));
    return registers.stream().map(register -> columns.getOrDefault(register, -1)).toList();
  }

  private static Stream<KeyedProbe> localProbes(StagePlan plan, Pipeline pipeline) {
    return pipeline.steps().stream()
        .takeWhile(step -> !leavesThePartition(step))
        .flatMap(step -> step instanceof Step.Probe probe ? Stream.of(probe) : Stream.empty())
        .flatMap(probe ->
            plan.inputs().stream()
                .filter(table -> table.id() == probe.table())
                .map(table -> new KeyedProbe(table, columnsOf(probe.key(), pipeline.source()))));
  }

  /** An exchange to a sliced table, by a fact's own key, moves only the facts of hubs. */
  private static boolean leavesThePartition(Step step) {
    return step instanceof Step.Exchange(Route route) && !(route instanceof Route.Sliced);
  }
}
