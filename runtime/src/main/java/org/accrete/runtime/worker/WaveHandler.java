package org.accrete.runtime.worker;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.accrete.core.memory.LimitExceeded;
import org.accrete.core.memory.MemoryExhausted;
import org.accrete.core.plan.Hub;
import org.accrete.core.table.CorruptBlock;
import org.accrete.runtime.assignment.InputPart;
import org.accrete.runtime.assignment.OwnedPartition;
import org.accrete.runtime.assignment.StageAssignment;
import org.accrete.runtime.assignment.WorkCounters;
import org.accrete.runtime.assignment.WorkerContext;
import org.accrete.runtime.memory.MemoryAccount;
import org.accrete.runtime.output.SealJob;
import org.accrete.runtime.output.SmallResultCollector;
import org.accrete.runtime.output.StageOutput;
import org.accrete.runtime.partition.Generation;
import org.accrete.runtime.port.StageFailure;
import org.accrete.runtime.port.StageOrder;
import org.accrete.runtime.port.StageProgress.Phase;
import org.accrete.runtime.progress.PassProgress;
import org.accrete.runtime.progress.WaveMessage.Gather;
import org.accrete.runtime.progress.WaveMessage.Wave;
import org.accrete.runtime.progress.WaveReport;
import org.accrete.runtime.progress.WaveReport.PartitionCounts;
import org.accrete.runtime.progress.termination.WorkerActivity;
import org.accrete.runtime.state.FrontierStats;
import org.jspecify.annotations.Nullable;

/** Passes a wave's news to one {@link StageTask}'s partitions, and answers for them. */
final class WaveHandler {
  private static final System.Logger LOG = System.getLogger(WaveHandler.class.getName());
  private static final long SNAPSHOT_WAIT_NANOS = 10_000_000_000L;

  /** A key is reported if it has one part in this many of the worker's work. */
  private static final int MOST_HUBS = 16;

  private final WorkerContext context;
  private final Collection<OwnedPartition> partitions;
  private final WorkCounters counters;
  private final MemoryAccount memory;
  private long snapshotAsked = Wave.NO_SNAPSHOT;
  private long snapshotAskedNanos;

  WaveHandler(
      WorkerContext context,
      Collection<OwnedPartition> ownedPartitions,
      WorkCounters counters,
      MemoryAccount memory) {
    this.context = context;
    this.partitions = ownedPartitions;
    this.counters = counters;
    this.memory = memory;
  }

  /** A share that is not ready for the wave's phase answers for no partition. */
  WaveReport answer(
      Wave wave, StageAssignment assignment, boolean ready, @Nullable EpochEvaluation evaluation) {
    boolean recovering = wave.phase() == Phase.RECOVERING;
    if (recovering ? !ready : evaluation == null) {
      return WaveReport.NONE;
    }
    long nowNanos = context.scheduler().nanos();
    WorkerActivity activity =
        recovering || evaluation == null
            ? WorkerActivity.NONE
            : evaluation.answer(wave.generation(), wave.drained(), nowNanos);
    long pending = evaluation == null ? 0 : evaluation.pending();
    WaveReport.Workload workload =
        new WaveReport.Workload(
            counters.effort,
            partitions.stream().anyMatch(owned -> owned.checkpointSender.lags(nowNanos)),
            partitions.stream()
                .mapToInt(owned -> owned.checkpointSender.confirmedCovers())
                .min()
                .orElse(Generation.EVERYTHING),
            evaluation == null ? Long.MAX_VALUE : evaluation.redoneEpoch(),
            pending,
            memory.bytes(),
            rowsByStore(assignment),
            evaluation == null ? FrontierStats.NONE : evaluation.setHorizon(wave.horizon()),
            evaluation == null ? PassProgress.NONE : evaluation.passProgress());
    WaveReport report =
        new WaveReport(
            PartitionCounts.NONE,
            activity,
            workload,
            wave.gather() == Gather.NOTHING
                ? Map.of()
                : Map.of(context.self(), counters.usage(pending, hubs())),
            StageOutput.NONE,
            Optional.empty(),
            Optional.empty());
    boolean inTurn =
        wave.phase() == Phase.SEALING && evaluation != null && evaluation.sealsInTurn();
    for (OwnedPartition owned : partitions) {
      report = report.plus(answerFor(owned, wave, assignment, inTurn));
    }
    return report;
  }

  private List<Hub> hubs() {
    long leastWork = counters.work() / MOST_HUBS;
    return partitions.stream().flatMap(owned -> owned.partition.hubs(leastWork)).toList();
  }

