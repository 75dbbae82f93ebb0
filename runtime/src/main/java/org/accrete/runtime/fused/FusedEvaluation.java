package org.accrete.runtime.fused;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.accrete.core.columns.Digest;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.RowList;
import org.accrete.core.plan.FusedPlan;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Window;
import org.accrete.core.rows.Ordering;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RunContext;
import org.accrete.core.usage.ResourceUsage;
import org.accrete.runtime.exchange.RowSender;
import org.accrete.runtime.operator.FusedFragments;
import org.accrete.runtime.operator.OperatorChain;
import org.accrete.runtime.operator.PipelineCounters;
import org.accrete.runtime.operator.PlanFragment;
import org.accrete.runtime.output.RunningTotals;
import org.accrete.runtime.output.WindowSorter;
import org.accrete.runtime.port.FusedOutcome;
import org.accrete.runtime.port.StageUsage;
import org.accrete.runtime.state.PendingFacts;
import org.accrete.runtime.state.ScratchBuffers;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a fused plan, level by level, with the operators and stores that stages use. It knows
 * nothing of other nodes: when it can do no more, its {@link #fetchedKeys} say what it waits for.
 *
 * <p>A level is at its fixpoint when no fact is pending and no row waits. Only then does the next
 * begin, so a negation or an aggregate always reads a finished relation.
 */
final class FusedEvaluation implements RowSender, AutoCloseable {
  /**
   * Operators are made for each query, and longer vectors would cost more to clear than they save.
   */
  private static final int MOST_VECTOR_ROWS = 256;

  /** Looking at so many waiting rows is a unit of work. */
  private static final int WAITING_ROWS_PER_WORK = 8;

  /** Of all the answers together, which pass through the leader's heap. */
  private static final int MOST_ANSWER_BYTES = 1 << 20;

  private static final int GENERATION = 1;

  /** Rows for a fragment, which is numbered among the starts and then the continuations. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Task(int fragment, long[][] columns, int rows) {}

  private final FusedFragments fragments;
  private final FusedPlan plan;
  private final FusedBudget budget;
  private final Memory memory;
  private final SymbolDictionary symbols;
  private final ScratchBuffers scratch;
  private final FusedPartition partition;
  private final PipelineCounters counters;
  private final Map<Integer, FetchedKeys> keysByStore = new TreeMap<>();
  private final @Nullable OperatorChain[] chains;
  private final Queue<Task> tasks = new ArrayDeque<>();

  /** By store, the pipelines of this level that its facts start. Stores take turns to fire. */
  private final SequencedMap<Integer, List<Integer>> firing = new LinkedHashMap<>();

  private final long[][] fired;
  private final int lastLevel;
  private int level = -1;
  private @Nullable OperatorChain running;

  FusedEvaluation(FusedFragments fragments, FusedBudget budget, FusedContext context) {
    this.fragments = fragments;
    this.budget = budget;
    plan = fragments.plan();
    memory = context.memory();
    symbols = new SymbolDictionary(budget::takeHeap);
    scratch =
        new ScratchBuffers(
            context.memory(), symbols, Math.min(MOST_VECTOR_ROWS, context.limits().vectorRows()));
    partition = new FusedPartition(plan, scratch, budget);
    counters = new PipelineCounters(fragments.starts().size(), context.scheduler()::nanos);
    chains = new OperatorChain[fragments.starts().size() + fragments.continuations().size()];
    List<Store> stores = plan.stage().stores();
    for (FusedPlan.Fetch fetch : plan.fetches()) {
      if (fetch instanceof FusedPlan.ByKey byKey) {
        keysByStore.put(
            fetch.store(),
            new FetchedKeys(byKey, stores.get(fetch.store()), scratch, symbols, this::resume));
      }
    }
    int widest = stores.stream().mapToInt(store -> store.types().size()).max().orElse(0);
    fired = new long[widest][scratch.vectorRows()];
    lastLevel =
        Stream.concat(plan.levels().stream(), plan.totals().stream().map(FusedPlan.Totals::level))
            .reduce(0, Math::max);
  }

  SymbolDictionary symbols() {
    return symbols;
  }

  Collection<FetchedKeys> fetchedKeys() {
    return keysByStore.values();
  }

  /** Adds rows that were given or fetched. Their symbols must be of {@link #symbols}. */
  void add(int store, RowBlock rows) {
    partition.merge(store, rows.columns(), rows.rows());
  }

  /** Does about so much work. Returns false if it stopped because there was nothing to do. */
  boolean advance(int amount) {
    long until = budget.work() + amount;
    keysByStore.values().forEach(keys -> budget.worked(keys.release() / WAITING_ROWS_PER_WORK));
    while (budget.work() < until) {
      if (running != null && !running.isDone()) {
        budget.worked(running.run(GENERATION, (int) (until - budget.work())));
      } else if (!tasks.isEmpty()) {
        Task task = tasks.remove();
        running = chain(task.fragment);
        running.start(task.columns, task.rows, partition);
      } else if (!fire() && !beginNextLevel()) {
        return false;
      }
    }
    return true;
  }

  /** Once there is nothing to do: whether that is for lack of rows, and not the end. */
  boolean isWaiting() {
    return keysByStore.values().stream().anyMatch(FetchedKeys::isAwaited);
  }

  FusedOutcome.Answered answer(ResourceUsage resources) {
    Map<String, FusedOutcome.Relation> answers = new LinkedHashMap<>();
    long bytes = 0;
    for (Map.Entry<String, Integer> answer : plan.answers().entrySet()) {
      RowBlock rows =
          rowsOf(answer.getValue(), plan.orders().getOrDefault(answer.getKey(), Ordering.NONE));
      requireSmallAnswer(bytes + rows.textBytes());
      byte[] block = rows.encode();
      bytes += block.length;
      answers.put(answer.getKey(), new FusedOutcome.Relation(block, rows.rows(), Digest.of(rows)));
    }
    requireSmallAnswer(bytes);
    return new FusedOutcome.Answered(
        answers,
        counters.stats(),
        partition.rowsByStore(),
        new StageUsage(
            budget.work(), budget.work(), partition.factBytes(), budget.roundTrips(), resources));
  }

  private static void requireSmallAnswer(long bytes) {
    if (bytes > MOST_ANSWER_BYTES) {
      throw GivenUp.because("its answer is too large");
    }
  }

  private RowBlock rowsOf(int store, Ordering order) {
    int rows = partition.store(store).facts().size();
    long[][] columns = columnsOf(store, new Window.Sort(order.keys()));
    return new RowBlock(
        plan.stage().stores().get(store).readTypes(),
        columns,
        order.isLimited() ? keepFirst(columns, rows, order) : rows,
        symbols);
  }

  /** A store's rows, in the window's order if it has one. */
  private long[][] columnsOf(int store, Window window) {
    RowList facts = partition.store(store).facts();
    List<Type> types = plan.stage().stores().get(store).readTypes();
    budget.takeHeap((long) types.size() * facts.size() * Long.BYTES);
    long[][] columns = new long[types.size()][facts.size()];
    if ((window.order().isEmpty() && window.groupColumns() == 0) || facts.size() == 0) {
      RowCursor.of(facts).fill(columns, 0, facts.size());
    } else {
      try (WindowSorter sorter = new WindowSorter(types, window, new RunContext(memory, symbols))) {
        sorter.sorted(RowCursor.of(facts)).fill(columns, 0, facts.size());
      }
    }
    return columns;
  }

  /** {@link RunningTotals} reads each group's start from a further column, which here is all 0. */
  private void addTotals(FusedPlan.Totals totals) {
    Window.RunningTotal window = totals.window();
    int rows = partition.store(totals.rows()).facts().size();
    budget.worked(rows);
    long[][] columns = columnsOf(totals.rows(), window);
    List<long[]> withStarts = new ArrayList<>(List.of(columns));
    withStarts.add(window.groupColumns(), new long[rows]);
    new RunningTotals(
            new Window.RunningTotal(window.groupColumns() + 1, List.of(), window.limit(), false),
            (_, kept) -> partition.merge(totals.results(), columns, kept))
        .add(withStarts.toArray(long[][]::new), rows);
  }

  /** Moves the first rows of each group to the front, and says how many there are. */
  private static int keepFirst(long[][] columns, int rows, Ordering order) {
    Map<List<Long>, Long> seen = new HashMap<>();
    int kept = 0;
    for (int at = 0; at < rows; at++) {
      int row = at;
      if (seen.merge(
              order.per().stream().map(column -> columns[column][row]).toList(), 1L, Long::sum)
          <= order.limit()) {
        for (long[] column : columns) {
          column[kept] = column[row];
        }
        kept++;
      }
    }
    return kept;
  }

  @Override
  public boolean hasCredit(int creditLevel) {
    return true;
  }

  @Override
  public void send(int channel, long[][] columns, int count, int cause, int from) {
    int number = channel - plan.stage().stores().size();
    if (number < 0) {
      partition.merge(channel, columns, count);
      return;
    }
    FusedFragments.Continuation next = fragments.continuations().get(number);
    FetchedKeys keys = keysByStore.get(next.fetch().store());
    if (keys == null) {
      throw new GivenUp(new FusedOutcome.LacksIndex(next.fetch().store()));
    }
    budget.hold((long) count * columns.length);
    keys.add(number, columns, count, next.key());
  }

  private void resume(FetchedKeys.Waiting rows) {
    budget.hold(-rows.values());
    tasks.add(
        new Task(fragments.starts().size() + rows.continuation(), rows.columns(), rows.rows()));
  }

  /** No task is left, so the last facts that were fired are no longer needed. */
  private boolean fire() {
    for (int turn = 0; turn < firing.size(); turn++) {
      Map.Entry<Integer, List<Integer>> next = firing.pollFirstEntry();
      firing.putLast(next.getKey(), next.getValue());
      PendingFacts pending = partition.store(next.getKey()).pending();
      if (pending.count() > 0) {
        int count = pending.take(scratch.vectorRows(), fired);
        pending.fired(GENERATION);
        budget.worked(1);
        if (count > 0) {
          next.getValue().forEach(pipeline -> tasks.add(new Task(pipeline, fired, count)));
        }
        return true;
      }
    }
    return false;
  }

  private boolean beginNextLevel() {
    if (level == lastLevel || isWaiting()) {
      return false;
    }
    level++;
    plan.totals().stream().filter(each -> each.level() == level).forEach(this::addTotals);
    firing.clear();
    for (PlanFragment start : fragments.starts()) {
      if (plan.levels().get(start.number()) != level) {
        continue;
      }
      if (start.pipeline().source() instanceof Source.Fired source) {
        firing.computeIfAbsent(source.store(), _ -> new ArrayList<>()).add(start.number());
      } else {
        tasks.add(new Task(start.number(), fired, 1));
      }
    }
    return true;
  }

  private OperatorChain chain(int number) {
    OperatorChain chain = chains[number];
    if (chain == null) {
      int starts = fragments.starts().size();
      PlanFragment fragment =
          number < starts
              ? fragments.starts().get(number)
              : fragments.continuations().get(number - starts).fragment();
      chain =
          new OperatorChain(
              plan.stage(),
              fragment,
              scratch.vectorRows(),
              this,
              symbols,
              counters,
              budget::takeHeap);
      chains[number] = chain;
    }
    return chain;
  }

  @Override
  public void close() {
    partition.close();
    keysByStore.values().forEach(FetchedKeys::close);
  }
}
