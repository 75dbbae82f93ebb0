package org.accrete.runtime.progress;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.accrete.core.env.ClusterSize;
import org.accrete.runtime.output.SmallResultCollector;
import org.accrete.runtime.output.StageOutput;
import org.accrete.runtime.partition.Generation;
import org.accrete.runtime.port.ClusterOrders;
import org.accrete.runtime.port.PlannedMoves;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.RuntimeLimits;
import org.accrete.runtime.port.StageDecisions;
import org.accrete.runtime.port.StageFailure;
import org.accrete.runtime.port.StageOrder;
import org.accrete.runtime.port.StageProgress;
import org.accrete.runtime.port.StageProgress.Phase;
import org.accrete.runtime.port.TakeoverCost;
import org.accrete.runtime.progress.WaveMessage.Gather;
import org.accrete.runtime.progress.WaveMessage.Wave;
import org.accrete.runtime.progress.termination.TerminationDetector;
import org.jspecify.annotations.Nullable;

/**
 * The leader's part in one stage and one epoch: it sends waves one after another, and draws
 * conclusions from them. No worker waits for it, unless all its facts lie beyond the {@link
 * DeltaSteppingWindow}.
 *
 * <p>Invariant: a conclusion rests only on waves of this epoch that were answered for every
 * partition. First every partition says what it covers, and the least becomes the rewind point.
 * Once that is committed, waves watch for the fixpoint; then for every partition to be sealed,
 * unless the answer is small enough for the {@link SmallResultCollector}.
 */
final class StageCoordinator {
  private static final long SECOND_NANOS = 1_000_000_000L;
  private static final long STUCK_NANOS = 5 * SECOND_NANOS;

  /** Other work goes on beside a lost batch, but no checkpoint covers any of it. */
  private static final long LOST_BATCH_NANOS = 10 * SECOND_NANOS;

  private final ClusterOrders orders;
  private final long epoch;
  private final int partitions;
  private final long generationNanos;
  private final long usageGapNanos;
  private final StageDecisions decisions;
  private final SmallResultCollector collector;
  private final StageMetrics metrics;
  private final Consumer<StageProgress> publish;
  private final TerminationDetector termination = new TerminationDetector();
  private final WavePacer pacer;
  private final CheckpointPolicy checkpointPolicy;
  private final DeltaSteppingWindow window;
  private final StagePause pause;
  private final CentreAdmission centres = new CentreAdmission();
  private StageOrder order;
  private Phase phase = Phase.RECOVERING;
  private GenerationClock generations;
  private Gather gather = Gather.NOTHING;
  private @Nullable CompletableFuture<StageOutput> gathered;
  private long waves;
  private int checkpointed = Rewind.NOTHING;
  private long circulatingRows;
  private long effort = -1;
  private long effortNanos;
  private long observedNanos;
  private long usageNanos;
  private long snapshotSettled = Wave.NO_SNAPSHOT;
  private long snapshotSettledNanos;

  StageCoordinator(
      ClusterOrders orders,
      StageOrder order,
      RuntimeLimits limits,
      StageDecisions decisions,
      SmallResultCollector collector,
      StageMetrics metrics,
      Consumer<StageProgress> publish,
      long nowNanos) {
    this.orders = orders;
    this.epoch = orders.epoch();
    this.partitions = orders.placement().size();
    this.order = order;
    generationNanos = limits.generationNanos();
    checkpointPolicy = new CheckpointPolicy(orders, order.plan(), limits, metrics.startNanos);
    this.usageGapNanos =
        2 * generationNanos * ClusterSize.resendMultiplier(orders.members().size());
    this.decisions = decisions;
    this.collector = collector;
    this.metrics = metrics;
    this.publish = publish;
    pacer = new WavePacer(generationNanos, orders.members().size(), nowNanos);
    generations = new GenerationClock(0, generationNanos, nowNanos);
    window = metrics.window;
    window.beginEpoch(nowNanos);
    pause = new StagePause(order.id(), epoch);
    usageNanos = nowNanos;
    update(order, orders.takeover(), nowNanos);
    publish.accept(metrics.record(epoch, phase, WaveReport.NONE, 0));
    if (!metrics.hasWatchedSince(order.rewinds().getFirst().epoch())) {
      checkpointPolicy.assumeUnknownAge();
    }
  }

  long epoch() {
    return epoch;
  }

  void update(StageOrder latest, TakeoverCost takeover, long nowNanos) {
    checkpointPolicy.update(takeover);
    order = latest;
    if (phase == Phase.RECOVERING && order.rewinds().getLast().epoch() == epoch) {
      phase = Phase.RUNNING;
      metrics.repeatedRows.undergo(order.rewinds());
      centres.begin(CentreAdmission.hasScouts(order.plan()), order.rewinds().size() == 1);
      generations = new GenerationClock(order.rewinds().size() - 1, generationNanos, nowNanos);
      pacer.sendNow(nowNanos);
    }
  }

