package org.accrete.runtime.spill;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.Reservation;
import org.accrete.runtime.assignment.OwnedPartition;
import org.accrete.runtime.partition.Partition;
import org.accrete.runtime.state.SpillingStore;

/**
 * Decides which of a worker's {@link SpillingStore}s flushes its memtable. A flush takes about as
 * much memory again until it ends, so only the largest does, and the next waits for it.
 */
public final class FlushScheduler {
  private static final int ROWS_SCANNED_PER_ROW_MERGED = 4;

  private record Holder(SpillingStore store, OwnedPartition owned) {
    /** A seal reads the memtable of a store that has not spilled without saying so. */
    boolean mayFlush() {
      return !owned.checkpointSender.isWritingSections()
          && (store.hasSpilled() || !owned.partition.isFrozen());
    }
  }

  private final List<Holder> holders = new ArrayList<>();
  private final Memory memory;
  private final Reservation room;
  private boolean hasFlushed;

  public FlushScheduler(Collection<OwnedPartition> partitions, Memory memory) {
    this.memory = memory;
    room = memory.reserve();
    for (OwnedPartition owned : partitions) {
      owned.partition.spillingStores().forEach(store -> holders.add(new Holder(store, owned)));
    }
  }

  /**
   * Begins a flush once three quarters of the memory are in use, and says whether more rows may
   * come. Buffers flush at half, but to them a run costs nothing extra.
   */
  public boolean makeRoom() {
    boolean isFlushing = false;
    for (Holder holder : holders) {
      holder.store.poll();
      isFlushing |= holder.store.isFlushing();
    }
    hasFlushed |= isFlushing;
    if (holders.isEmpty() || !isOverdrawnByEighths(2)) {
      return true;
    }
    Optional<SpillingStore> largest =
        holders.stream()
            .filter(holder -> holder.store.needsFlush() && holder.mayFlush())
            .map(Holder::store)
            .max(Comparator.comparingLong(SpillingStore::memtableBytes));
    if (!isFlushing) {
      largest.ifPresent(SpillingStore::flush);
    }
    return largest.isEmpty() || !isOverdrawnByEighths(3);
  }

  public boolean hasFlushed() {
    return hasFlushed;
  }

  private boolean isOverdrawnByEighths(int eighths) {
    return -room.freeBytes() > memory.pager().capacityBytes() / 8 * eighths;
  }

  /** Hands back facts that are pending in runs, and returns the work. */
  public int scanRuns(int budgetRows, List<Partition> among) {
    int work = 0;
    for (Holder holder : holders) {
      for (int rows = 1;
          rows > 0
              && work < budgetRows
              && holder.store.unscanned() > 0
              && among.contains(holder.owned.partition);
          work += Math.ceilDiv(rows, ROWS_SCANNED_PER_ROW_MERGED)) {
        rows = holder.store.scanRuns();
      }
    }
    return work;
  }

  /** Whether such facts are waiting for another thread. */
  public boolean isScanWaiting() {
    for (Holder holder : holders) {
      if (holder.store.isScanWaiting()) {
        return true;
      }
    }
    return false;
  }
}
