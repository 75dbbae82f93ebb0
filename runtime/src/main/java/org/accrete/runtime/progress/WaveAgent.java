package org.accrete.runtime.progress;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.accrete.core.env.Agent;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;
import org.accrete.core.usage.UsageMeter;
import org.accrete.runtime.output.SmallResultCollector;
import org.accrete.runtime.partition.Generation;
import org.accrete.runtime.port.ClusterOrders;
import org.accrete.runtime.port.PlannedMoves;
import org.accrete.runtime.port.RuntimeLimits;
import org.accrete.runtime.port.StageDecisions;
import org.accrete.runtime.port.StageOrder;
import org.accrete.runtime.port.StageProgress;
import org.accrete.runtime.port.WorkerLoad;
import org.accrete.runtime.progress.WaveMessage.Echo;
import org.accrete.runtime.progress.WaveMessage.Wave;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in the waves. It passes each to its workers and to the nodes below, and passes
 * the sum of their reports up. On the leader it also runs a {@link StageCoordinator} for each
 * stage.
 *
 * <p>It holds one wave for each stage, the latest; a lost wave is simply overtaken by the next.
 */
public final class WaveAgent implements Agent {
  private static final class OpenWave {
    final Wave wave;
    int awaited;
    WaveReport sum = WaveReport.NONE;

    OpenWave(Wave wave, int awaited) {
      this.wave = wave;
      this.awaited = awaited;
    }
  }

  private final NodeId self;
  private final List<Consumer<Wave>> workers;
  private final BiConsumer<NodeId, WaveMessage> post;
  private final StageDecisions decisions;
  private final SmallResultCollector collector;
  private final LongSupplier clock;
  private final RuntimeLimits limits;
  private final UsageMeter meter;
  private final Queue<WaveMessage> mailbox = new ConcurrentLinkedQueue<>();
  private final Map<Long, OpenWave> openWaves = new LinkedHashMap<>();
  private final Map<Long, StageCoordinator> coordinators = new LinkedHashMap<>();
  private final Map<Long, StageMetrics> metricsByStage = new LinkedHashMap<>();
  private final Map<Long, Map<NodeId, WaveReport.NodeUsage>> inheritedUsage = new LinkedHashMap<>();

  /** When each stage's very first wave came, so that a new leader knows the stage's age. */
  private final Map<Long, Long> beganNanos = new LinkedHashMap<>();

  private final Map<Long, RepeatedRows> repeatedRows = new LinkedHashMap<>();
  private final Map<Long, StageProgress> progress = new ConcurrentHashMap<>();
  private volatile @Nullable ClusterOrders latest;
  private volatile Optional<PlannedMoves.Pause> pause = Optional.empty();
  private volatile List<WorkerLoad> loads = List.of();
  private @Nullable ClusterOrders orders;
  private WaveTree tree = WaveTree.NONE;

  /**
   * Each of the {@code workers} must answer every wave that it is given, through {@link #offer}.
   */
  public WaveAgent(
      NodeId self,
      List<Consumer<Wave>> workers,
      BiConsumer<NodeId, WaveMessage> post,
      StageDecisions decisions,
      SmallResultCollector collector,
      LongSupplier clock,
      RuntimeLimits limits,
      UsageMeter meter) {
    this.self = self;
    this.workers = workers;
    this.post = post;
    this.decisions = decisions;
    this.collector = collector;
    this.clock = clock;
    this.limits = limits;
    this.meter = meter;
  }

  public void update(ClusterOrders committed) {
    latest = committed;
  }

  /** Takes a message of an epoch and stage that {@link #update} has already told of. */
  public void offer(WaveMessage message) {
    mailbox.add(message);
  }

  /** As {@link PlannedMoves#loads}. */
  public List<WorkerLoad> loads() {
    return loads;
  }

  /** As {@link PlannedMoves#setPause}. */
  public void setPause(Optional<PlannedMoves.Pause> wanted) {
    pause = wanted;
  }

