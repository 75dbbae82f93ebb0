package org.accrete.runtime.pass;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store;
import org.accrete.core.table.Part;
import org.accrete.core.table.RunSchema;
import org.accrete.runtime.port.PassOrder;
import org.accrete.runtime.port.PassStatus;
import org.accrete.runtime.port.PassTask;
import org.accrete.runtime.port.PipelineStats;
import org.accrete.runtime.port.RunDirectory;
import org.accrete.runtime.port.StageOrder;
import org.accrete.runtime.port.TaskSummary;
import org.accrete.runtime.port.TaskedStage;

/**
 * One stage that runs as tasks, on one node: the runs that its attempts have left here, and where
 * the leader says that the others are. Safe for any thread.
 */
final class StageRuns {
  private record Held(Map<Integer, GroupedRun> byPass, TaskSummary summary) {}

  final StageOrder order;
  final int partitions;
  final PassGraph graph;
  private final PassContext context;
  private final Runnable onNews;
  private final Map<PassTask, Held> held = new LinkedHashMap<>();

  /** The held tasks whose summaries the leader may lack. */
  private final Set<PassTask> untold = new LinkedHashSet<>();

  private final Map<Long, RunDirectory> directories = new TreeMap<>();
  private final Map<Integer, PassOrder> orders = new TreeMap<>();
  private Map<Integer, TaskedStage.Making> makings = Map.of();

  StageRuns(PassContext context, TaskedStage stage, Runnable onNews) {
    this.context = context;
    this.onNews = onNews;
    order = stage.order();
    partitions = stage.partitions();
    graph = new PassGraph(order.plan());
  }

  /** Whether the table names one of its passes. */
  boolean has(long table) {
    return table >= order.id() && table <= order.id() + graph.scan();
  }

  int passOf(long table) {
    return (int) (table - order.id());
  }

  synchronized void update(TaskedStage stage) {
    makings = stage.makings();
  }

  /** Whether the leader has said where the runs are that this pass reads. */
  synchronized boolean knowsRunsFor(long table) {
    return directories.containsKey(table);
  }

  synchronized void learn(RunDirectory directory) {
    directories.put(directory.table(), directory);
    orders.remove(passOf(directory.table()));
  }

  /** Its passes that may run. Each is the same object until its directory changes. */
  synchronized List<PassOrder> passes() {
    return IntStream.rangeClosed(0, graph.scan())
        .filter(pass -> !graph.isStore(pass) || makings.containsKey(pass))
        .mapToObj(pass -> orders.computeIfAbsent(pass, this::orderOf))
        .toList();
  }

  private PassOrder orderOf(int pass) {
    Optional<Store> store = graph.isStore(pass) ? Optional.of(graph.store(pass)) : Optional.empty();
    TaskedStage.Making making = makings.getOrDefault(pass, new TaskedStage.Making(1, 0));
    return new PassOrder(
        order.id() + pass,
        order.id(),
        order.analyst(),
        new RunSchema(
            graph.types(pass), store.flatMap(Store::seal).map(Seal::key).orElse(List.of())),
        graph.route(pass),
        partitions,
        making.slices(),
        IntStream.range(0, graph.producers(pass).size() * partitions)
            .mapToObj(input -> input(pass, input))
            .toList(),
        Optional.empty(),
        making.sampleBytes(),
        true);
  }

  private PassOrder.Input input(int pass, int input) {
    RunDirectory directory = directories.get(order.id() + pass);
    int holder = directory == null ? RunDirectory.AWAITED : directory.holders()[input];
    long rows = Math.max(1, directory == null ? 0 : directory.usualRows());
    long bytes = directory == null ? 0 : directory.usualBytes();
    PassTask maker = makerOf(pass, input);
    return new PassOrder.Input(
        new Part(
            maker.table(), maker.partition(), 0, holder == RunDirectory.EMPTY ? 0 : rows, bytes, 0),
        directory == null || holder < 0 ? List.of() : List.of(directory.nodes().get(holder)),
        false,
        directory != null && directory.staysPut(input));
  }

  private PassTask makerOf(int pass, int input) {
    return new PassTask(
        order.id() + graph.producers(pass).get(input / partitions), input % partitions, 0);
  }

  synchronized void keep(
      PassTask task,
      Map<Integer, GroupedRun> byPass,
      List<PipelineStats> stats,
      Set<EvaluationError> errors) {
    List<TaskSummary.Output> outputs =
        byPass.entrySet().stream().map(each -> each.getValue().summary(each.getKey())).toList();
    held.put(task, new Held(byPass, new TaskSummary(task, outputs, stats, errors)));
    untold.add(task);
  }

  synchronized boolean holds(PassTask task) {
    return held.containsKey(task);
  }

  /** Notes whether the leader has the task's summary. */
  synchronized void setTold(PassTask task, boolean told) {
    if (told) {
      untold.remove(task);
    } else if (held.containsKey(task)) {
      untold.add(task);
    }
  }

  synchronized PassStatus.OfStage status() {
    Map<Long, RunDirectory.Version> versions = new TreeMap<>();
    directories.forEach((table, directory) -> versions.put(table, directory.version()));
    return new PassStatus.OfStage(
        order.id(),
        List.copyOf(held.keySet()),
        untold.stream().map(task -> requireNonNull(held.get(task)).summary()).toList(),
        versions,
        context.meter().busyNanos(order.id()),
        context.meter().usageOf(order.id()));
  }

  private synchronized Optional<Held> find(PassTask task) {
    return Optional.ofNullable(held.get(task));
  }

  private synchronized void drop(PassTask task) {
    Held lost = held.remove(task);
    untold.remove(task);
    if (lost != null) {
      lost.byPass().values().forEach(run -> context.storage().discard(run.file()));
      onNews.run();
    }
  }

  /** Its runs for this pass. A task that has lost one is no longer held, and so is done again. */
  RangeSource.Inputs<Optional<RunReply.OpenRun>> inputsOf(int pass) {
    return new RangeSource.Inputs<>() {
      @Override
      public CompletableFuture<Optional<RunReply.OpenRun>> open(int input, PassTask task) {
        Optional<Held> found = find(makerOf(pass, input));
        if (found.isEmpty()) {
          return CompletableFuture.failedFuture(new PassContext.Absent());
        }
        GroupedRun run = found.get().byPass().get(pass);
        return run == null
            ? CompletableFuture.completedFuture(Optional.empty())
            : context
                .bytesOf(run.file())
                .thenApply(bytes -> Optional.of(new RunReply.OpenRun(run, bytes)));
      }

      @Override
      public RunReply reply(RangeMessage.Want want) {
        return new RunReply(context, want);
      }

      @Override
      public void failed(int input, boolean isLost) {
        if (isLost) {
          drop(makerOf(pass, input));
        }
      }
    };
  }
}
