package org.accrete.runtime.operator;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.runtime.exchange.RowSender;
import org.accrete.runtime.expression.ExpressionEvaluator;
import org.accrete.runtime.state.FiringMarks;
import org.accrete.runtime.state.PendingFacts;
import org.jspecify.annotations.Nullable;

/**
 * One worker's operators for one {@link PlanFragment}. It takes one batch of rows at a time, and
 * moves them depth first, a vector at a time, so that it never holds more than a vector for each
 * step.
 */
public final class OperatorChain {
  private final StagePlan plan;
  private final PlanFragment fragment;
  private final RowSender outbox;
  private final SymbolDictionary symbols;
  private final PipelineCounters counters;
  private final LongConsumer beforeGrowth;
  private long chargedBytes;
  private final RowVector entry;
  private final OperatorStack stack;
  private final boolean[] joins;
  private final DeferredColumns deferred;
  private final @Nullable ScanWindow window;

  /** How many of the first steps can be resumed from a cursor. */
  private final int resumable;

  private final boolean beginsWithKeyedProbe;

  private @Nullable PartitionContext partition;

  /** {@code beforeGrowth} hears roughly how much heap each operator is about to take. */
  public OperatorChain(
      StagePlan plan,
      PlanFragment fragment,
      int vectorRows,
      RowSender outbox,
      SymbolDictionary symbols,
      PipelineCounters counters,
      LongConsumer beforeGrowth) {
    this(plan, fragment, vectorRows, outbox, symbols, counters, beforeGrowth, null);
  }

  /** With a window, for a fragment that accumulates. */
  public OperatorChain(
      StagePlan plan,
      PlanFragment fragment,
      int vectorRows,
      RowSender outbox,
      SymbolDictionary symbols,
      PipelineCounters counters,
      LongConsumer beforeGrowth,
      @Nullable ScanWindow window) {
    this.window = window;
    this.plan = plan;
    this.fragment = fragment;
    this.outbox = outbox;
    this.symbols = symbols;
    this.counters = counters;
    this.beforeGrowth =
        bytes -> {
          chargedBytes += bytes;
          beforeGrowth.accept(bytes);
        };
    int length = fragment.steps().size();
    deferred = new DeferredColumns(fragment, vectorRows);
    entry = new RowVector(fragment.pipeline().registers().size(), vectorRows);
    resumable = fragment.resumableSteps(plan.stores());
    beginsWithKeyedProbe = fragment.beginsWithKeyedProbe(plan);
    joins = new boolean[length];
    List<VectorOperator> operators = new ArrayList<>();
    List<RowVector> outputs = new ArrayList<>();
    for (int at = 0; at < length; at++) {
      Step step = fragment.steps().get(at);
      RowVector input = at == 0 ? entry : outputs.getLast();
      joins[at] = isJoin(step);
      boolean expands = expands(step);
      boolean copies = expands || at == 0 || at == length - 1;
      int arrays = 2 + (copies ? fragment.liveAfter().get(at).size() : 0);
      this.beforeGrowth.accept((long) arrays * vectorRows * Long.BYTES);
      outputs.add(expands ? input.sibling() : input);
      operators.add(operator(step, input, outputs.getLast(), fragment.liveAfter().get(at)));
    }
    stack = new OperatorStack(operators, outputs);
  }

  /** Takes the facts that were last taken from the source, which may have left columns out. */
  public void start(long[][] columns, int count, PartitionContext where, PendingFacts source) {
    deferred.begin(source);
    entry.keyedSource = beginsWithKeyedProbe ? source : null;
    start(columns, count, where);
  }

  /** Takes a batch. The last one must be done. */
  public void start(long[][] columns, int count, PartitionContext where) {
    for (Binding binding : fragment.entry()) {
      long[] values = deferred.has(binding) ? deferred.places() : columns[binding.column()];
      System.arraycopy(values, 0, entry.register(binding.register()), 0, count);
    }
    entry.rows = count;
    partition = where;
    stack.open(where);
  }

