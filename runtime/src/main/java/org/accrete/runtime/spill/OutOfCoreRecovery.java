package org.accrete.runtime.spill;

import java.util.Collection;
import java.util.List;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.memory.Pager;
import org.accrete.runtime.assignment.OwnedPartition;
import org.accrete.runtime.memory.WorkingSet;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.recovery.CheckpointSender;

/**
 * The tasks of a new epoch that go through whole partitions: restoring, rewinding, and a first
 * checkpoint for a new backup. Done where a partition lies on disk, each would take a page at a
 * time. So when memory is short, they are done for one partition after another, in memory.
 */
public final class OutOfCoreRecovery {
  /** A stage that would fit this many times over is left where it is. */
  private static final int SMALL_STAGES = 4;

  private static final int SMALL_STORES = 32;

  private final Pager pager;
  private final Collection<OwnedPartition> partitions;

  public OutOfCoreRecovery(Pager pager, Collection<OwnedPartition> ownedPartitions) {
    this.pager = pager;
    this.partitions = ownedPartitions;
  }

  /**
   * Whether memory is short, and these partitions are enough to matter. A small stage that took
   * turns would spend its time waiting for the turns of large ones.
   */
  public boolean isShort() {
    return pager.isUnderPressure()
        && isShort(pager, partitions.stream().map(each -> each.workingSet).toList());
  }

  /** The same for any partitions' working sets. */
  public static boolean isShort(Pager pager, List<WorkingSet> sets) {
    return pager.isUnderPressure()
        && sets.stream().mapToLong(set -> set.bytes() - set.flushableBytes()).sum()
            > pager.capacityBytes() / SMALL_STAGES
        && (pager.isThrashing() || hasMuchToWrite(pager, sets));
  }

  /**
   * Spills are ruinous only for stores. A stage that has just begun has next to none, and the
   * spills that it sees are those of the stage before, which are being freed.
   */
  private static boolean hasMuchToWrite(Pager pager, List<WorkingSet> sets) {
    return sets.stream().mapToLong(set -> set.storeBytes() - set.flushableBytes()).sum()
        > pager.capacityBytes() / SMALL_STORES;
  }

  /** Does a step of restoring, and says whether there was one. */
  public boolean restore() {
    OwnedPartition next =
        partitions.stream().filter(each -> !each.isRestored()).findFirst().orElse(null);
    if (next == null) {
      return false;
    } else if (isShort() && (makeRoomFor(next) || next.workingSet.pageInStores())) {
      return true;
    }
    next.restore();
    if (next.isRestored() && isShort()) {
      // The rewind will probably not concern it, and then need not read it in again.
      next.partition.requeue();
    }
    return true;
  }

  /** Goes through about so many facts for the rewind, and says whether any are left. */
  public boolean prepareRewind(List<Rewind> rewinds, int budget) {
    int left = budget;
    for (OwnedPartition owned : partitions) {
      if (!owned.partition.rewindScansFacts(rewinds)) {
        continue;
      } else if (left == 0) {
        return true;
      } else if (isShort()) {
        owned.workingSet.beginPagingIn(false);
        for (boolean moving = true; moving; ) {
          moving = makeRoomFor(owned) || owned.pageIn();
        }
      }
      left = owned.partition.prepareRewind(rewinds, left);
    }
    return left == 0;
  }

  /** Rewinds every partition, and says how many facts that makes pending again. */
  public long rewind(List<Rewind> rewinds) {
    return partitions.stream().mapToLong(owned -> owned.partition.rewind(rewinds)).sum();
  }

  /** Sends at most one chunk of the partition's checkpoint, and says whether it did. */
  public boolean checkpoint(OwnedPartition owned, ByteSink buffer, long nowNanos) {
    if (owned.checkpointSender.needsFullCheckpoint(nowNanos) && isShort()) {
      if (partitions.stream()
          .anyMatch(each -> goesFirst(each.checkpointSender, owned.checkpointSender, nowNanos))) {
        return owned.checkpointSender.continueStream(buffer, nowNanos);
      }
      owned.workingSet.prefetch();
    }
    return owned.checkpointSender.step(buffer, nowNanos);
  }

  /** Full checkpoints are written one at a time, and those that only prepare a handover last. */
  private static boolean goesFirst(CheckpointSender other, CheckpointSender sender, long nowNanos) {
    return other.isWritingFullCheckpoint()
        || (other.isUnprotected()
            && !sender.isUnprotected()
            && other.needsFullCheckpoint(nowNanos));
  }

  /** Pages out some of the others, and says whether there was any to move. */
  private boolean makeRoomFor(OwnedPartition owned) {
    return partitions.stream().filter(each -> each != owned).anyMatch(OwnedPartition::pageOut);
  }
}
