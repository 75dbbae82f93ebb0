package org.accrete.control.pass;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.HeldBlocks;
import org.accrete.control.state.PassEntry;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.StageOrders;
import org.accrete.core.env.ClusterSize;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;
import org.accrete.core.table.RunSchema;
import org.accrete.runtime.pass.PassContext;
import org.accrete.runtime.pass.PassEngine;
import org.accrete.runtime.port.PassOrder;
import org.accrete.runtime.port.PassStatus;
import org.accrete.runtime.port.TaskSummary;
import org.accrete.runtime.port.TaskedStage;
import org.jspecify.annotations.Nullable;

/**
 * Tells this node's {@link PassEngine} of the running passes, and the leader what the engine is
 * doing. The leader's reply has the node's next tasks. Each report has the whole truth, so a new
 * leader needs nothing from the old one. For the control agent's thread.
 */
public final class PassRunner {
  private static final long TICK_NANOS = 100_000_000;

  private final Function<LeaderRequest, CompletableFuture<LeaderReply>> leader;
  private final Executor agent;
  private final Scheduler clock;
  private final PassEngine engine;
  private List<PassEntry> running = List.of();
  private List<RunningStage> stages = List.of();
  private List<HeldBlocks> held = List.of();
  private @Nullable ClusterView view;
  private long reportNanos;
  private long reportedNanos;
  private long tickedNanos;
  private boolean hasNews;
  private boolean awaitsReply;

  public PassRunner(
      PassContext context,
      Function<LeaderRequest, CompletableFuture<LeaderReply>> leader,
      Executor agent) {
    this.leader = leader;
    this.agent = agent;
    clock = context.scheduler();
    engine = new PassEngine(context, () -> agent.execute(() -> hasNews = true));
    tickedNanos = clock.nanos();
  }

  /** How often each of so many nodes reports, unless it has news. */
  static long reportMillis(int nodes) {
    return 400L * ClusterSize.resendMultiplier(nodes);
  }

  /** Takes a frame of {@code Traffic.RANGES}. Safe for any thread. */
  public void receive(NodeId from, byte[] frame) {
    engine.receive(from, frame);
  }

  public void follow(Catalogue state) {
    List<PassEntry> passes =
        state.all(PassEntry.class).stream().filter(PassEntry::isRunning).toList();
    List<HeldBlocks> blocks = passes.isEmpty() ? List.of() : state.all(HeldBlocks.class);
    List<RunningStage> tasked = StagePasses.of(state);
    boolean changed = !passes.equals(running) || !tasked.equals(stages);
    if (changed || !blocks.equals(held) || (!isIdle() && state.view() != view)) {
      hasNews |= changed;
      running = passes;
      stages = tasked;
      held = blocks;
      view = state.view();
      reportNanos = reportMillis(view.live().size()) * 1_000_000;
      engine.update(
          passes.stream()
              .filter(pass -> !pass.isOfStage())
              .map(pass -> order(pass, state))
              .toList(),
          tasked.stream().map(stage -> order(stage, state)).toList());
    }
  }

  private boolean isIdle() {
    return running.isEmpty() && stages.isEmpty();
  }

  private TaskedStage order(RunningStage stage, Catalogue state) {
    Map<Integer, TaskedStage.Making> makings = new TreeMap<>();
    running.stream()
        .filter(pass -> pass.isOfStage() && pass.load() == stage.id())
        .forEach(pass ->
            makings.put(
                (int) (pass.table() - stage.id()),
                new TaskedStage.Making(pass.shape().slices(), pass.sampleBytes())));
    return new TaskedStage(
        StageOrders.of(state, stage, stage.id(), List.of()),
        state.view().placement().size(),
        makings);
  }

  private static PassOrder order(PassEntry pass, Catalogue state) {
    PassEntry.Shape shape = pass.shape();
    return new PassOrder(
        pass.table(),
        pass.load(),
        pass.analyst(),
        new RunSchema(shape.types(), shape.key()),
        shape.route(),
        shape.partitions(),
        shape.slices(),
        InputHolders.of(pass, state),
        pass.excluded(),
        pass.sampleBytes(),
        false);
  }

  public void step() {
    if (isIdle()) {
      return;
    }
    long now = clock.nanos();
    if (now - tickedNanos >= TICK_NANOS) {
      tickedNanos = now;
      engine.tick();
    }
    if (!awaitsReply && (hasNews || now - reportedNanos >= reportNanos)) {
      hasNews = false;
      awaitsReply = true;
      reportedNanos = now;
      PassStatus status = engine.status();
      var _ =
          leader
              .apply(new LeaderRequest.ReportPasses(status))
              .whenCompleteAsync((reply, _) -> heard(status, reply), agent);
    }
  }

  private void heard(PassStatus reported, @Nullable LeaderReply reply) {
    awaitsReply = false;
    if (reply instanceof LeaderReply.PassTasks tasks) {
      engine.cancel(
          Stream.concat(
                  reported.made().stream().map(PassStatus.Made::task),
                  reported.failed().stream().map(PassStatus.Failed::task))
              .toList());
      engine.cancel(tasks.cancel());
      engine.setTold(
          reported.stages().stream()
              .flatMap(stage -> stage.summaries().stream())
              .map(TaskSummary::task)
              .toList(),
          true);
      engine.setTold(tasks.unknown(), false);
      hasNews |= !tasks.unknown().isEmpty();
      engine.learn(tasks.directories());
      engine.setMadeElsewhere(tasks.stillMade());
      engine.start(tasks.start());
    }
  }
}