  /** Takes at most a vector of its window's rows. */
  public void startInWindow(int from, int count, PartitionContext where) {
    long[][] columns = requireNonNull(window).columns();
    for (Binding binding : fragment.entry()) {
      System.arraycopy(
          columns[binding.column()], from, entry.register(binding.register()), 0, count);
    }
    entry.rows = count;
    partition = where;
    stack.open(where);
  }

  /** All that a source's chains read of the one fact last taken. */
  public static FiringMarks.Values describe(
      List<OperatorChain> chains, long[][] fact, PendingFacts source) {
    Cursor values = new Cursor();
    Set<Integer> columns = new HashSet<>();
    for (OperatorChain chain : chains) {
      List<Type> types = chain.fragment.pipeline().registers();
      for (Binding binding : chain.fragment.entry()) {
        if (columns.add(binding.column())) {
          if (chain.deferred.has(binding)) {
            source.readDeferred(binding.column(), fact[binding.column()]);
          }
          values.put(fact[binding.column()][0], types.get(binding.register()) == Type.SYMBOL);
        }
      }
    }
    return values.export();
  }

  /** How far the batch has got, if it could be resumed from there. */
  public Optional<FiringMarks.Values> cursor() {
    if (resumable == 0 || isDone()) {
      return Optional.empty();
    }
    Cursor cursor = new Cursor();
    stack.save(cursor, resumable);
    return Optional.of(cursor.export());
  }

  /** Directly after a start with the same rows: skips what came before the {@link #cursor}. */
  public void resume(FiringMarks.Values cursor, int generation) {
    stack.restore(
        Cursor.of(cursor),
        requireNonNull(partition),
        generation,
        () -> deferred.fillAfter(stack.depth(), stack.output()));
  }

  private void countJoined(int rows) {
    counters.joined[fragment.number()] += rows;
  }

  /** Gives back the heap that it was charged. It must not be used again. */
  public void release() {
    beforeGrowth.accept(-chargedBytes);
  }

  /** Gives up the rest of the batch. */
  public void abandon() {
    stack.abandon();
  }

  public boolean isDone() {
    return stack.depth() < 0;
  }

  /**
   * Works until the batch is done, the budget is spent or credit runs out. Returns the rows that it
   * handled, which is 0 only if it could do nothing.
   */
  public int run(int generation, int budgetRows) {
    PartitionContext here = partition;
    int work = 0;
    long startNanos = counters.clock.getAsLong();
    long symbolBytesBefore = SymbolDictionary.bytesAddedByThisThread();
    while (here != null
        && !isDone()
        && work < budgetRows
        && outbox.hasCredit(fragment.exitLevel())) {
      int depth = stack.depth();
      int rows = stack.advance(here, generation);
      if (rows > 0) {
        deferred.fillAfter(depth, stack.output());
      }
      if (joins[depth]) {
        counters.joined[fragment.number()] += rows;
      } else if (fragment.steps().get(depth) instanceof Step.Emit
          || (window != null && stack.isAtLast())) {
        counters.derived[fragment.number()] += rows;
      }
      work += 1 + rows / 2 + stack.operator().effort();
      if (rows > 0 && !stack.isAtLast()) {
        stack.descend(here);
      } else {
        stack.backtrack();
      }
    }
    counters.nanos[fragment.number()] += counters.clock.getAsLong() - startNanos;
    long symbolBytes = SymbolDictionary.bytesAddedByThisThread() - symbolBytesBefore;
    if (symbolBytes > 0) {
      requireNonNull(here).chargeSymbols(symbolBytes);
    }
    return work;
  }

