package org.accrete.runtime.pass;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;
import org.accrete.runtime.port.DealtTask;
import org.accrete.runtime.port.PassOrder;
import org.accrete.runtime.port.PassStatus;
import org.accrete.runtime.port.PassTask;
import org.accrete.runtime.port.RunDirectory;
import org.accrete.runtime.port.TaskedStage;

/**
 * One node's share of the running passes: it serves the inputs that it has, and runs the attempts
 * that the leader gives it. It knows nothing of epochs, so no change of members stops either. Safe
 * for any thread.
 */
public final class PassEngine {
  /** Begins the names of the threads that do this work. */
  public static final String THREAD_PREFIX = "pass-";

  /** The oldest are dropped, and made again by their makers. */
  private static final int MOST_EARLY_REQUESTS = 1024;

  private record Early(NodeId from, List<RangeMessage.Want> wants) {}

  private final PassContext context;
  private final Chores chores;
  private final TaskAttempt.Workshop workshop;
  private final TaskAttempt.Workshop ofSmallAttempts;
  private final SmallAttempts small;
  private final Map<Long, StageRuns> stages = new TreeMap<>();
  private final Map<Long, PassOrder> passes = new TreeMap<>();
  private final Map<Long, RangeSource<?>> sources = new TreeMap<>();
  private final Map<PassTask, TaskAttempt> makers = new LinkedHashMap<>();

  /** Requests for passes that this node has yet to hear of. */
  private final Deque<Early> early = new ArrayDeque<>();

  private List<Long> madeElsewhere = List.of();

  /** {@code onNews} is run when the leader should hear the {@link #status} at once. */
  public PassEngine(PassContext context, Runnable onNews) {
    this.context = context;

    chores = new Chores(context.scheduler(), context.workers());
    workshop = new TaskAttempt.Workshop(context, chores, new AtomicLong()::incrementAndGet, onNews);
    small = new SmallAttempts(context);
    ofSmallAttempts =
        new TaskAttempt.Workshop(
            context, chores, workshop.requestIds(), () -> chores.serve(this::advanceSmallAttempts));
  }

  private synchronized int advanceSmallAttempts() {
    if (small.advance()) {
      workshop.onNews().run();
    }
    return 0;
  }

  /** Takes the passes of loads, and the stages that run as tasks. The work of any other ends. */
  public synchronized void update(List<PassOrder> ofLoads, List<TaskedStage> tasked) {
    stages.keySet().retainAll(tasked.stream().map(stage -> stage.order().id()).toList());
    for (TaskedStage stage : tasked) {
      stages
          .computeIfAbsent(
              stage.order().id(), _ -> new StageRuns(context, stage, workshop.onNews()))
          .update(stage);
    }
    passes.clear();
    stages.values().forEach(this::listPasses);
    ofLoads.forEach(order -> passes.put(order.table(), order));
    sources.forEach((table, source) -> {
      if (!passes.containsKey(table)) {
        source.end();
      }
    });
    sources.keySet().retainAll(passes.keySet());
    cancel(makers.keySet().stream().filter(task -> !passes.containsKey(task.table())).toList());
    List<Early> waiting = List.copyOf(early);
    early.clear();
    waiting.forEach(request -> serve(request.from(), request.wants()));
    tick();
  }

  private void listPasses(StageRuns stage) {
    stage.passes().forEach(order -> passes.put(order.table(), order));
  }

  private Optional<StageRuns> stageOf(long table) {
    return stages.values().stream().filter(stage -> stage.has(table)).findAny();
  }

  /** Takes the leader's word on where runs are. */
  public synchronized void learn(List<RunDirectory> directories) {
    for (RunDirectory directory : directories) {
      stageOf(directory.table())
          .ifPresent(stage -> {
            stage.learn(directory);
            listPasses(stage);
          });
    }
    if (!directories.isEmpty()) {
      tick();
    }
  }

  /** Takes the leader's word on the tables of which other nodes are still making parts. */
  public synchronized void setMadeElsewhere(List<Long> tables) {
    madeElsewhere = tables;
  }

  /** Notes whether the leader has the summaries of these tasks. If not, it is told them again. */
  public synchronized void setTold(List<PassTask> tasks, boolean told) {
    tasks.forEach(task -> stageOf(task.table()).ifPresent(stage -> stage.setTold(task, told)));
  }

  /** Begins attempts. A task of a pass that this node has yet to hear of is left out. */
  public synchronized void start(List<DealtTask> tasks) {
    for (DealtTask dealt : tasks) {
      PassTask task = dealt.task();
      PassOrder pass = passes.get(task.table());
      if (pass != null && !makers.containsKey(task) && !holds(task)) {
        TaskAttempt maker = attempt(pass, dealt);
        makers.put(task, maker);
        if (dealt.together()) {
          // A store's attempts must not keep out those that make its lost runs again.
          small.add(maker, maker instanceof PartMaker ? -1 : task.table());
        } else {
          maker.begin();
        }
      }
    }
    var _ = small.advance();
  }

