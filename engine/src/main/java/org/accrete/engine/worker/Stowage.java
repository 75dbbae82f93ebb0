package org.accrete.engine.worker;

import java.util.Collection;
import java.util.List;
import org.accrete.base.columns.ByteSink;
import org.accrete.base.memory.Pager;
import org.accrete.engine.port.Rewind;

/**
 * The chores of a new epoch that go through whole partitions: restoring, rewinding, and a first
 * checkpoint for a new follower. Done where a partition lies on disk, each would take a page at a
 * time. So when memory is short, they are done for one partition after another, in memory.
 */
final class Stowage {
  /** A stage that would fit this many times over is left where it is. */
  private static final int SMALL_STAGES = 4;

  private final Pager pager;
  private final Collection<Holding> holdings;

  Stowage(Pager pager, Collection<Holding> holdings) {
    this.pager = pager;
    this.holdings = holdings;
  }

  /**
   * Whether memory is short, and these partitions are enough to matter. A small stage that took
   * turns would spend its time waiting for the visits of large ones.
   */
  boolean isShort() {
    return pager.isShort()
        && holdings.stream().mapToLong(each -> each.footprint.bytes()).sum()
            > pager.roomBytes() / SMALL_STAGES;
  }

  /** Does a step of restoring, and says whether there was one. */
  boolean restore() {
    Holding next = holdings.stream().filter(each -> !each.isRestored()).findFirst().orElse(null);
    if (next == null) {
      return false;
    } else if (isShort() && makeRoomFor(next)) {
      return true;
    }
    next.restore();
    if (next.isRestored() && isShort()) {
      // The rewind will probably not concern it, and then need not read it in again.
      next.partition.requeue();
    }
    return true;
  }

  /** Rewinds every partition, and says how many facts that makes pending again. */
  long rewind(List<Rewind> rewinds) {
    long again = 0;
    for (Holding holding : holdings) {
      if (isShort() && holding.partition.isScannedBy(rewinds)) {
        holding.footprint.beginPagingIn(false);
        for (boolean moving = true; moving; ) {
          moving = makeRoomFor(holding) || holding.pageIn();
        }
      }
      again += holding.partition.rewind(rewinds);
    }
    return again;
  }

  /** Sends at most one piece of the partition's checkpoint, and says whether it did. */
  boolean checkpoint(Holding holding, ByteSink buffer, long nowNanos) {
    if (holding.streamer.mustStartAfresh(nowNanos) && isShort()) {
      if (holdings.stream().anyMatch(each -> each.streamer.isSavingAll())) {
        return false;
      }
      holding.footprint.prefetch();
    }
    return holding.streamer.step(buffer, nowNanos);
  }

  /** Pages out some of the others, and says whether there was any to move. */
  private boolean makeRoomFor(Holding holding) {
    return holdings.stream().filter(each -> each != holding).anyMatch(Holding::pageOut);
  }
}