  private VectorOperator operator(
      Step step, RowVector input, RowVector output, NavigableSet<Integer> liveAfter) {
    List<Type> types = fragment.pipeline().registers();
    NavigableSet<Integer> carried = new TreeSet<>(liveAfter);
    RegisterLiveness.writes(step).forEach(carried::remove);
    return switch (step) {
      case Step.Probe probe -> {
        List<Binding> needed = live(probe.bindings(), liveAfter);
        IndexLookup search = lookup(probe.table(), probe.key(), input);
        yield new IndexJoin(
            input,
            output,
            carried,
            search,
            needed,
            GroupOrder.narrowing(probe, needed, fragment, plan));
      }
      case Step.Seek(long table, var key, Binding equal, var bindings) ->
          seek(
              new Step.Seek(table, key, equal, live(bindings, liveAfter)),
              true,
              input,
              output,
              carried);
      case Step.AntiSeek(long table, var key, Binding equal) ->
          seek(new Step.Seek(table, key, equal, List.of()), false, input, output, carried);
      case Step.ProbeOneOf oneOf -> probeOneOf(oneOf, input, output, carried, liveAfter);
      case Step.Count count -> count(lookup(count.table(), count.key(), input), input, count);
      case Step.Select select -> select(select, input);
      case Step.ProbeStore probe ->
          new StoreJoin(input, output, carried, probe, plan.stores().get(probe.store()));
      case Step.Range range ->
          new RangeOperator(input, output, carried, range, types.get(range.register()));
      case Step.Exists exists -> exists(lookup(exists.table(), exists.key(), input), input, exists);
      case Step.Compute compute ->
          calculation(input, compute.value(), input.register(compute.register()), false, liveAfter);
      case Step.Aggregate aggregate -> aggregation(aggregate, input, output, carried);
      case Step.PartitionNumber partitionNumber ->
          here(input, input.register(partitionNumber.register()));
      case Step.Filter filter ->
          calculation(input, filter.test(), new long[input.capacity], true, liveAfter);
      case Step.DropBeaten drop -> new SeedFilter(input, drop, fragment.pipeline(), liveAfter);
      case Step.Exchange _ -> send(fragment.exit(), input, input.select(liveAfter));
      case Step.Emit emit -> send(emit.store(), input, input.select(emit.registers()));
      case Step.Accumulate(int store, var registers) -> send(store, input, input.select(registers));
    };
  }

  private VectorOperator seek(
      Step.Seek step, boolean joins, RowVector input, RowVector output, Set<Integer> carried) {
    IndexLookup search = lookup(step.table(), step.key(), input);
    VectorOperator ordinary =
        new GroupHashJoin(input, output, carried, search, step.equal(), step.bindings(), joins);
    if (joins && GroupOrder.isBy(step.equal().column(), plan.input(step.table()))) {
      long[] wanted = input.register(step.equal().register());
      IndexJoin bySearching =
          new IndexJoin(
              input,
              output,
              carried,
              search,
              step.bindings(),
              matches -> matches.keepEqual(wanted));
      ordinary = new SeekOperator(input, step, ordinary, bySearching);
    }
    return window != null && fragment.seeksScannedKey(step, plan)
        ? new WindowJoin(input, output, carried, window, step, joins, ordinary)
        : ordinary;
  }

  private static boolean isJoin(Step step) {
    return step instanceof Step.Probe
        || step instanceof Step.ProbeStore
        || step instanceof Step.ProbeOneOf
        || step instanceof Step.Seek;
  }

  /** Whether the step needs a vector of its own for its output. */
  static boolean expands(Step step) {
    return isJoin(step)
        || step instanceof Step.Range
        || step instanceof Step.AntiSeek
        || step instanceof Step.Aggregate;
  }

  private VectorOperator probeOneOf(
      Step.ProbeOneOf step,
      RowVector input,
      RowVector output,
      NavigableSet<Integer> carried,
      NavigableSet<Integer> liveAfter) {
    NavigableSet<Integer> needed = new TreeSet<>(carried);
    needed.addAll(RegisterLiveness.reads(step));
    RowVector chosen = input.sibling();
    List<VectorOperator> cases = new ArrayList<>();
    for (Step.Probe probe : step.probes()) {
      beforeGrowth.accept((2L + needed.size()) * input.capacity * Long.BYTES);
      VectorOperator join = operator(probe, chosen, output, liveAfter);
      cases.add(new CaseOperator(input, step.choice(), cases.size(), needed, chosen, join));
    }
    return UnionAllOperator.of(cases);
  }

