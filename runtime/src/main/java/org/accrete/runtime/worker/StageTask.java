package org.accrete.runtime.worker;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.MemoryPool;
import org.accrete.core.time.Activity;
import org.accrete.runtime.assignment.OwnedPartition;
import org.accrete.runtime.assignment.StageAssignment;
import org.accrete.runtime.assignment.WorkCounters;
import org.accrete.runtime.assignment.WorkerContext;
import org.accrete.runtime.exchange.SharedCredit;
import org.accrete.runtime.output.SealProgress;
import org.accrete.runtime.partition.Partition;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.StageFailure;
import org.accrete.runtime.port.StageProgress.Phase;
import org.accrete.runtime.progress.WaveMessage.Wave;
import org.accrete.runtime.progress.WaveReport;
import org.accrete.runtime.recovery.CheckpointMessage;
import org.accrete.runtime.recovery.ReplayProgress;
import org.accrete.runtime.schedule.VectorBackoff;
import org.accrete.runtime.spill.OutOfCoreRecovery;
import org.accrete.runtime.state.ScratchBuffers;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part in one stage, through all its epochs. In each it first gets its partitions
 * ready, and then, once the rewind is committed, evaluates.
 *
 * <p>Whatever goes wrong in here fails this stage and leaves the worker and its other stages alone.
 */
final class StageTask implements AutoCloseable {

  private static final int LIGHT_GENERATIONS = 10;

  /** Looking at so many stamps takes about as long as joining and merging a row. */
  private static final int FACTS_REWOUND_PER_ROW = 64;

  private final WorkerContext context;
  private final int worker;
  private final MemoryPool memory;
  private final ScratchBuffers scratch;
  private final WorkCounters counters;
  private final ByteSink buffer;
  private final SharedCredit sharedCredit;
  private final Map<Integer, OwnedPartition> partitions = new TreeMap<>();
  private final ReplayProgress replay = new ReplayProgress(SealProgress.SHORT_SEAL_NANOS);
  private final VectorBackoff backoff = new VectorBackoff();
  private final SliceAggregators slices;
  private final OutOfCoreRecovery recovery;
  private final StandbyScheduler standbys;
  private final FailureDiagnoser diagnoser;
  private final WaveHandler waveHandler;
  private final WaveReporter waveReporter;
  private final long startedNanos;
  private StageAssignment assignment;
  private List<Integer> assigned;
  private Set<OwnedPartition> evaluated = Set.of();
  private boolean charged;
  private boolean hasBroadcast;
  private boolean pausedForCheckpoint;
  private boolean pausedForMove;
  private @Nullable List<Rewind> rewinding;
  private @Nullable EpochEvaluation evaluation;
  private @Nullable StageFailure failure;

  /** The {@code buffer} is the worker's, and holds nothing between steps. */
  StageTask(
      WorkerContext context,
      int worker,
      StageAssignment assignment,
      ByteSink buffer,
      SharedCredit sharedCredit) {
    this.sharedCredit = sharedCredit;
    this.context = context;
    this.worker = worker;
    this.assignment = assignment;
    this.buffer = buffer;
    startedNanos = context.scheduler().nanos();
    assigned = assignment.partitionsOf(worker);
    memory = assignment.memory.child();
    scratch = new ScratchBuffers(memory, assignment.symbols, context.limits().vectorRows());
    counters =
        new WorkCounters(assignment.order.plan().pipelines().size(), context.scheduler()::nanos);
    slices = new SliceAggregators(context, scratch, counters.pipelines, assignment.heap);
    recovery = new OutOfCoreRecovery(memory.pager(), partitions.values());
    standbys =
        new StandbyScheduler(context, worker, assignment, partitions.values(), scratch, memory);
    diagnoser = new FailureDiagnoser(context, partitions.values());
    waveHandler = new WaveHandler(context, partitions.values(), diagnoser);
    waveReporter =
        new WaveReporter(
            context,
            partitions.values(),
            counters,
            () -> memory.bytes() - standbys.bytes() - slices.spareBytes());
  }

  StageAssignment assignment() {
    return assignment;
  }

  void update(StageAssignment latest) {
    if (latest.epoch() != assignment.epoch()) {
      endEvaluation();
      pausedForMove = false;
      assigned = latest.partitionsOf(worker);
      failure = failure != null && failure.endsWithEpoch() ? null : failure;
      guarded(this::releaseUnassigned, false);
    }
    assignment = latest;
    partitions.values().forEach(owned -> owned.update(latest));
    standbys.update(latest);
  }

