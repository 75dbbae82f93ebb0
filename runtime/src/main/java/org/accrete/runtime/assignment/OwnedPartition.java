package org.accrete.runtime.assignment;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.accrete.core.env.Network;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.Memory;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.storage.Replicas;
import org.accrete.core.table.Part;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunLimits;
import org.accrete.core.table.TableFile;
import org.accrete.core.wire.Codec;
import org.accrete.runtime.memory.WorkingSet;
import org.accrete.runtime.output.PartPublisher;
import org.accrete.runtime.output.PartitionSealer;
import org.accrete.runtime.output.PartitionWriter;
import org.accrete.runtime.output.SealJob;
import org.accrete.runtime.output.SealProgress;
import org.accrete.runtime.partition.Partition;
import org.accrete.runtime.partition.PartitionState;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.StageOrder;
import org.accrete.runtime.progress.WaveMessage.Wave;
import org.accrete.runtime.recovery.CheckpointMessage;
import org.accrete.runtime.recovery.CheckpointRestorer;
import org.accrete.runtime.recovery.CheckpointSender;
import org.accrete.runtime.recovery.SavedHistory;
import org.accrete.runtime.recovery.SealLog;
import org.accrete.runtime.state.PendingFacts;
import org.accrete.runtime.state.ScratchBuffers;
import org.jspecify.annotations.Nullable;

/**
 * A partition that a worker owns, from taking it over to giving it up: restoring it, streaming its
 * checkpoints, taking its snapshots and sealing it.
 */
public final class OwnedPartition implements AutoCloseable {
  /** Generations for which a partition at the fixpoint begins no checkpoint. */
  private static final int SEALING_GRACE = 20;

  public final Partition partition;
  public final CheckpointSender checkpointSender;
  public final SealProgress sealProgress;
  public final SavedHistory savedHistory = new SavedHistory();
  public final WorkingSet workingSet;

  /** Whether it may have had a past elsewhere, which needs an epoch after the stage's first. */
  public final boolean takenOver;

  private final WorkerContext context;
  private final PartitionWriter writer;
  private final PartitionSealer sealer;

  private StageAssignment assignment;
  private @Nullable CheckpointRestorer restorer;
  private boolean awaitsCheckpoints;

  private @Nullable SealJob snapshot;
  private long snapshotTable;

  /** A partition as it is before any restore, and what writes its files. */
  record Empty(Partition partition, PartitionWriter writer) {}

  /** The {@code restorer} is absent if the stage has just begun. */
  OwnedPartition(
      WorkerContext context,
      StageAssignment assignment,
      Empty empty,
      WorkingSet workingSet,
      @Nullable CheckpointRestorer restorer) {
    this.restorer = restorer;
    this.workingSet = workingSet;
    this.context = context;
    this.assignment = assignment;
    partition = empty.partition();
    writer = empty.writer();
    sealProgress = writer.progress();
    long stage = assignment.order.id();
    sealer = new PartitionSealer(partition, assignment.order, writer);
    checkpointSender =
        new CheckpointSender(
            stage,
            partition,
            context.limits().checkpointChunkBytes(),
            context.scheduler().nanos(),
            poster(context),
            context.parts()::copyTo);
    takenOver = restorer != null;
    if (takenOver) {
      sealProgress.inherit(
          SealLog.read(context.checkpoints(), stage, partition.number()), context.parts());
    } else {
      partition.moveTo(PartitionState.RUNNING);
      disableCheckpointsIfRecomputed();
    }
    update(assignment);
  }

  /** Takes a partition over, unless some of its input is not on this node yet. */
  public static Optional<OwnedPartition> open(
      WorkerContext context,
      StageAssignment assignment,
      int number,
      ScratchBuffers shared,
      Memory memory) {
    WorkingSet workingSet = new WorkingSet(memory, assignment.partitionsOf(context.self()));
    return empty(context, assignment, number, shared, memory, workingSet)
        .map(empty -> {
          CheckpointRestorer restorer =
              assignment.mayFire()
                  ? null
                  : CheckpointRestorer.of(
                      context.checkpoints(),
                      context.parts(),
                      assignment.order.id(),
                      empty.partition());
          return new OwnedPartition(context, assignment, empty, workingSet, restorer);
        });
  }

  static Optional<Empty> empty(
      WorkerContext context,
      StageAssignment assignment,
      int number,
      ScratchBuffers shared,
      Memory memory,
      WorkingSet workingSet) {
    PartitionWriter writer = newWriter(context, assignment, number, memory);
    ScratchBuffers scratch = new ScratchBuffers(shared, workingSet, writer);
    BiConsumer<Long, MemorySegment> noteIfProbed =
        (table, bytes) -> {
          if (assignment.fragmentedPlan.probes(table)) {
            workingSet.probes(bytes);
          }
        };
    return openAll(context, assignment, assignment.order.inputs(), number, noteIfProbed)
        .filter(_ -> assignment.broadcast.hold())
        .map(files -> {
          try {
            return new Partition(
                number,
                assignment.fragmentedPlan,
                files,
                Optional.of(assignment.broadcast),
                scratch,
                memory,
                assignment.symbols,
                assignment.symbolAccountOf(number));
          } catch (RuntimeException e) {
            assignment.broadcast.release();
            throw e;
          }
        })
        .map(partition -> {
          workingSet.setStoresFlush(partition::flushesAllFacts);
          return new Empty(partition, writer);
        });
  }

