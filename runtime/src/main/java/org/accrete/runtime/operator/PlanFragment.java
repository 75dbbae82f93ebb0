package org.accrete.runtime.operator;

import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;

/**
 * The steps of a pipeline that run in one partition: from its source or an exchange, up to and
 * including the next exchange.
 *
 * @param number the pipeline's place in the stage's plan
 * @param isFirst whether its rows come from the pipeline's source
 * @param entry how arriving columns fill the registers
 * @param liveAfter for each step, the registers that later steps read
 * @param exit the channel that a final exchange sends on
 * @param exitLevel that channel's credit level, or 0 if there is no exchange
 * @param materializationPoint where a firing that takes too long may leave rows for later
 */
public record PlanFragment(
    int number,
    Pipeline pipeline,
    boolean isFirst,
    List<Binding> entry,
    List<Step> steps,
    List<NavigableSet<Integer>> liveAfter,
    int exit,
    int exitLevel,
    Optional<MaterializationPoint> materializationPoint) {

  /** The stores of improving values whose keys are restored in the order in which they came. */
  private static final Set<Store.Merge> KEEP_THEIR_ORDER =
      Set.of(Store.Merge.MIN, Store.Merge.MAX, Store.Merge.COUNT);

  /** The rows about to enter {@code step} may be parked under {@code channel}. */
  public record MaterializationPoint(int step, int channel) {}

  PlanFragment with(MaterializationPoint point) {
    return new PlanFragment(
        number, pipeline, isFirst, entry, steps, liveAfter, exit, exitLevel, Optional.of(point));
  }

  /** The first step that no cursor covers, or the number of steps if there is none. */
  int firstUnresumable(List<Store> stores) {
    int first = (int) steps.stream().takeWhile(step -> isResumable(step, stores)).count();
    return first < steps.size() && canEndACursor(first, stores) ? first + 1 : first;
  }

  /**
   * A join with improving values comes to the same keys again, though not to the same rows. That is
   * enough if no later step needs a cursor, since a value that has improved fires by itself.
   */
  private boolean canEndACursor(int step, List<Store> stores) {
    return steps.get(step) instanceof Step.ProbeStore probe
        && KEEP_THEIR_ORDER.contains(stores.get(probe.store()).merge())
        && !expandsFrom(step + 1);
  }

  boolean expandsFrom(int step) {
    return steps.stream().skip(step).anyMatch(OperatorChain::expands);
  }

  /** How many of the first steps a cursor covers; 0 if it would say nothing. */
  int resumableSteps(List<Store> stores) {
    int count = firstUnresumable(stores);
    return steps.subList(0, count).stream().anyMatch(OperatorChain::expands) ? count : 0;
  }

  /** A join with values that improve would not come to the same rows again. */
  private static boolean isResumable(Step step, List<Store> stores) {
    return switch (step) {
      case Step.ProbeStore probe -> stores.get(probe.store()).merge() == Store.Merge.SET;
      case Step.Aggregate aggregate ->
          aggregate.steps().stream()
              .allMatch(inner -> !(inner instanceof Step.ProbeStore) && isResumable(inner, stores));
      default -> true;
    };
  }

  /** The types of the columns that arrive. */
  List<Type> entryTypes() {
    return entry.stream().map(binding -> pipeline.registers().get(binding.register())).toList();
  }

  static List<Binding> inOrder(List<Integer> registers) {
    return IntStream.range(0, registers.size())
        .mapToObj(column -> new Binding(column, registers.get(column)))
        .toList();
  }

  /** The steps from this one on, for rows that arrive as {@code arrival} says. */
  PlanFragment from(int step, List<Binding> arrival) {
    int end = steps.size();
    return new PlanFragment(
        number,
        pipeline,
        false,
        arrival,
        steps.subList(step, end),
        liveAfter.subList(step, end),
        exit,
        exitLevel,
        Optional.empty());
  }
}