  private boolean releaseUnassigned() {
    partitions.values().stream()
        .filter(owned -> !assigned.contains(owned.partition.number()))
        .forEach(OwnedPartition::close);
    int before = partitions.size();
    boolean any = partitions.keySet().retainAll(assigned);
    replay.keep(any ? (double) partitions.size() / before : 1);
    return any;
  }

  /** Whether the stage is young and has done little here, as a lookup has. */
  boolean isLight(long nowNanos) {
    return counters.effort < context.limits().stepRows()
        && nowNanos - startedNanos < LIGHT_GENERATIONS * context.limits().generationNanos();
  }

  /** Empty unless its time for each row says how fast the node is. */
  List<Integer> partitionsInMemory() {
    return evaluation == null || recovery.isShort() ? List.of() : assigned;
  }

  long effort() {
    return counters.effort;
  }

  long nanosToFlush(long nowNanos) {
    return evaluation == null ? Long.MAX_VALUE : evaluation.nanosToFlush(nowNanos);
  }

  /** Why the last step found nothing to do. */
  Activity causeOfWaiting() {
    if (failure != null || assignment.order.suspended()) {
      return Activity.WAITING_FOR_WORK;
    } else if (awaitsBroadcast()) {
      return Activity.WAITING_FOR_INPUT;
    } else if (evaluation == null) {
      return partitions.size() < assigned.size()
          ? Activity.WAITING_FOR_INPUT
          : Activity.WAITING_FOR_RECOVERY;
    }
    for (OwnedPartition owned : partitions.values()) {
      if (owned.sealAwaitsCheckpoints()) {
        return Activity.WAITING_FOR_CHECKPOINT;
      } else if (owned.isSealUnfinished()) {
        return Activity.WAITING_FOR_COPY;
      }
    }
    if (pausedForCheckpoint) {
      return Activity.WAITING_FOR_CHECKPOINT;
    } else if (pausedForMove) {
      return Activity.WAITING_FOR_RECOVERY;
    }
    return evaluation.lacksCredit() ? Activity.WAITING_FOR_CREDIT : Activity.WAITING_FOR_WORK;
  }

  int step(int budgetRows) {
    long startNanos = context.scheduler().nanos();
    int work =
        guarded(
            () -> evaluation == null ? prepare() : evaluate(evaluation, budgetRows, startNanos), 0);
    if (work > 0) {
      long nanos = context.scheduler().nanos() - startNanos;
      counters.busyNanos += nanos;
      context.meter().worked(assignment.order.id(), nanos);
    }
    return work + (isReady() && standbys.step() ? context.limits().stepRows() : 0);
  }

  WaveReport answer(Wave wave) {
    if (wave.id().epoch() != assignment.epoch()) {
      return WaveReport.NONE;
    } else if (evaluation == null) {
      step(context.limits().stepRows());
    }
    WaveReport report = guarded(() -> applyAndReport(wave), WaveReport.NONE);
    return failure == null ? report : WaveReport.failed(failure);
  }

  /** A task that is not ready for the wave's phase answers for no partition. */
  private WaveReport applyAndReport(Wave wave) {
    EpochEvaluation current = evaluation;
    if (wave.phase() == Phase.RECOVERING) {
      return isReady() ? waveReporter.recovering(wave, assignment) : WaveReport.NONE;
    } else if (current == null) {
      return WaveReport.NONE;
    }
    pausedForMove = wave.pausesFiring();
    WaveReport problems = waveHandler.apply(wave, assignment, current);
    return problems.plus(waveReporter.evaluating(wave, assignment, current));
  }

  void receive(NodeId from, CheckpointMessage reply) {
    OwnedPartition owned = partitions.get(reply.stream().subject());
    if (owned != null) {
      owned.checkpointSender.receive(from, reply, context.scheduler().nanos());
      owned.sealProgress.log().receive(from, reply, context.scheduler().nanos());
    }
  }

  private boolean isReady() {
    return partitions.size() == assigned.size()
        && partitions.values().stream().allMatch(OwnedPartition::isRestored);
  }

  private boolean awaitsBroadcast() {
    return !hasBroadcast && !assigned.isEmpty();
  }

  /** The task answers waves and merges rows meanwhile, so a recovery waits for no slow node. */
  private void prepareBroadcast() {
    if (awaitsBroadcast()) {
      hasBroadcast = assignment.prepareBroadcast(context);
      replay.setAwaitsInput(!hasBroadcast);
    }
  }

