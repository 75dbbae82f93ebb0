package org.accrete.engine.pipeline;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.accrete.base.columns.Symbols;
import org.accrete.base.columns.Type;
import org.accrete.engine.exchange.Outbox;
import org.accrete.engine.expression.Evaluator;
import org.accrete.language.plan.Binding;
import org.accrete.language.plan.Expression;
import org.accrete.language.plan.Step;
import org.jspecify.annotations.Nullable;

/**
 * One worker's operators for one {@link Segment}. It takes one batch of rows at a time, and moves
 * them depth first, a vector at a time, so that it never holds more than a vector for each step.
 */
public final class Chain {
  private final Segment segment;
  private final Outbox outbox;
  private final Symbols symbols;
  private final long[] joinedByPipeline;
  private final Vector entry;
  private final Operator[] operators;
  private final Vector[] outputs;
  private final boolean[] joins;
  private final boolean[] unfinished;
  private @Nullable Site site;
  private int depth = -1;

  /** The step before which rows are parked, if they are; otherwise past the last. */
  private int parkBefore;

  /** The chain adds what its probes produce to its pipeline's entry in {@code joinedByPipeline}. */
  public Chain(
      Segment segment, int vectorRows, Outbox outbox, Symbols symbols, long[] joinedByPipeline) {
    this.segment = segment;
    this.outbox = outbox;
    this.symbols = symbols;
    this.joinedByPipeline = joinedByPipeline;
    int length = segment.steps().size();
    entry = new Vector(segment.pipeline().registers().size(), vectorRows);
    operators = new Operator[length];
    outputs = new Vector[length];
    joins = new boolean[length];
    unfinished = new boolean[length];
    for (int at = 0; at < length; at++) {
      Step step = segment.steps().get(at);
      Vector input = at == 0 ? entry : outputs[at - 1];
      joins[at] =
          step instanceof Step.Probe
              || step instanceof Step.ProbeStore
              || step instanceof Step.Seek;
      boolean expands = joins[at] || step instanceof Step.Range || step instanceof Step.Miss;
      outputs[at] = expands ? input.sibling() : input;
      operators[at] = operator(step, input, outputs[at], segment.liveAfter().get(at));
    }
  }

  /** Takes a batch. The last one must be done. */
  public void start(long[][] columns, int count, Site where) {
    for (Binding binding : segment.entry()) {
      System.arraycopy(columns[binding.column()], 0, entry.register(binding.register()), 0, count);
    }
    entry.rows = count;
    site = where;
    parkBefore = operators.length;
    if (operators.length > 0) {
      depth = 0;
      operators[0].open(where);
    }
  }

  /** Counts rows that the source joined to make its own. */
  public void countJoined(int rows) {
    joinedByPipeline[segment.number()] += rows;
  }

  /** Gives up the rest of the batch. */
  public void abandon() {
    depth = -1;
  }

  /**
   * Has the rest of the batch go no further than the siding, if there is one. What the vector that
   * was past it had already led to is done twice.
   */
  public void divert() {
    segment
        .siding()
        .ifPresent(siding -> {
          parkBefore = siding.step();
          if (depth >= parkBefore) {
            depth = parkBefore - 1;
            park();
            retreat();
          }
        });
  }

  public boolean isDone() {
    return depth < 0;
  }

  /**
   * Works until the batch is done, the budget is spent or credit runs out. Returns the rows that it
   * handled, which is 0 only if it could do nothing.
   */
  public int run(int generation, int budgetRows) {
    Site here = site;
    int work = 0;
    while (here != null
        && depth >= 0
        && work < budgetRows
        && outbox.hasCredit(segment.exitLevel())) {
      unfinished[depth] = operators[depth].advance(here, generation);
      int rows = outputs[depth].rows;
      if (joins[depth]) {
        joinedByPipeline[segment.number()] += rows;
      }
      work += 1 + rows / 2 + operators[depth].effort();
      if (rows > 0 && depth + 1 < parkBefore) {
        operators[++depth].open(here);
      } else {
        if (rows > 0 && depth + 1 < operators.length) {
          park();
        }
        retreat();
      }
    }
    return work;
  }

  private void park() {
    Vector rows = outputs[depth];
    requireNonNull(site)
        .park(
            segment.siding().orElseThrow().channel(),
            rows.select(segment.liveAfter().get(depth)),
            rows.rows);
  }

  private void retreat() {
    while (depth >= 0 && !unfinished[depth]) {
      depth--;
    }
  }

  private Operator operator(
      Step step, Vector input, Vector output, NavigableSet<Integer> liveAfter) {
    List<Type> types = segment.pipeline().registers();
    NavigableSet<Integer> carried = new TreeSet<>(liveAfter);
    Blueprint.writes(step).forEach(carried::remove);
    return switch (step) {
      case Step.Probe probe -> {
        List<Binding> needed = live(probe.bindings(), liveAfter);
        TableSearch search = new TableSearch(probe.table(), probe.key(), types, input);
        yield new TableProbe(input, output, carried, search, needed);
      }
      case Step.Seek(long table, var key, Binding equal, var bindings) -> {
        List<Binding> needed = live(bindings, liveAfter);
        TableSearch search = new TableSearch(table, key, types, input);
        yield new GroupSeek(input, output, carried, search, equal, needed, true);
      }
      case Step.Miss(long table, var key, Binding equal) ->
          new GroupSeek(
              input,
              output,
              carried,
              new TableSearch(table, key, types, input),
              equal,
              List.of(),
              false);
      case Step.ProbeStore probe -> new StoreProbe(input, output, carried, probe);
      case Step.Range range ->
          new Enumeration(input, output, carried, range, types.get(range.register()));
      case Step.Exists exists ->
          exists(new TableSearch(exists.table(), exists.key(), types, input), input, exists);
      case Step.Compute compute ->
          calculation(input, compute.value(), input.register(compute.register()), false, liveAfter);
      case Step.Here here -> here(input, input.register(here.register()));
      case Step.Filter filter ->
          calculation(input, filter.test(), new long[input.capacity], true, liveAfter);
      case Step.Exchange _ -> send(segment.exit(), input, input.select(liveAfter));
      case Step.Emit emit -> send(emit.store(), input, input.select(emit.registers()));
    };
  }

  private static List<Binding> live(List<Binding> bindings, NavigableSet<Integer> registers) {
    return bindings.stream().filter(binding -> registers.contains(binding.register())).toList();
  }

  private Operator calculation(
      Vector vector,
      Expression expression,
      long[] result,
      boolean isTest,
      NavigableSet<Integer> live) {
    Evaluator evaluator = Evaluator.of(expression, symbols, vector.capacity);
    return new Calculation(vector, evaluator, result, isTest, segment.pipeline().rule(), live);
  }

  private static Operator exists(TableSearch search, Vector vector, Step.Exists step) {
    long[] result = vector.register(step.register());
    return (site, _) -> {
      search.run(site);
      search.markFound(result);
      return false;
    };
  }

  private static Operator here(Vector vector, long[] result) {
    return (site, _) -> {
      Arrays.fill(result, 0, vector.rows, site.number());
      return false;
    };
  }

  private Operator send(int channel, Vector vector, long[][] columns) {
    return (site, generation) -> {
      outbox.send(channel, columns, vector.rows, generation, site.number());
      return false;
    };
  }
}