  private static PartitionWriter newWriter(
      WorkerContext context, StageAssignment assignment, int number, Memory memory) {
    RunLimits limits = RunLimits.forVectorsOf(context.limits().vectorRows());
    return new PartitionWriter(
        assignment.order,
        number,
        context.limits(),
        new RunContext(memory, assignment.symbols, limits),
        new RunContext(assignment.memory, assignment.symbols, limits),
        new PartPublisher(
            context.parts(),
            context.scheduler()::compute,
            context.sealQueue(),
            context.limits().fewRows(),
            assignment.order.lostParts()),
        new SealProgress(
            new SealLog(
                assignment.order.id(),
                number,
                context.parts(),
                poster(context),
                context.scheduler().nanos()),
            assignment.order.plan().hasUniqueFixpoint(),
            context.scheduler()::nanos));
  }

  /** Asks for every part, even after one is found missing, so that all are fetched at once. */
  private static <K> Optional<Map<K, List<TableFile>>> openAll(
      WorkerContext context,
      StageAssignment assignment,
      Map<K, List<Part>> tables,
      int number,
      BiConsumer<K, MemorySegment> each) {
    Map<K, List<TableFile>> opened = new HashMap<>();
    boolean whole = true;
    for (Map.Entry<K, List<Part>> table : tables.entrySet()) {
      List<TableFile> files = new ArrayList<>();
      for (Part part : table.getValue()) {
        if (part.partitionAmong(assignment.orders.placement().size()) == number) {
          Optional<MemorySegment> open = context.parts().open(part);
          open.ifPresent(bytes -> {
            files.add(TableFile.open(part, bytes, assignment.symbols, context.memory().pager()));
            each.accept(table.getKey(), bytes);
          });
          whole &= open.isPresent();
        }
      }
      opened.put(table.getKey(), files);
    }
    return whole ? Optional.of(opened) : Optional.empty();
  }

  /** How many facts each of the plan's stores holds, in all these partitions together. */
  public static List<Long> rowsByStore(Collection<OwnedPartition> partitions, StagePlan plan) {
    return IntStream.range(0, plan.stores().size())
        .mapToObj(store ->
            partitions.stream()
                .mapToLong(owned -> owned.partition.stores().get(store).facts().size())
                .sum())
        .toList();
  }

  public void update(StageAssignment latest) {
    boolean wasDisturbed =
        latest.epoch() != assignment.epoch()
            && assignment.orders.placement().stream().allMatch(each -> each.successor().isEmpty());
    if (latest.epoch() != assignment.epoch()) {
      snapshot = null;
      sealer.job().ifPresent(SealJob::markUnconfirmed);
      if (!assignment.fragmentedPlan.isOnePass() || !partition.isFinished()) {
        // Only one pass is redone for the lost partitions alone, if the others are known to be
        // finished. Any other stage would start over at each crash.
        checkpointSender.resume(context.scheduler().nanos());
      }
    }
    assignment = latest;
    Replicas replicas = latest.orders.placement().get(partition.number());
    sealProgress.log().setBackups(latest.epoch(), replicas.backups());
    if (!latest.fragmentedPlan.isOnePass()) {
      checkpointSender.setColdReplicas(replicas.cold(), wasDisturbed, context.scheduler().nanos());
    }
    boolean afterFault = latest.epoch() > latest.order.rewinds().getFirst().epoch();
    if (afterFault) {
      writer.publisher().sendWholeParts();
    }
    checkpointSender.setFurtherBackupsAwaited(replicas.movesSoon());
    checkpointSender.setBackups(latest.epoch(), replicas.backups(), afterFault);
  }

  /** Whether it is about to move. */
  public boolean hasSuccessor() {
    return assignment.orders.placement().get(partition.number()).successor().isPresent();
  }

  public boolean isRestored() {
    return partition.state() != PartitionState.RESTORING;
  }

  /** Restores about a full chunk's bytes, if any are left. */
  public void restore() {
    if (restorer != null && !restorer.step(context.limits().checkpointChunkBytes())) {
      restorer = null;
      partition.moveTo(PartitionState.RUNNING);
      disableCheckpointsIfRecomputed();
    }
  }

  /** The rows that a turn could deal with. Facts beyond the horizon earn none. */
  public long waiting(boolean mayFire) {
    long notDue =
        partition.firingSources().stream()
            .filter(each -> !each.isDue())
            .mapToLong(PendingFacts::count)
            .sum();
    return partition.backlogs().rowsToMerge() + (mayFire ? partition.pending() - notDue : 0);
  }

