package org.accrete.runtime.pass;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.memory.LimitExceeded;
import org.accrete.core.memory.Reservation;
import org.accrete.core.memory.RowList;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Source;
import org.accrete.runtime.exchange.RowSender;
import org.accrete.runtime.operator.Accumulation;
import org.accrete.runtime.operator.FragmentedPlan;
import org.accrete.runtime.operator.OperatorChain;
import org.accrete.runtime.operator.PipelineCounters;
import org.accrete.runtime.operator.PlanFragment;
import org.accrete.runtime.partition.Partition;
import org.accrete.runtime.port.PipelineStats;
import org.accrete.runtime.port.StageOrder;
import org.accrete.runtime.schedule.SliceAggregator;
import org.accrete.runtime.schedule.SliceLimits;
import org.accrete.runtime.state.PendingFacts;
import org.accrete.runtime.state.ScratchBuffers;
import org.jspecify.annotations.Nullable;

/** Takes one task's rows through their rules, in bounded steps. */
final class RuleFeed implements AutoCloseable {
  private final Partition partition;
  private final StageOrder order;
  private final int partitions;
  private final RowSender out;
  private final PassContext context;
  private final ScratchBuffers scratch;
  private final SliceAggregator.Chains factory;
  private final LongConsumer heap;
  private final SymbolDictionary symbols;
  private final PipelineCounters counters;
  private final Reservation room;

  /** By number, the firing sources that have yet to be read to their end. */
  private final Deque<Integer> sources = new ArrayDeque<>();

  private final Deque<Accumulation> accumulations = new ArrayDeque<>();
  private final FragmentedPlan plan;
  private final long scannedRows;
  private List<OperatorChain> chains = List.of();
  private long[][] vector = {};

  /** Starts a chain on the rows in the vector. */
  private Consumer<OperatorChain> starter = _ -> {};

  private int started;
  private @Nullable SliceAggregator aggregator;
  private long readRows;

  /** For a task of this pass, in this partition. {@code heap} hears what its operators take. */
  RuleFeed(
      PassContext context,
      StageRuns stage,
      int pass,
      Partition partition,
      ScratchBuffers scratch,
      SymbolDictionary symbols,
      RowSender out,
      LongConsumer heap) {
    this.context = context;
    this.partition = partition;
    this.scratch = scratch;
    this.symbols = symbols;
    this.out = out;
    this.heap = heap;
    order = stage.order;
    partitions = stage.partitions;
    plan = stage.graph.fragmented();
    counters = new PipelineCounters(order.plan().pipelines().size(), context.scheduler()::nanos);
    room = scratch.memory.reserve();
    factory =
        (fragment, sink, window) ->
            new OperatorChain(
                order.plan(),
                fragment,
                scratch.vectorRows(),
                sink,
                symbols,
                counters,
                heap,
                window);
    if (pass == stage.graph.scan()) {
      accumulations.addAll(plan.accumulations());
      IntStream.range(0, plan.firingSources().size())
          .filter(each -> !(plan.firingSources().get(each).source() instanceof Source.Fired))
          .forEach(sources::add);
    } else {
      open(
          List.of(requireNonNull(plan.fragmentsByExchange().get(pass))),
          stage.graph.types(pass).size());
    }
    scannedRows = partition.pending();
  }

  private void open(List<PlanFragment> fragments, int width) {
    int rows = scratch.vectorRows();
    chains =
        fragments.stream()
            .map(each -> new OperatorChain(order.plan(), each, rows, out, symbols, counters, heap))
            .toList();
    started = chains.size();
    vector = new long[width][rows];
  }

  /** For a task of an exchange, while it {@link #isIdle}: begins on so many rows from this one. */
  void begin(RowList rows, int first, int count) {
    rows.read(first, count, vector);
    starter = chain -> chain.start(vector, count, partition);
    started = 0;
  }

  /** Whether it has done all that it can. A scan is then at its end. */
  boolean isIdle() {
    return !hasVector() && sources.isEmpty() && accumulations.isEmpty();
  }

  private boolean hasVector() {
    return started < chains.size() || (started > 0 && !chains.getLast().isDone());
  }

  /** Does some work, unless it {@link #isIdle}, and says how much. */
  int run(int budgetRows) {
    if (started > 0 && !chains.get(started - 1).isDone()) {
      return chains.get(started - 1).run(out.generation(), budgetRows);
    } else if (started < chains.size()) {
      starter.accept(chains.get(started++));
      return 0;
    }
    return sources.isEmpty() ? aggregate(budgetRows) : scan();
  }

  private int scan() {
    PendingFacts pending = partition.firingSources().get(sources.getFirst());
    pending.fired(out.generation());
    if (pending.count() == 0) {
      chains.forEach(OperatorChain::release);
      open(List.of(), 0);
      sources.removeFirst();
      return 0;
    } else if (chains.isEmpty()) {
      FragmentedPlan.FiringSource source = plan.firingSources().get(sources.getFirst());
      open(
          source.fragments(),
          source.source().bindings().stream().mapToInt(Binding::column).max().orElse(-1) + 1);
    }
    int count = pending.take(scratch.vectorRows(), vector);
    starter = chain -> chain.start(vector, count, partition, pending);
    started = 0;
    readRows += count;
    return count / 2;
  }

  private int aggregate(int budgetRows) {
    if (aggregator == null) {
      aggregator =
          new SliceAggregator(
              accumulations.getFirst(),
              partitions,
              factory,
              scratch,
              SliceLimits.of(context.limits()),
              room,
              heap,
              context.scheduler()::nanos);
      aggregator.beginEpoch(List.of(partition), order);
    }
    int work = aggregator.run(budgetRows, List.of(partition), out);
    aggregator.dropSentSlices();
    if (partition.hubs(Long.MAX_VALUE).findAny().isPresent()) {
      throw new LimitExceeded("one key has too many rows to be counted where it lies");
    } else if (work == 0) {
      readRows += aggregator.rowsRead();
      aggregator.close();
      aggregator = null;
      accumulations.removeFirst();
    }
    return work;
  }

  /** How much of a scan is done, from 0 to 1. */
  double done() {
    long rows = readRows + (aggregator == null ? 0 : aggregator.rowsRead());
    return Math.min(1, rows / (scannedRows + 1.0));
  }

  List<PipelineStats> stats() {
    return counters.stats();
  }

  @Override
  public void close() {
    if (aggregator != null) {
      aggregator.close();
    }
    room.close();
  }
}