  private VectorOperator aggregation(
      Step.Aggregate step, RowVector vector, RowVector output, NavigableSet<Integer> carried) {
    List<NavigableSet<Integer>> live =
        RegisterLiveness.liveAfterEach(
            step.steps(), withKeyNumber(List.of(step.row(), step.value())));
    List<RowVector> vectors = new ArrayList<>(List.of(vector.sibling()));
    List<VectorOperator> inner = new ArrayList<>();
    for (Step each : step.steps()) {
      NavigableSet<Integer> after = live.get(inner.size());
      beforeGrowth.accept((2L + after.size()) * vector.capacity * Long.BYTES);
      RowVector input = vectors.getLast();
      vectors.add(expands(each) ? input.sibling() : input);
      inner.add(operator(each, input, vectors.getLast(), after));
    }
    BiConsumer<Step, Integer> counting = (each, rows) -> countJoined(isJoin(each) ? rows : 0);
    return new AggregateOperator(
        step,
        vector,
        output,
        carried,
        new AggregateOperator.Inner(
            withKeyNumber(RegisterLiveness.reads(step)), vectors, inner, counting),
        fragment.pipeline(),
        symbols);
  }

  /** See {@link Accumulation}. */
  private List<Integer> withKeyNumber(List<Integer> registers) {
    return window == null
        ? registers
        : Accumulation.plus(registers, fragment.pipeline().registers().size() - 1);
  }

  private static List<Binding> live(List<Binding> bindings, NavigableSet<Integer> registers) {
    return bindings.stream().filter(binding -> registers.contains(binding.register())).toList();
  }

  private VectorOperator calculation(
      RowVector vector,
      Expression expression,
      long[] result,
      boolean isTest,
      NavigableSet<Integer> live) {
    ExpressionEvaluator evaluator = ExpressionEvaluator.of(expression, symbols, vector.capacity);
    beforeGrowth.accept(evaluator.heapBytes());
    return new ExpressionOperator(
        vector, evaluator, result, isTest, fragment.pipeline().rule(), live);
  }

  private IndexLookup lookup(long table, List<Integer> key, RowVector input) {
    return new IndexLookup(table, key, fragment.pipeline().registers(), input);
  }

  private static VectorOperator exists(IndexLookup search, RowVector vector, Step.Exists step) {
    long[] result = vector.register(step.register());
    return (partition, _) -> {
      Arrays.fill(result, 0, vector.rows, 0);
      search.run(partition);
      search.markFound(result);
      return false;
    };
  }

  private static VectorOperator count(IndexLookup search, RowVector vector, Step.Count step) {
    long[] result = vector.register(step.register());
    return (partition, _) -> {
      Arrays.fill(result, 0, vector.rows, 0);
      search.addGroupSizes(partition, result);
      return false;
    };
  }

  private static VectorOperator select(Step.Select step, RowVector vector) {
    long[] choices = vector.register(step.choice());
    long[][] options = vector.select(step.options());
    long[] result = vector.register(step.register());
    return (_, _) -> {
      for (int row = 0; row < vector.rows; row++) {
        result[row] = options[(int) choices[row]][row];
      }
      return false;
    };
  }

  private static VectorOperator here(RowVector vector, long[] result) {
    return (partition, _) -> {
      Arrays.fill(result, 0, vector.rows, partition.number());
      return false;
    };
  }

  private VectorOperator send(int channel, RowVector vector, long[][] columns) {
    return (partition, generation) -> {
      outbox.send(channel, columns, vector.rows, generation, partition.number());
      return false;
    };
  }
}