  private WaveReport answerFor(
      OwnedPartition owned, Wave wave, StageAssignment assignment, boolean inTurn) {
    StageOrder order = assignment.order;
    if (wave.phase() == Phase.RECOVERING) {
      int covers = owned.partition.covers(order.rewinds());
      return WaveReport.of(
          PartitionCounts.covering(
              owned.partition.number(),
              covers,
              owned.takenOver,
              owned.partition.earliestRewind(order.rewinds())),
          StageOutput.NONE);
    }
    if (wave.gather() == Gather.ROWS) {
      owned.requireIntactInput();
    } else if (wave.gather() == Gather.USAGE) {
      owned.watchInput();
    }
    owned.partition.drained(wave.drained());
    owned.checkpointSender.allHaveCheckpointed(wave.checkpointed());
    if (wave.wantsCheckpoints()) {
      owned.checkpointSender.enable();
    }
    StageOutput rows =
        wave.gather() == Gather.ROWS
            ? SmallResultCollector.collectRows(
                order.plan().stores(),
                owned.partition,
                context.limits().fewRows(),
                assignment.symbols)
            : StageOutput.NONE;
    WaveReport report = WaveReport.of(PartitionCounts.ANSWERED, rows);
    if (wave.phase() == Phase.SEALING) {
      report =
          report.plus(
              owned
                  .seal(inTurn)
                  .map(sealJob -> sealed(owned, sealJob, wave, assignment))
                  .orElse(WaveReport.NONE));
    }
    return order
        .snapshot()
        .filter(request -> request.firstTable() == wave.snapshot())
        .map(request -> snapshot(owned, wave, request, assignment))
        .orElse(WaveReport.NONE)
        .plus(report);
  }

  private WaveReport sealed(
      OwnedPartition owned, SealJob sealJob, Wave wave, StageAssignment assignment) {
    if (!sealJob.isDurable()) {
      Optional<Throwable> failure = sealJob.failure();
      if (failure.orElse(null) instanceof MemoryExhausted exhausted) {
        throw exhausted;
      } else if (failure.orElse(null) instanceof CorruptBlock corrupt) {
        throw corrupt;
      }
      return failure.map(e -> WaveReport.failed(diagnose(e, assignment))).orElse(WaveReport.NONE);
    }
    boolean gathered = wave.gather() == Gather.SEALED;
    return WaveReport.of(
        PartitionCounts.SEALED,
        gathered ? sealJob.output(owned.partition.errors()) : StageOutput.NONE);
  }

  private WaveReport snapshot(
      OwnedPartition owned, Wave wave, StageOrder.Snapshot request, StageAssignment assignment) {
    long nowNanos = context.scheduler().nanos();
    if (snapshotAsked != request.firstTable()) {
      snapshotAsked = request.firstTable();
      snapshotAskedNanos = nowNanos;
    }
    Optional<SealJob> snapshot;
    try {
      snapshot = owned.snapshot(request);
    } catch (MemoryExhausted | CorruptBlock e) {
      return WaveReport.refused(diagnose(e, assignment).reason());
    }
    if (snapshot.isEmpty()) {
      return nowNanos - snapshotAskedNanos < SNAPSHOT_WAIT_NANOS
          ? WaveReport.NONE
          : WaveReport.refused(
              "partition " + owned.partition.number() + " of the last snapshot is missing");
    } else if (!snapshot.get().isDurable()) {
      return snapshot
          .get()
          .failure()
          .map(e -> WaveReport.refused(diagnose(e, assignment).reason()))
          .orElse(WaveReport.NONE);
    }
    boolean gathered = wave.gather() == Gather.SNAPSHOT;
    return WaveReport.of(
        PartitionCounts.SNAPSHOTTED, gathered ? snapshot.get().output(Set.of()) : StageOutput.NONE);
  }

  /** Says what went wrong, and tells storage if the cause lies there. */
  StageFailure diagnose(Throwable error, StageAssignment assignment) {
    StageFailure.Kind kind = StageFailure.Kind.FATAL;
    if (error instanceof InputPart.Overwritten) {
      kind = StageFailure.Kind.TAINTED;
    } else if (error instanceof CorruptBlock corrupt) {
      context.parts().suspect(corrupt.part());
      kind = StageFailure.Kind.CORRUPT_INPUT;
    } else if (MemoryExhausted.isForDisk(error)) {
      context.parts().diskRefused(String.valueOf(error.getMessage()));
      kind = StageFailure.Kind.DISK_FULL;
    } else if (error instanceof IOException) {
      kind = StageFailure.Kind.DISK_FULL;
    }
    return new StageFailure(kind, context.self(), explain(error, assignment));
  }

  private String explain(Throwable error, StageAssignment assignment) {
    if (error instanceof InputPart.Overwritten || error instanceof CorruptBlock) {
      return "on node " + context.self() + ", " + error.getMessage();
    } else if (error instanceof IOException) {
      return "node " + context.self() + " could not save its work: " + error.getMessage();
    } else if (error instanceof LimitExceeded || error instanceof OutOfMemoryError) {
      String reason =
          error instanceof LimitExceeded
              ? error.getMessage()
              : "it ran out of heap; use fewer or shorter symbols, or smaller rules";
      return "%s is too much for node %s: %s"
          .formatted(assignment.order.plan().title(), context.self(), reason);
    } else if (error instanceof MemoryExhausted) {
      List<Long> rows = rowsByStore(assignment);
      String largest =
          IntStream.range(0, rows.size())
              .boxed()
              .max(Comparator.comparing(rows::get))
              .map(store -> assignment.order.plan().stores().get(store).name())
              .orElse("");
      return "relation %s outgrew node %s: %s"
          .formatted(largest, context.self(), error.getMessage());
    }
    LOG.log(Level.ERROR, "stage " + assignment.order.id() + " failed", error);
    return "internal error on node " + context.self() + ", described in its log: " + error;
  }

  private List<Long> rowsByStore(StageAssignment assignment) {
    return IntStream.range(0, assignment.order.plan().stores().size())
        .mapToObj(store ->
            partitions.stream()
                .mapToLong(owned -> owned.partition.stores().get(store).facts().size())
                .sum())
        .toList();
  }
}