  void setPause(Optional<PlannedMoves.Pause> wanted) {
    pause.follow(wanted);
  }

  long nanosToNextWave(long nowNanos) {
    return pacer.nanosToNext(nowNanos);
  }

  /** Starts a wave, and gives up on the last one if it is still out. */
  Wave nextWave(long nowNanos) {
    pacer.sent(nowNanos);
    if (gather == Gather.NOTHING && nowNanos - usageNanos > usageGapNanos) {
      gather = Gather.USAGE;
    }
    boolean justSettled = nowNanos - snapshotSettledNanos < SECOND_NANOS;
    long snapshot =
        order
            .snapshot()
            .map(StageOrder.Snapshot::firstTable)
            .filter(table -> table != snapshotSettled || !justSettled)
            .orElse(Wave.NO_SNAPSHOT);
    WaveMessage.Id id = new WaveMessage.Id(order.id(), epoch, ++waves);
    return new Wave(
        id,
        phase,
        generations.current(),
        generations.drained(),
        checkpointed,
        checkpointPolicy.checkpoints(),
        window.horizon(),
        window.ordersByAge(),
        centres.admits(),
        pause.hasBegun(),
        circulatingRows,
        snapshot,
        gather,
        metrics.repeatedRows.counted(),
        metrics.usageForNextLeader(orders));
  }

  void returned(Wave wave, WaveReport report, int stages, long nowNanos) {
    if (wave.id().number() != waves || wave.phase() != phase) {
      return;
    }
    pacer.returned(nowNanos - metrics.startNanos, stages, nowNanos);
    gather = Gather.NOTHING;
    usageNanos = report.usage().isEmpty() ? usageNanos : nowNanos;
    boolean complete = report.counts().answered() == partitions;
    if (complete) {
      long lengthNanos = phase == Phase.RUNNING ? generations.lengthNanos(nowNanos) : 0;
      publish.accept(metrics.record(epoch, phase, report, lengthNanos));
    }
    Optional<StageFailure> failure =
        report
            .failure()
            .or(() ->
                limitPassed(report.workload())
                    .map(why -> new StageFailure(StageFailure.Kind.FATAL, orders.leader(), why)));
    if (failure.isPresent()) {
      decisions.failed(order.id(), epoch, failure.get());
      pacer.delay(nowNanos, SECOND_NANOS);
    } else if (complete) {
      settleSnapshot(wave, report, nowNanos);
      checkpointPolicy.observe(
          order,
          new CheckpointPolicy.Progress(
              report.workload().memoryBytes(),
              report.workload().pending(),
              metrics.busyNanos(),
              report.workload().hasSpilled() ? 1 : metrics.shareInRules()),
          nowNanos);
      switch (phase) {
        case RECOVERING -> chooseRewind(report, nowNanos);
        case RUNNING -> watchForFixpoint(wave, report, nowNanos);
        case SEALING -> seal(wave, report, nowNanos);
      }
    }
  }

  private void chooseRewind(WaveReport report, long nowNanos) {
    metrics.repeatedRows.recovering(order.plan().stores(), report.workload());
    WaveReport.PartitionCounts counts = report.counts();
    Rewind next = order.rewinds().getLast().next(epoch, counts.covers(), counts.restored());
    decisions.rewind(
        order.id(),
        next.point() < counts.earliestRewind() ? next.toTheStart() : next,
        counts.staleCovers());
    pacer.delay(nowNanos, SECOND_NANOS);
  }

