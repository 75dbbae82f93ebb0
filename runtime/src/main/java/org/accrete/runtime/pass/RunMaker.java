package org.accrete.runtime.pass;

import static java.util.Objects.requireNonNull;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;
import org.accrete.core.env.FutureLists;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.memory.LimitExceeded;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.table.Part;
import org.accrete.core.table.TableFile;
import org.accrete.runtime.components.BroadcastTables;
import org.accrete.runtime.components.RecentComponents;
import org.accrete.runtime.exchange.RowRouter;
import org.accrete.runtime.partition.Partition;
import org.accrete.runtime.port.PassOrder;
import org.accrete.runtime.port.PassTask;
import org.accrete.runtime.port.PipelineStats;
import org.accrete.runtime.port.RuntimeLimits;
import org.accrete.runtime.state.ScratchBuffers;
import org.jspecify.annotations.Nullable;

/**
 * An attempt that evaluates rules in one partition, on its tables or on the rows that an exchange
 * brings it. It leaves a {@link GroupedRun} on this node for each later pass.
 *
 * <p>Attempts need not agree byte for byte. A later task takes all of its rows from some one
 * attempt, and perhaps some from others, and merging a row twice changes nothing. That holds for a
 * partial count too, since it names its {@link org.accrete.runtime.state.Slice}.
 */
final class RunMaker extends TaskAttempt {
  /** The buffers of all the workers' tasks take this fraction of the heap. */
  private static final int HEAP_TO_BUFFERS = 16;

  /** A task may leave so many times its share of the stage's quota. */
  private static final int SHARES_OF_QUOTA = 8;

  /** The share of a scan's time that goes on reading. */
  private static final double READING_SHARE = 0.9;

  private final StageRuns stage;
  private final int number;
  private final HeapBudget.Account heap;

  /** Rows that have been pulled, and wait for their rules. */
  private final Rows pulled;

  private final Map<Integer, GroupedRunWriter> writers = new TreeMap<>();
  private @Nullable Partition partition;
  private @Nullable RowRouter router;
  private @Nullable RuleFeed feed;
  private int fedRows;
  private long madeSymbolBytes;

  RunMaker(Workshop workshop, PassOrder pass, PassTask task, StageRuns stage) {
    super(workshop, pass, task, workshop.context().memory().ofAnalyst(pass.analyst()).child());
    this.stage = stage;
    number = stage.passOf(task.table());
    heap = context.heap().open(pass.analyst());
    pulled = new Rows(runs.memory(), pass.schema().width());
    // Mapping a file takes another thread, and would otherwise be noticed only at the next tick.
    List<Part> parts = stage.order.inputs().values().stream().flatMap(this::own).toList();
    var _ =
        FutureLists.allOf(parts.stream().map(context.storage()::openLocal).toList())
            .thenRun(this::wake);
  }

  private Stream<Part> own(List<Part> parts) {
    return parts.stream().filter(part -> part.partitionAmong(stage.partitions) == task.partition());
  }

  private boolean scans() {
    return number == stage.graph.scan();
  }

  @Override
  boolean isBusy() {
    return feed != null && (scans() || hasPulledAll() || !feed.isIdle() || pulled.size() > 0);
  }

  @Override
  int work() {
    if (feed == null) {
      open();
    }
    RuleFeed rules = feed;
    if (rules == null) {
      noteStarved();
      return 0;
    } else if (!rules.isIdle() || pulled.size() > 0) {
      return evaluate(rules);
    } else if (!scans() && !hasPulledAll()) {
      return pull(pulled::append, 1);
    }
    keepRuns(rules);
    return 0;
  }

  /** Asking for a part that this node lacks has it fetched, so it asks for all. */
  private void open() {
    Map<Long, List<TableFile>> files = new HashMap<>();
    boolean whole = true;
    for (Map.Entry<Long, List<Part>> table : stage.order.inputs().entrySet()) {
      List<TableFile> opened = new ArrayList<>();
      files.put(table.getKey(), opened);
      for (Part part : own(table.getValue()).toList()) {
        Optional<MemorySegment> bytes = context.storage().open(part);
        bytes.ifPresent(each -> opened.add(context.open(part, each, runs.symbols())));
        whole &= bytes.isPresent();
      }
    }
    if (whole) {
      begin(files);
    }
  }