  public boolean pageIn() {
    return !isBeingSealed() && workingSet.pageIn();
  }

  public boolean pageOut() {
    return !isBeingSealed() && workingSet.pageOut();
  }

  /**
   * The stage has reached its fixpoint: starts sealing, at once or else in its next turn.
   *
   * <p>An old stage that has several fixpoints first waits a while for every partition to save this
   * one. A crash then leads back to the same rows, and undoes no other node's seal.
   */
  public void seal(Wave wave, boolean inTurn) {
    Replicas replicas = assignment.orders.placement().get(partition.number());
    boolean savesFixpoint =
        wave.wantsCheckpoints()
            && !assignment.order.plan().hasUniqueFixpoint()
            && !replicas.backups().isEmpty();
    partition.drained(wave.generation());
    if (partition.state() == PartitionState.RUNNING) {
      partition.moveTo(PartitionState.AT_FIXPOINT);
      sealProgress.reachedFixpoint();
      if (!savesFixpoint) {
        preferSealToCheckpoints();
      }
    } else if (sealProgress.isLong()) {
      // Sealing was not the quicker way after all, and a new owner would repeat the whole stage.
      checkpointSender.allowFullCheckpoints();
    }
    awaitsCheckpoints =
        savesFixpoint && wave.checkpointed() < wave.generation() && !sealProgress.isLong();
    if (!inTurn) {
      beginSealing();
    }
    sealer.job().ifPresent(job -> job.republish(context.scheduler().nanos()));
  }

  private void preferSealToCheckpoints() {
    postponeCheckpoints(SEALING_GRACE);
    if (assignment.order.plan().recovery() == StagePlan.Recovery.RECOMPUTE
        && (assignment.order.rewinds().size() == 1 || assignment.fragmentedPlan.onlyMovesRows())) {
      // Sealing is the quicker way to get the same rows onto a second disk.
      checkpointSender.skipFullCheckpoints();
    }
  }

  public Optional<SealJob> sealJob() {
    return sealer.job();
  }

  public boolean awaitsSealing() {
    return partition.state() == PartitionState.AT_FIXPOINT;
  }

  /** Whether every seal is waiting for this partition's copy to a backup that a fault made new. */
  public boolean sealAwaitsCopying() {
    return awaitsSealing() && awaitsCheckpoints && checkpointSender.isUnprotected();
  }

  public boolean sealAwaitsCheckpoints() {
    return awaitsSealing() && awaitsCheckpoints;
  }

  /** Whether its seal has begun, and some part of it is not yet durable. */
  public boolean isSealUnfinished() {
    return sealer.job().filter(job -> !job.isDurable()).isPresent();
  }

  /** See {@link PartitionSealer#reopenForWaitingRows}. */
  public boolean reopenForWaitingRows() {
    return sealer.reopenForWaitingRows();
  }

  /** Does nothing unless it {@link #awaitsSealing}. */
  public void beginSealing() {
    if (awaitsSealing()
        && !awaitsCheckpoints
        && sealProgress.isReady()
        && assignment.broadcast.areReady()) {
      sealer.begin();
    }
  }

  /** Whether other threads may be reading the partition. */
  public boolean isBeingSealed() {
    return sealer.isReading();
  }

  /** Starts the snapshot if that has not begun, unless its predecessor is not on this node yet. */
  public void beginSnapshot(StageOrder.Snapshot request) {
    if (snapshot == null || snapshotTable != request.firstTable()) {
      // If this one cannot begin, the last one must not pass for it.
      snapshot = null;
      snapshotTable = request.firstTable();
      snapshot =
          openAll(context, assignment, request.previous(), partition.number(), (_, _) -> {})
              .map(previous ->
                  SealJob.ofSnapshot(
                      assignment.order.plan().stores(),
                      partition,
                      request.firstTable(),
                      previous,
                      writer))
              .orElse(null);
    }
  }

  /** The snapshot that was ordered with this {@code firstTable}, if it has begun. */
  public Optional<SealJob> snapshotJob(long firstTable) {
    return Optional.ofNullable(snapshot).filter(_ -> snapshotTable == firstTable);
  }

  /** Until a wave says that they are worth their cost. */
  private void disableCheckpointsIfRecomputed() {
    if (assignment.order.plan().recovery() == StagePlan.Recovery.RECOMPUTE
        && partition.covers() == Rewind.NOTHING) {
      checkpointSender.disable();
    }
  }

  private void postponeCheckpoints(int generations) {
    checkpointSender.postpone(
        context.scheduler().nanos(), generations * context.limits().generationNanos());
  }

  private static BiConsumer<NodeId, CheckpointMessage> poster(WorkerContext context) {
    return (backup, message) ->
        context
            .network()
            .send(
                backup,
                Network.Traffic.CHECKPOINTS,
                Codec.encode(CheckpointMessage.class, message));
  }

  @Override
  public void close() {
    writer.publisher().close();
    sealer.close();
  }
}
