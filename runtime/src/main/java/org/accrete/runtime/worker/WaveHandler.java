package org.accrete.runtime.worker;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.accrete.core.memory.CorruptSpill;
import org.accrete.core.memory.MemoryExhausted;
import org.accrete.core.table.CorruptBlock;
import org.accrete.runtime.assignment.OwnedPartition;
import org.accrete.runtime.assignment.StageAssignment;
import org.accrete.runtime.assignment.WorkerContext;
import org.accrete.runtime.output.SealJob;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.StageOrder;
import org.accrete.runtime.port.StageProgress.Phase;
import org.accrete.runtime.progress.WaveMessage.Wave;
import org.accrete.runtime.progress.WaveReport;

/**
 * Does what a wave tells one {@link StageTask} to do: enter a generation, move the horizon, cover
 * what has drained, seal, take a snapshot. Each step is harmless when a later wave repeats it.
 * {@link WaveReporter} then reads off the answer.
 */
final class WaveHandler {
  private static final long SNAPSHOT_WAIT_NANOS = 10_000_000_000L;

  private final WorkerContext context;
  private final Collection<OwnedPartition> partitions;
  private final FailureDiagnoser diagnoser;
  private long snapshotAsked = Wave.NO_SNAPSHOT;
  private long snapshotAskedNanos;

  WaveHandler(
      WorkerContext context, Collection<OwnedPartition> partitions, FailureDiagnoser diagnoser) {
    this.context = context;
    this.partitions = partitions;
    this.diagnoser = diagnoser;
  }

  /**
   * Only for a wave that is running or sealing. Returns what could not be done: a failed seal, or
   * refused checkpoints or a refused snapshot.
   */
  WaveReport apply(Wave wave, StageAssignment assignment, EpochEvaluation evaluation) {
    evaluation.apply(wave, context.scheduler().nanos());
    boolean sealing = wave.phase() == Phase.SEALING;
    boolean inTurn = sealing && evaluation.sealsInTurn();
    Optional<StageOrder.Snapshot> snapshot =
        assignment.order.snapshot().filter(request -> request.firstTable() == wave.snapshot());
    WaveReport problems = WaveReport.NONE;
    for (OwnedPartition owned : partitions) {
      advanceCheckpoints(owned, wave, assignment.order.rewinds());
      if (sealing) {
        problems = problems.plus(seal(owned, wave, inTurn, assignment));
      }
      if (!sealing && owned.checkpointSender.lacksRoom()) {
        problems = problems.plus(WaveReport.failed(diagnoser.refusedCheckpoints()));
      }
      if (snapshot.isPresent()) {
        problems = problems.plus(takeSnapshot(owned, snapshot.get(), assignment));
      }
    }
    return problems;
  }

  private void advanceCheckpoints(OwnedPartition owned, Wave wave, List<Rewind> rewinds) {
    if (owned.checkpointSender.isDisabled() && wave.drained() > owned.partition.covers()) {
      // With no checkpoint a rewind goes back to the start, so parked rows need not outlast firing.
      owned.partition.discardRowsFiredUpTo(wave.drained());
    }
    owned.sealProgress.step();
    owned.partition.drained(wave.drained());
    owned.savedHistory.observe(wave.checkpointed(), context.scheduler().nanos());
    owned.partition.allHaveCheckpointed(owned.savedHistory.longSaved(rewinds));
    if (wave.wantsCheckpoints() || (owned.hasSuccessor() && wave.phase() == Phase.RUNNING)) {
      owned.checkpointSender.enable();
    }
  }

  /** A part that could not be built ends the task. One that could not be written can be retried. */
  private WaveReport seal(
      OwnedPartition owned, Wave wave, boolean inTurn, StageAssignment assignment) {
    owned.seal(wave, inTurn);
    return switch (owned.sealJob().flatMap(SealJob::failure).orElse(null)) {
      case null -> WaveReport.NONE;
      case MemoryExhausted exhausted -> throw exhausted;
      case CorruptBlock corrupt -> throw corrupt;
      case CorruptSpill corrupt -> throw corrupt;
      // A mapped file could not be read. As on a worker's own thread, that ends the node.
      case InternalError unreadable -> throw unreadable;
      case Throwable other -> WaveReport.failed(diagnoser.diagnose(other, assignment));
    };
  }

  private WaveReport takeSnapshot(
      OwnedPartition owned, StageOrder.Snapshot request, StageAssignment assignment) {
    long nowNanos = context.scheduler().nanos();
    if (snapshotAsked != request.firstTable()) {
      snapshotAsked = request.firstTable();
      snapshotAskedNanos = nowNanos;
    }
    try {
      owned.beginSnapshot(request);
    } catch (MemoryExhausted | CorruptBlock e) {
      return refuse(e, assignment);
    }
    Optional<SealJob> job = owned.snapshotJob(request.firstTable());
    if (job.isEmpty() && nowNanos - snapshotAskedNanos >= SNAPSHOT_WAIT_NANOS) {
      return WaveReport.refused(
          "partition " + owned.partition.number() + " of the last snapshot is missing");
    }
    return job.flatMap(SealJob::failure).map(e -> refuse(e, assignment)).orElse(WaveReport.NONE);
  }

  private WaveReport refuse(Throwable cause, StageAssignment assignment) {
    return WaveReport.refused(diagnoser.diagnose(cause, assignment).reason());
  }
}
