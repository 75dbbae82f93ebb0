package org.accrete.runtime.worker;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.Hub;
import org.accrete.runtime.assignment.OwnedPartition;
import org.accrete.runtime.assignment.StageAssignment;
import org.accrete.runtime.assignment.WorkCounters;
import org.accrete.runtime.assignment.WorkerContext;
import org.accrete.runtime.output.SealJob;
import org.accrete.runtime.output.SmallResultCollector;
import org.accrete.runtime.output.StageOutput;
import org.accrete.runtime.partition.Generation;
import org.accrete.runtime.partition.Partition;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.StageProgress.Phase;
import org.accrete.runtime.progress.WaveMessage.Gather;
import org.accrete.runtime.progress.WaveMessage.Wave;
import org.accrete.runtime.progress.WaveReport;
import org.accrete.runtime.progress.WaveReport.PartitionCounts;
import org.accrete.runtime.progress.termination.WorkerActivity;
import org.accrete.runtime.state.SpillingStore;

/** Answers a wave for one {@link StageTask}. It only reads: {@link WaveHandler} has acted first. */
final class WaveReporter {
  /** A key is reported if it has one part in this many of the worker's work. */
  private static final int HUB_WORK_DIVISOR = 16;

  private final WorkerContext context;
  private final Collection<OwnedPartition> partitions;
  private final WorkCounters counters;
  private final LongSupplier memoryBytes;

  WaveReporter(
      WorkerContext context,
      Collection<OwnedPartition> partitions,
      WorkCounters counters,
      LongSupplier memoryBytes) {
    this.context = context;
    this.partitions = partitions;
    this.counters = counters;
    this.memoryBytes = memoryBytes;
  }

  /** Says what each partition covers, from which the leader chooses the rewind. */
  WaveReport recovering(Wave wave, StageAssignment assignment) {
    List<Rewind> rewinds = assignment.order.rewinds();
    WaveReport report = ofWorker(wave, assignment, WorkerActivity.NONE, EvaluationStatus.NOT_BEGUN);
    for (OwnedPartition owned : partitions) {
      Partition partition = owned.partition;
      PartitionCounts counts =
          PartitionCounts.covering(
              partition.number(),
              partition.covers(rewinds),
              owned.takenOver,
              partition.earliestRewind(rewinds),
              owned.savedHistory.leastExpected(rewinds));
      report = report.plus(WaveReport.of(counts, StageOutput.NONE));
    }
    return report;
  }

  /** For a wave that is running or sealing. */
  WaveReport evaluating(Wave wave, StageAssignment assignment, EpochEvaluation evaluation) {
    WaveReport report =
        ofWorker(wave, assignment, evaluation.activity(wave.generation()), evaluation.status());
    for (OwnedPartition owned : partitions) {
      report =
          report
              .plus(answered(owned, wave, assignment))
              .plus(sealed(owned, wave))
              .plus(snapshotted(owned, wave));
    }
    return report;
  }

  private WaveReport ofWorker(
      Wave wave, StageAssignment assignment, WorkerActivity activity, EvaluationStatus status) {
    long nowNanos = context.scheduler().nanos();
    WaveReport.Workload workload =
        new WaveReport.Workload(
            counters.effort,
            partitions.stream().anyMatch(owned -> owned.checkpointSender.lags(nowNanos)),
            partitions.stream()
                .mapToInt(owned -> owned.checkpointSender.confirmedCovers())
                .min()
                .orElse(Generation.EVERYTHING),
            status.redoneEpoch(),
            status.pending(),
            status.circulatingRows(),
            memoryBytes.getAsLong()
                + partitions.stream().mapToLong(owned -> owned.partition.runBytes()).sum(),
            OwnedPartition.rowsByStore(partitions, assignment.order.plan()),
            status.frontier(),
            status.holdsBatches(),
            partitions.stream().anyMatch(OwnedPartition::sealAwaitsCopying)
                ? 100
                : status.pending() > 0 ? counters.copying.percent() : 0,
            partitions.stream()
                .flatMap(owned -> owned.partition.spillingStores().stream())
                .anyMatch(SpillingStore::hasSpilled));
    Map<NodeId, WaveReport.NodeUsage> usage =
        wave.gather() == Gather.NOTHING
            ? Map.of()
            : Map.of(context.self(), counters.usage(status.pending(), hubs()));
    return new WaveReport(
        PartitionCounts.NONE,
        activity,
        workload,
        usage,
        List.of(),
        StageOutput.NONE,
        Optional.empty(),
        Optional.empty());
  }

  private List<Hub> hubs() {
    long leastWork = counters.work() / HUB_WORK_DIVISOR;
    return partitions.stream().flatMap(owned -> owned.partition.hubs(leastWork)).toList();
  }

  private WaveReport answered(OwnedPartition owned, Wave wave, StageAssignment assignment) {
    StageOutput rows =
        wave.gather() == Gather.ROWS
            ? SmallResultCollector.collectRows(
                assignment.order.plan().stores(),
                owned.partition,
                context.limits().fewRows(),
                assignment.symbols)
            : StageOutput.NONE;
    return WaveReport.of(
        wave.pausesFiring() && owned.hasSuccessor()
            ? PartitionCounts.saved(
                owned.partition.number(), owned.checkpointSender.confirmedCovers())
            : PartitionCounts.ANSWERED,
        rows);
  }

  private static WaveReport sealed(OwnedPartition owned, Wave wave) {
    return owned
        .sealJob()
        .filter(job -> wave.phase() == Phase.SEALING && job.isDurable())
        .map(job ->
            wave.gather() == Gather.SEALED
                ? job.output(owned.partition.errors())
                : StageOutput.NONE)
        .map(output -> WaveReport.of(PartitionCounts.SEALED, output))
        .orElse(WaveReport.NONE);
  }

  private static WaveReport snapshotted(OwnedPartition owned, Wave wave) {
    return owned
        .snapshotJob(wave.snapshot())
        .filter(SealJob::isDurable)
        .map(job -> wave.gather() == Gather.SNAPSHOT ? job.output(Set.of()) : StageOutput.NONE)
        .map(output -> WaveReport.of(PartitionCounts.SNAPSHOTTED, output))
        .orElse(WaveReport.NONE);
  }
}