  public Optional<StageProgress> progress(long stage) {
    return Optional.ofNullable(progress.get(stage));
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public int step() {
    WaveMessage message = mailbox.poll();
    ClusterOrders current = latest;
    if (current == null) {
      return 0;
    } else if (current != orders) {
      adopt(current);
    }
    if (message != null && message.id().epoch() == current.epoch()) {
      switch (message) {
        case Wave wave -> broadcast(wave);
        case Echo echo -> collect(echo);
      }
    }
    for (StageCoordinator coordinator : coordinators.values()) {
      coordinator.setPause(pause);
      if (coordinator.nanosToNextWave(clock.getAsLong()) <= 0) {
        broadcast(coordinator.nextWave(clock.getAsLong()));
      }
    }
    return message == null ? 0 : 1;
  }

  @Override
  public long maxSleepNanos() {
    long nowNanos = clock.getAsLong();
    return coordinators.values().stream()
        .mapToLong(coordinator -> Math.max(1, coordinator.nanosToNextWave(nowNanos)))
        .reduce(1_000_000_000L, Math::min);
  }

  @Override
  public boolean isUrgent() {
    return true;
  }

  private void adopt(ClusterOrders current) {
    orders = current;
    boolean member = current.members().contains(self);
    List<StageOrder> stages = member ? current.stages() : List.of();
    List<Long> running = stages.stream().map(StageOrder::id).toList();
    openWaves.keySet().retainAll(running);
    inheritedUsage.keySet().retainAll(running);
    beganNanos.keySet().retainAll(running);
    repeatedRows.keySet().retainAll(running);
    List<Long> coordinated = current.leader().equals(self) ? running : List.of();
    coordinators.keySet().retainAll(coordinated);
    metricsByStage.keySet().retainAll(coordinated);
    progress.keySet().retainAll(coordinated);
    if (!stages.isEmpty()) {
      tree = WaveTree.of(self, current);
    }
    if (!coordinated.isEmpty()) {
      stages.forEach(stage -> coordinate(current, stage));
    }
  }

  private void coordinate(ClusterOrders current, StageOrder stage) {
    long nowNanos = clock.getAsLong();
    StageCoordinator coordinator = coordinators.get(stage.id());
    if (coordinator != null && coordinator.epoch() == current.epoch()) {
      coordinator.update(stage, current.takeover(), nowNanos);
      return;
    }
    StageMetrics metrics =
        metricsByStage.computeIfAbsent(
            stage.id(), _ -> newMetrics(stage, current.placement().size(), nowNanos));
    Consumer<StageProgress> publish = seen -> progress.put(stage.id(), seen);
    coordinators.put(
        stage.id(),
        new StageCoordinator(
            current, stage, limits, decisions, collector, metrics, publish, nowNanos));
  }

  private StageMetrics newMetrics(StageOrder stage, int partitions, long nowNanos) {
    long inputRows =
        stage.inputs().values().stream().flatMap(List::stream).mapToLong(Part::rows).sum();
    StageMetrics metrics =
        new StageMetrics(
            beganNanos.getOrDefault(stage.id(), nowNanos),
            inheritedUsage.getOrDefault(stage.id(), Map.of()),
            repeatedRowsOf(stage),
            new DeltaSteppingWindow(partitions, inputRows, nowNanos));
    if (beganNanos.containsKey(stage.id())) {
      metrics.watched(stage.rewinds().getFirst().epoch());
    }
    return metrics;
  }

  private RepeatedRows repeatedRowsOf(StageOrder stage) {
    return repeatedRows.computeIfAbsent(stage.id(), _ -> new RepeatedRows());
  }

  private void broadcast(Wave wave) {
    OpenWave last = openWaves.get(wave.id().stage());
    if (last != null
        && last.wave.id().epoch() == wave.id().epoch()
        && last.wave.id().number() >= wave.id().number()) {
      return;
    }
    if (wave.id().number() == 1
        && wave.phase() == StageProgress.Phase.RUNNING
        && wave.generation() == Generation.first(0)) {
      beganNanos.putIfAbsent(wave.id().stage(), clock.getAsLong());
    }
    if (!wave.usageForNextLeader().isEmpty()) {
      inheritedUsage.put(wave.id().stage(), wave.usageForNextLeader());
    }
    Objects.requireNonNull(orders).stages().stream()
        .filter(stage -> stage.id() == wave.id().stage())
        .forEach(stage -> repeatedRowsOf(stage).follow(wave, stage.rewinds()));
    openWaves.put(wave.id().stage(), new OpenWave(wave, workers.size() + tree.answering()));
    tree.children().forEach(child -> post.accept(child, wave));
    workers.forEach(worker -> worker.accept(wave));
  }

  private void collect(Echo echo) {
    OpenWave openWave = openWaves.get(echo.id().stage());
    if (openWave == null || !openWave.wave.id().equals(echo.id())) {
      return;
    }
    openWave.sum = openWave.sum.plus(echo.report());
    if (--openWave.awaited > 0) {
      return;
    }
    if (openWave.sum.usage().containsKey(self)) {
      openWave.sum = openWave.sum.plus(WaveReport.used(self, meter.usageOf(echo.id().stage())));
    }
    tree.parent().ifPresent(parent -> post.accept(parent, new Echo(echo.id(), openWave.sum)));
    StageCoordinator coordinator = coordinators.get(echo.id().stage());
    if (coordinator != null) {
      if (openWave.wave.phase() == StageProgress.Phase.RUNNING && !openWave.sum.loads().isEmpty()) {
        loads = openWave.sum.loads();
      }
      coordinator.returned(openWave.wave, openWave.sum, coordinators.size(), clock.getAsLong());
    }
  }
}
