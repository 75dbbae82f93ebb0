package org.accrete.engine.worker;

import java.util.Collection;
import java.util.List;

/**
 * One partition's turn in a {@link Rotation}: wait for room, page in, work or be sealed, page out.
 * If there is too little work to pay for the paging, it is done where the partition lies.
 */
final class Visit implements AutoCloseable {
  /** A disk reads a piece in order while it finds the scattered pages of this many rows. */
  private static final int ROWS_PER_PIECE = 4;

  /** Longer visits page less often, but fire more facts that another partition will better. */
  private static final int WORK_TO_PAGING_IN = 3;

  private enum Phase {
    CLEARING,
    WAITING,
    PAGING_IN,
    WORKING,
    PAGING_OUT,
    OVER
  }

  final Holding holding;
  private final Surroundings around;
  private final List<Holding> others;
  private final boolean inPlace;
  private Phase phase;
  private long sinceNanos;
  private long lengthNanos;

  Visit(Surroundings around, Holding holding, Collection<Holding> all) {
    this.around = around;
    this.holding = holding;
    others = all.stream().filter(each -> each != holding).toList();
    inPlace =
        !holding.awaitsSealing()
            && holding.waiting(true) * (around.sizing().pieceBytes() / ROWS_PER_PIECE)
                < holding.footprint.bytes();
    phase = inPlace ? Phase.WORKING : Phase.CLEARING;
    sinceNanos = around.scheduler().nanos();
    lengthNanos = inPlace ? 0 : 2 * around.sizing().generationNanos();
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
   * Moves the visit on, and says whether that took a step's work. It never ends before the stores
   * have what was waiting for them, which takes no credit, and never lasts long after.
   */
  boolean step() {
    long nowNanos = around.scheduler().nanos();
    Phase before = phase;
    switch (phase) {
      case CLEARING -> phase = others.stream().anyMatch(Holding::pageOut) ? phase : Phase.WAITING;
      case WAITING -> {
        if (around.room().admits(this, holding.footprint.bytes())) {
          holding.footprint.beginPagingIn(!holding.awaitsSealing());
          sinceNanos = nowNanos;
          phase = Phase.PAGING_IN;
        }
      }
      case PAGING_IN -> {
        if (!holding.pageIn()) {
          lengthNanos = Math.max(lengthNanos, WORK_TO_PAGING_IN * (nowNanos - sinceNanos));
          sinceNanos = nowNanos;
          phase = Phase.WORKING;
        }
      }
      case WORKING -> {
        if (!inPlace) {
          holding.beginSealing();
        }
        if (holding.partition.unmerged() > 0 || (!inPlace && holding.isBeingSealed())) {
          sinceNanos = nowNanos;
        } else if (holding.waiting(true) == 0 || nowNanos - sinceNanos >= lengthNanos) {
          phase = inPlace ? Phase.OVER : Phase.PAGING_OUT;
        }
      }
      case PAGING_OUT -> phase = holding.pageOut() ? phase : Phase.OVER;
      case OVER -> {}
    }
    return before == Phase.CLEARING || phase == Phase.PAGING_IN || phase == Phase.PAGING_OUT;
  }

  @Override
  public void close() {
    around.room().leave(this);
  }
}