  private int prepare() {
    prepareBroadcast();
    if (!charged) {
      charged = true;
      assignment.heap.charge(
          assignment.fragmentedPlan.heapBytes(context.limits().vectorRows(), assigned.size()));
    }
    if (continueRewind()) {
      return context.limits().stepRows();
    }
    for (int number : assigned) {
      if (!partitions.containsKey(number)) {
        standbys
            .takeOver(number)
            .or(() -> OwnedPartition.open(context, assignment, number, scratch, memory))
            .ifPresent(owned -> partitions.put(number, owned));
      }
    }
    if (recovery.restore()) {
      return context.limits().stepRows();
    } else if (!isReady() || !assignment.mayFire()) {
      return continueCheckpoints();
    }
    List<Rewind> rewinds = assignment.order.rewinds();
    rewinding = rewinds;
    if (continueRewind()) {
      return context.limits().stepRows();
    }
    // The lost owner of a partition may have been deep in a firing, which is now the next one.
    long interrupted = partitions.values().stream().anyMatch(each -> each.takenOver) ? 1 : 0;
    long pendingAgain = interrupted + recovery.rewind(rewinds);
    List<Partition> owned = partitions.values().stream().map(each -> each.partition).toList();
    int lostAfter = Math.min(rewinds.getLast().point(), slices.beginEpoch(assignment, owned));
    replay.tookOverSeals(
        partitions.values().stream()
            .filter(each -> !evaluated.contains(each))
            .mapToLong(each -> each.sealProgress.lostNanos())
            .sum());
    // A worker that has yet to get the tables would have fired nothing without the fault either.
    boolean wasWaiting = awaitsBroadcast() && !evaluated.isEmpty();
    replay.rewound(
        rewinds.get(Math.max(0, rewinds.size() - 2)).epoch(),
        lostAfter,
        wasWaiting ? 0 : pendingAgain);
    evaluated = Set.copyOf(partitions.values());
    evaluation =
        new EpochEvaluation(
            context,
            assignment,
            worker,
            partitions.values(),
            replay,
            backoff,
            slices,
            memory,
            scratch,
            counters,
            sharedCredit);
    return 1;
  }

  /** A rewind that has begun is finished first, even if its epoch has ended meanwhile. */
  private boolean continueRewind() {
    int budget = FACTS_REWOUND_PER_ROW * context.limits().stepRows();
    if (rewinding != null && !recovery.prepareRewind(rewinding, budget)) {
      rewinding = null;
    }
    return rewinding != null;
  }

  private int evaluate(EpochEvaluation current, int budgetRows, long nowNanos) {
    prepareBroadcast();
    // That wait must not look like a lost message.
    counters.effort += awaitsBroadcast() ? 1 : 0;
    int work = 0;
    int copyingWork = 0;
    boolean lagging = false;
    boolean waitsForCopy = false;
    for (OwnedPartition owned : partitions.values()) {
      int sent = recovery.checkpoint(owned, buffer, nowNanos) ? context.limits().stepRows() : 0;
      // A checkpoint may have to wait for the seal, which must not hold up a recovery.
      boolean lags = owned.checkpointSender.lags(nowNanos) && !owned.isBeingSealed();
      assignment.setHasStaleBackup(
          owned.partition.number(), owned.checkpointSender.hasStaleBackup());
      work += sent;
      lagging |= lags;
      if (assignment.order.rewinds().size() > 1 && owned.checkpointSender.isCopyingToNewBackup()) {
        copyingWork += sent;
        waitsForCopy |= lags;
      }
      // Waiting for a seal to end must not look like a lost message.
      counters.effort += owned.reopenForWaitingRows() ? 1 : 0;
    }
    work +=
        current.step(
            budgetRows,
            !lagging && !pausedForMove && !awaitsBroadcast() && !assignment.order.suspended(),
            nowNanos);
    pausedForCheckpoint = lagging;
    counters.copying.note(copyingWork, work, waitsForCopy);
    assignment.heap.check();
    return work;
  }

  /**
   * While other workers restore their partitions, this one has time for checkpoints. It begins no
   * stream, since that may discard rows which the coming rewind needs.
   */
  private int continueCheckpoints() {
    int work = 0;
    for (OwnedPartition owned : partitions.values()) {
      boolean sent = owned.checkpointSender.continueStream(buffer, context.scheduler().nanos());
      work += sent ? context.limits().stepRows() : 0;
    }
    return work;
  }

  private <T> T guarded(Supplier<T> action, T otherwise) {
    if (failure != null) {
      return otherwise;
    }
    try {
      return action.get();
    } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
      failure = diagnoser.diagnose(e, assignment);
      buffer.truncate(0);
      close();
      return otherwise;
    }
  }

  private void endEvaluation() {
    Optional.ofNullable(evaluation).ifPresent(EpochEvaluation::close);
    evaluation = null;
  }

  @Override
  public void close() {
    endEvaluation();
    slices.close();
    partitions.values().forEach(OwnedPartition::close);
    partitions.clear();
    standbys.close();
  }
}