  private void watchForFixpoint(Wave wave, WaveReport report, long nowNanos) {
    metrics.repeatedRows.running(wave.generation(), order.plan().stores(), report.workload());
    if (termination.observe(report.activity().idle(), report.activity().all())) {
      conclude(wave, report, nowNanos);
      return;
    }
    if (termination.awaitsConfirmation() && gather == Gather.NOTHING && isSmallAnswer(report)) {
      gather = Gather.ROWS;
    }
    generations.observe(
        report.activity().older(),
        report.workload().holdsBatches(),
        // The youngest stages have the shortest generations.
        pause.isWanted() && !pause.hasBegun() ? 0 : nowNanos - metrics.startNanos,
        nowNanos);
    pause.observe(wave, report.counts().covers(), generations.current());
    checkpointed = report.workload().checkpointed();
    circulatingRows = report.workload().circulatingRows();
    centres.observe(
        report.workload().frontier().shortfall(),
        circulatingRows,
        report.workload().rowsByStore().stream().mapToLong(rows -> rows).sum());
    window.observe(report.workload().frontier(), circulatingRows > 0, nowNanos);
    if (pause.isWanted()
        || window.binds()
        || termination.awaitsConfirmation()
        || generations.awaitsConfirmation()) {
      pacer.sendNow(nowNanos);
    }
    // While a wave waits for a worker, so does the credit that others need. Little of that counts.
    effortNanos +=
        Math.clamp(
            nowNanos - observedNanos - 2 * SECOND_NANOS, 0, Math.max(0, nowNanos - effortNanos));
    observedNanos = nowNanos;
    if (generations.stillNanos()
        > LOST_BATCH_NANOS * ClusterSize.timeoutMultiplier(orders.members().size())) {
      decisions.stuck(order.id(), epoch);
    } else if (report.workload().effort() != effort
        || report.workload().paused()
        || pause.hasBegun()
        || order.suspended()) {
      effort = report.workload().effort();
      effortNanos = nowNanos;
    } else if (nowNanos - effortNanos
        > STUCK_NANOS * ClusterSize.timeoutMultiplier(orders.members().size())) {
      decisions.stuck(order.id(), epoch);
      effortNanos += SECOND_NANOS;
    }
  }

  /** Every later wave finds the fixpoint too, so a gathered answer's decision is repeated. */
  private void conclude(Wave wave, WaveReport report, long nowNanos) {
    if (gathered == null && wave.gather() == Gather.ROWS && isSmallAnswer(report)) {
      gathered = collector.publish(order, partitions, report.output());
    }
    if (gathered == null || gathered.isCompletedExceptionally()) {
      phase = Phase.SEALING;
      pacer.sendNow(nowNanos);
    } else {
      long stage = order.id();
      StageProgress last = metrics.record(epoch, phase, report, generations.lengthNanos(nowNanos));
      var _ =
          gathered.thenAccept(all -> {
            publish.accept(last.plus(all.costOfStoring(orders.leader())));
            decisions.sealed(stage, epoch, all.stores(), all.errors());
          });
      pacer.delay(nowNanos, SECOND_NANOS);
    }
  }

  private boolean isSmallAnswer(WaveReport report) {
    return collector.isSmallResult(order.plan().stores(), report.workload().rowsByStore());
  }

  private void seal(Wave wave, WaveReport report, long nowNanos) {
    if (!order.plan().hasUniqueFixpoint()) {
      checkpointed = report.workload().checkpointed();
    }
    if (report.counts().sealed() < partitions) {
      return;
    }
    if (wave.gather() == Gather.SEALED) {
      decisions.sealed(order.id(), epoch, report.output().stores(), report.output().errors());
      pacer.delay(nowNanos, SECOND_NANOS);
    } else {
      gather = Gather.SEALED;
      pacer.sendNow(nowNanos);
    }
  }

  private void settleSnapshot(Wave wave, WaveReport report, long nowNanos) {
    if (report.refusal().isPresent()) {
      decisions.snapshotRefused(order.id(), epoch, wave.snapshot(), report.refusal().get());
    } else if (report.counts().snapshotted() < partitions) {
      return;
    } else if (wave.gather() == Gather.SNAPSHOT) {
      decisions.snapshotTaken(order.id(), epoch, wave.snapshot(), report.output().stores());
    } else {
      gather = Gather.SNAPSHOT;
      return;
    }
    snapshotSettled = wave.snapshot();
    snapshotSettledNanos = nowNanos;
  }

  /** Until the rewind is chosen, nothing fires, and it is unknown which rows will come again. */
  private boolean isOverQuotaByRepeats(WaveReport.Workload workload) {
    return phase == Phase.RECOVERING
        || metrics.repeatedRows.chargedBytes(order.plan().stores(), workload) <= order.quotaBytes();
  }

  private Optional<String> limitPassed(WaveReport.Workload workload) {
    if (order.rewinds().size() >= Generation.MAX_ATTEMPTS) {
      return Optional.of("it has been interrupted " + Generation.MAX_ATTEMPTS + " times");
    } else if (workload.memoryBytes() <= order.quotaBytes() || isOverQuotaByRepeats(workload)) {
      return Optional.empty();
    }
    List<Long> rows = workload.rowsByStore();
    return IntStream.range(0, rows.size())
        .boxed()
        .max(Comparator.comparing(rows::get))
        .map(store ->
            "relation %s grew to %d rows, past the query's memory quota of %d bytes; bound the recursion or raise the quota"
                .formatted(
                    order.plan().stores().get(store).name(), rows.get(store), order.quotaBytes()));
  }
}