  private void begin(Map<Long, List<TableFile>> files) {
    RuntimeLimits limits = context.limits();
    ScratchBuffers scratch = new ScratchBuffers(runs.memory(), runs.symbols(), limits.vectorRows());
    RecentComponents none = new RecentComponents(context.scheduler()::nanos);
    partition =
        new Partition(
            task.partition(),
            stage.graph.fragmented(),
            files,
            Optional.of(new BroadcastTables(stage.order, runs.memory(), none, _ -> 0)),
            scratch,
            runs.memory(),
            runs.symbols(),
            this::chargeSymbols);
    router =
        new RowRouter(
            stage.graph.fragmented().channels(),
            stage.graph.consumers(number),
            stage.partitions,
            limits.heapBytes() / HEAP_TO_BUFFERS / context.workers(),
            limits,
            runs,
            (channel, target, rows, first, count) ->
                writers.computeIfAbsent(channel, this::newWriter).add(target, rows, first, count));
    feed =
        new RuleFeed(
            context, stage, number, partition, scratch, runs.symbols(), router, heap::charge);
  }

  private GroupedRunWriter newWriter(int channel) {
    List<Type> types = stage.graph.types(channel);
    heap.charge(2L * Reply.mostBytes(context.limits()));
    return new GroupedRunWriter(context, runs, types, stage.graph.route(channel), stage.partitions);
  }

  /** A node's tasks may make no more symbols between them than its heap could hold. */
  private void chargeSymbols(long bytes) {
    madeSymbolBytes += bytes;
    if (madeSymbolBytes > context.heap().leasableBytes() / context.workers()) {
      throw new LimitExceeded("a task makes too many symbols");
    }
  }

  private int evaluate(RuleFeed rules) {
    int budget = context.limits().stepRows();
    int work = 0;
    while (work < budget && (!rules.isIdle() || fedRows < pulled.size())) {
      if (rules.isIdle()) {
        int count = Math.min(context.limits().vectorRows(), pulled.size() - fedRows);
        rules.begin(pulled, fedRows, count);
        fedRows += count;
      }
      work += 1 + rules.run(budget - work);
    }
    if (fedRows == pulled.size()) {
      pulled.truncate(0);
      fedRows = 0;
    }
    if (scans()) {
      noteWriting(READING_SHARE * rules.done());
    }
    heap.check();
    long bytes = writers.values().stream().mapToLong(GroupedRunWriter::bytes).sum();
    if (bytes / SHARES_OF_QUOTA > stage.order.quotaBytes() / stage.partitions) {
      throw new LimitExceeded("a task's rows take far more than its share of the quota");
    }
    return work;
  }

  /** The files go under the stage's first table, so they are deleted when the stage ends. */
  private void keepRuns(RuleFeed rules) {
    requireNonNull(router).flush();
    Map<Integer, CompletableFuture<GroupedRun>> kept = new TreeMap<>();
    writers.forEach((channel, writer) ->
        kept.put(
            channel,
            writer.finish(
                stage.order.id(), task.partition(), number * stage.graph.scan() + channel)));
    List<PipelineStats> stats = rules.stats();
    Set<EvaluationError> errors = new LinkedHashSet<>(requireNonNull(partition).errors());
    finish(
        FutureLists.allOf(List.copyOf(kept.values())),
        () -> {
          Map<Integer, GroupedRun> byPass = new TreeMap<>();
          kept.forEach((channel, run) -> byPass.put(channel, run.resultNow()));
          stage.keep(task, byPass, stats, errors);
        });
  }

  @Override
  void free() {
    Optional.ofNullable(feed).ifPresent(RuleFeed::close);
    Optional.ofNullable(router).ifPresent(RowRouter::close);
    Optional.ofNullable(partition).ifPresent(Partition::close);
    feed = null;
    router = null;
    partition = null;
    writers.values().forEach(GroupedRunWriter::close);
    writers.clear();
    pulled.close();
    heap.close();
  }
}