  private TaskAttempt attempt(PassOrder pass, DealtTask dealt) {
    StageRuns stage = stageOf(pass.table()).orElse(null);
    if (stage == null) {
      return new PartMaker(workshop, pass, dealt, Optional.empty(), false);
    }
    int number = stage.passOf(pass.table());
    PassGraph graph = stage.graph;
    TaskAttempt.Workshop own = dealt.together() ? ofSmallAttempts : workshop;
    return graph.isStore(number)
        ? new PartMaker(
            own, pass, dealt, Optional.of(graph.store(number)), graph.pullsCounts(number))
        : new RunMaker(own, pass, dealt.task(), stage);
  }

  private boolean holds(PassTask task) {
    return stageOf(task.table()).filter(stage -> stage.holds(task)).isPresent();
  }

  /** Ends attempts, or forgets how they ended. */
  public synchronized void cancel(List<PassTask> tasks) {
    tasks.stream().map(makers::remove).filter(Objects::nonNull).forEach(TaskAttempt::cancel);
  }

  /** Must be called several times a second while passes run. */
  public synchronized void tick() {
    makers.forEach((task, maker) -> maker.tick(Objects.requireNonNull(passes.get(task.table()))));
    if (small.hasAny()) {
      var _ = advanceSmallAttempts();
    }
    context
        .storage()
        .stillMaking(
            Stream.concat(
                    madeElsewhere.stream().filter(passes::containsKey),
                    makers.values().stream()
                        .filter(TaskAttempt::isAtWork)
                        .map(maker -> maker.status().task().table()))
                .collect(Collectors.toSet()));
  }

  /** An attempt that has ended is told of until it is {@linkplain #cancel cancelled}. */
  public synchronized PassStatus status() {
    List<PassStatus.OfStage> ofStages = stages.values().stream().map(StageRuns::status).toList();
    ofStages.forEach(stage -> cancel(stage.held()));
    List<PassStatus.Attempt> running = new ArrayList<>();
    List<PassStatus.Made> made = new ArrayList<>();
    List<PassStatus.Failed> failed = new ArrayList<>();
    for (TaskAttempt maker : makers.values()) {
      maker
          .made()
          .ifPresentOrElse(
              made::add,
              () -> maker.failed().ifPresentOrElse(failed::add, () -> running.add(maker.status())));
    }
    return new PassStatus(
        running,
        made,
        failed,
        sources.values().stream().flatMap(source -> source.takeAbsent().stream()).toList(),
        ofStages);
  }

  /** Takes a frame of {@code Traffic.RANGES}. */
  public void receive(NodeId from, byte[] frame) {
    List<RangeMessage> messages = Codec.decode(RangeMessage.Frame.class, frame).messages();
    List<RangeMessage.Want> wants = new ArrayList<>();
    synchronized (this) {
      for (RangeMessage message : messages) {
        TaskAttempt maker = makers.get(message.task());
        if (message instanceof RangeMessage.Want want) {
          wants.add(want);
        } else if (maker != null) {
          maker.receive(from, message);
        }
      }
      serve(from, wants);
    }
  }

  private RangeSource<?> newSource(PassOrder pass) {
    StageRuns stage = stageOf(pass.table()).orElse(null);
    if (stage == null) {
      return new RangeSource<>(context, chores, pass, new SurveyedInputs(context, chores, pass));
    } else if (!stage.knowsRunsFor(pass.table())) {
      // Another node has begun the pass, so the leader has tasks for this one too.
      workshop.onNews().run();
    }
    return new RangeSource<>(context, chores, pass, stage.inputsOf(stage.passOf(pass.table())));
  }

  private void serve(NodeId from, List<RangeMessage.Want> wants) {
    List<ToIntFunction<Answers>> requests = new ArrayList<>();
    List<RangeMessage.Want> unknown = new ArrayList<>();
    for (RangeMessage.Want want : wants) {
      PassOrder pass = passes.get(want.task().table());
      if (pass == null) {
        unknown.add(want);
      } else {
        sources
            .computeIfAbsent(pass.table(), _ -> newSource(pass))
            .wanted(from, want)
            .ifPresent(requests::add);
      }
    }
    Answers.serve(context, chores, from, requests);
    if (!unknown.isEmpty()) {
      early.add(new Early(from, unknown));
      if (early.size() > MOST_EARLY_REQUESTS) {
        early.removeFirst();
      }
    }
  }
}
