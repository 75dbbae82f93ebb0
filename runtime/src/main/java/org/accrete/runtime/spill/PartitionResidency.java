package org.accrete.runtime.spill;

import java.util.Collection;
import java.util.List;
import org.accrete.runtime.assignment.OwnedPartition;
import org.accrete.runtime.assignment.WorkerContext;

/**
 * One partition's turn in a {@link SpillScheduler}: wait for room, page in, work or be sealed, page
 * out. If there is too little work to pay for the paging, it is done where the partition lies.
 */
final class PartitionResidency implements AutoCloseable {
  /** A disk reads a chunk in order while it finds the scattered pages of this many rows. */
  private static final int ROWS_PER_CHUNK = 4;

  /** Longer turns page less often, but fire more facts that another partition will better. */
  private static final int WORK_TO_PAGING_IN = 3;

  private enum Phase {
    CLEARING,
    WAITING,
    PAGING_IN,
    WORKING,
    PAGING_OUT,
    OVER
  }

  final OwnedPartition owned;
  private final WorkerContext context;
  private final List<OwnedPartition> others;
  private final boolean inPlace;
  private Phase phase;
  private long sinceNanos;
  private long lengthNanos;

  PartitionResidency(WorkerContext context, OwnedPartition owned, Collection<OwnedPartition> all) {
    this.context = context;
    this.owned = owned;
    others = all.stream().filter(each -> each != owned).toList();
    inPlace =
        !owned.awaitsSealing()
            && owned.waiting(true) * (context.limits().checkpointChunkBytes() / ROWS_PER_CHUNK)
                < owned.workingSet.bytes();
    phase = inPlace ? Phase.WORKING : Phase.CLEARING;
    sinceNanos = context.scheduler().nanos();
    lengthNanos = inPlace ? 0 : 2 * context.limits().generationNanos();
  }

  boolean needsRoom() {
    return phase == Phase.WAITING;
  }

  boolean isWorking() {
    return phase == Phase.WORKING;
  }

  boolean isOver() {
    return phase == Phase.OVER;
  }

  /**
   * Moves the turn on, and says whether that took a step's work. It never ends before the stores
   * have what was waiting for them, which takes no credit, and never lasts long after.
   *
   * @param isBlocked whether nothing can fire until other partitions have merged their backlogs
   */
  boolean step(boolean isBlocked) {
    long nowNanos = context.scheduler().nanos();
    Phase before = phase;
    switch (phase) {
      case CLEARING ->
          phase = others.stream().anyMatch(OwnedPartition::pageOut) ? phase : Phase.WAITING;
      case WAITING -> {
        if (context.admission().admits(this, owned.workingSet.bytes())) {
          owned.workingSet.beginPagingIn(!owned.awaitsSealing());
          sinceNanos = nowNanos;
          phase = Phase.PAGING_IN;
        }
      }
      case PAGING_IN -> {
        if (!owned.pageIn()) {
          lengthNanos = Math.max(lengthNanos, WORK_TO_PAGING_IN * (nowNanos - sinceNanos));
          sinceNanos = nowNanos;
          phase = Phase.WORKING;
        }
      }
      case WORKING -> {
        if (!inPlace) {
          owned.beginSealing();
        }
        if (owned.partition.backlogs().rowsToMerge() > 0 || (!inPlace && owned.isBeingSealed())) {
          sinceNanos = nowNanos;
        } else if (isBlocked || owned.waiting(true) == 0 || nowNanos - sinceNanos >= lengthNanos) {
          phase = inPlace ? Phase.OVER : Phase.PAGING_OUT;
        }
      }
      case PAGING_OUT -> phase = owned.pageOut() ? phase : Phase.OVER;
      case OVER -> {}
    }
    return before == Phase.CLEARING || phase == Phase.PAGING_IN || phase == Phase.PAGING_OUT;
  }

  @Override
  public void close() {
    context.admission().leave(this);
  }
}
