package org.accrete.runtime.output;

import java.util.Optional;
import org.accrete.runtime.partition.Partition;
import org.accrete.runtime.partition.PartitionState;
import org.accrete.runtime.port.StageOrder;
import org.jspecify.annotations.Nullable;

/**
 * Takes one partition from its fixpoint to durable parts, and back if a recovery changes it.
 *
 * <p>Invariant: the stores do not change while a {@link SealJob} reads them, and a job is reported
 * only while the stores are as it read them.
 */
public final class PartitionSealer implements AutoCloseable {
  private final Partition partition;
  private final StageOrder order;
  private final PartitionWriter writer;

  /** Present exactly while the partition is {@link PartitionState#SEALING}. */
  private @Nullable SealJob job;

  public PartitionSealer(Partition partition, StageOrder order, PartitionWriter writer) {
    this.partition = partition;
    this.order = order;
    this.writer = writer;
  }

  public void begin() {
    partition.moveTo(PartitionState.SEALING);
    job = SealJob.ofFinal(order, partition, writer);
  }

  public Optional<SealJob> job() {
    return Optional.ofNullable(job);
  }

  /** Whether other threads may be reading the stores. */
  public boolean isReading() {
    return job != null && !job.finished().isDone();
  }

  /**
   * Lets a frozen partition run again if rows are waiting for it. Returns true if they must go on
   * waiting, because its stores are still being read.
   */
  public boolean reopenForWaitingRows() {
    if (!partition.isFrozen() || partition.backlogs().rowsToMerge() == 0) {
      return false;
    } else if (isReading()) {
      return true;
    }
    job = null;
    partition.moveTo(PartitionState.RUNNING);
    return false;
  }

  /** Frees the partition, as soon as no other thread reads it. */
  @Override
  public void close() {
    if (job == null) {
      partition.close();
    } else {
      var _ = job.finished().whenComplete((_, _) -> partition.close());
    }
  }
}
