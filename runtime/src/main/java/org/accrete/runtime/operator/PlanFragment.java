package org.accrete.runtime.operator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Step;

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
 * @param rangeSplit where it may leave the rest of a range for later, in pieces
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
    Optional<MaterializationPoint> materializationPoint,
    Optional<RangeSplit> rangeSplit) {

  /** The rows about to enter {@code step} may be parked under {@code channel}. */
  public record MaterializationPoint(int step, int channel) {}

  /**
   * What the range at {@code step} has yet to list may be parked under {@code channel}. Each piece
   * is a row of the {@code carried} registers, its start and its end.
   */
  public record RangeSplit(int step, int channel, List<Integer> carried) {}

  PlanFragment with(Optional<MaterializationPoint> point, Optional<RangeSplit> split) {
    return new PlanFragment(
        number, pipeline, isFirst, entry, steps, liveAfter, exit, exitLevel, point, split);
  }

  /** Whether its rows are pieces of a range, which it may split further. */
  public boolean listsPieces(int channel) {
    return rangeSplit.filter(split -> split.channel() == channel).isPresent();
  }

  /** The steps from its range on, for the pieces. Two further registers hold their bounds. */
  PlanFragment forPieces() {
    RangeSplit split = rangeSplit.orElseThrow();
    Step.Range range = (Step.Range) steps.get(split.step());
    List<Type> registers = new ArrayList<>(pipeline.registers());
    int start = registers.size();
    registers.addAll(Collections.nCopies(2, registers.get(range.register())));
    List<Step> rest = new ArrayList<>(steps.subList(split.step(), steps.size()));
    rest.set(0, new Step.Range(range.register(), start, start + 1, range.step()));
    return new PlanFragment(
        number,
        new Pipeline(pipeline.rule(), registers, pipeline.source(), pipeline.steps()),
        false,
        inOrder(Stream.concat(split.carried().stream(), Stream.of(start, start + 1)).toList()),
        rest,
        liveAfter.subList(split.step(), steps.size()),
        exit,
        exitLevel,
        materializationPoint.map(
            point -> new MaterializationPoint(point.step() - split.step(), point.channel())),
        Optional.of(new RangeSplit(0, split.channel(), split.carried())));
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
        Optional.empty(),
        Optional.empty());
  }
}
