package org.accrete.runtime.recovery;

import java.util.ArrayList;
import java.util.List;

/**
 * What one worker must do to make up for each rewind of a stage: fire as many facts as it made
 * pending, and run for as long as it undid. Firings count towards the oldest rewind first, so each
 * fault is charged with its own replay. Time counts towards all at once, or in a run of faults each
 * would be charged with waiting for the others.
 */
public final class ReplayProgress {
  /** There is at most one for each of the stage's rewinds. */
  private static final class Debts {
    /** It is over once {@code paid} reaches {@code due}. */
    private record Debt(long afterEpoch, long due) {}

    private final List<Debt> debts = new ArrayList<>();
    private long paid;

    /** It is paid off after the others. */
    void queue(long afterEpoch, long amount) {
      if (amount > 0) {
        debts.add(new Debt(afterEpoch, (debts.isEmpty() ? paid : debts.getLast().due) + amount));
      }
    }

    /** It is paid off beside the others. */
    void add(long afterEpoch, long amount) {
      if (amount > 0) {
        debts.add(new Debt(afterEpoch, paid + amount));
      }
    }

    void scale(double fraction) {
      debts.replaceAll(
          debt -> new Debt(debt.afterEpoch, paid + (long) (fraction * (debt.due - paid))));
    }

    void pay(long amount) {
      paid += amount;
      debts.removeIf(debt -> debt.due <= paid);
    }

    long paidEpoch() {
      return debts.isEmpty() ? Long.MAX_VALUE : debts.getFirst().afterEpoch;
    }
  }

  private final Debts facts = new Debts();
  private final Debts nanos = new Debts();

  /**
   * The way back to a fixpoint may take longer than it did at first, since seals go on beside it.
   */
  private final Debts fixpoints = new Debts();

  private final StandingTotal undone = new StandingTotal();
  private final long shortSealNanos;
  private long sealingNanos;
  private long takenOverNanos;
  private boolean awaitsInput;

  /** A seal tells its backups nothing for so long, and from then on how much it has not saved. */
  public ReplayProgress(long shortSealNanos) {
    this.shortSealNanos = shortSealNanos;
  }

  /** The next rewind also undoes so much of former owners' sealing. */
  public void tookOverSeals(long unsavedNanos) {
    takenOverNanos = unsavedNanos;
  }

  /** The epochs since {@code afterEpoch} went back to the point, and made so many facts pending. */
  public void rewound(long afterEpoch, int point, long pendingAgain) {
    facts.queue(afterEpoch, pendingAgain);
    fixpoints.add(afterEpoch, Math.min(1, sealingNanos));
    long undoneNanos = undone.rewind(point);
    boolean sealIsListed = undoneNanos == 0 && sealingNanos > shortSealNanos + SealLog.GAP_NANOS;
    long unlistedNanos = sealIsListed ? SealLog.GAP_NANOS : Math.min(sealingNanos, shortSealNanos);
    nanos.add(afterEpoch, undoneNanos + unlistedNanos + takenOverNanos);
  }

  /** The worker's other partitions have moved away, and taken their share of the facts along. */
  public void keep(double fraction) {
    facts.scale(fraction);
  }

  /** No rewind undoes the time for which the worker waits for its input. */
  public void setAwaitsInput(boolean awaits) {
    awaitsInput = awaits;
  }

  public void fired(long count) {
    facts.pay(count);
  }

  /** The stage has run for so much longer, in this generation. */
  public void ran(int generation, long forNanos) {
    undone.add(generation, awaitsInput ? 0 : forNanos);
    nanos.pay(forNanos);
  }

  /** The stage has been sealing for so much longer. */
  public void sealed(long forNanos) {
    sealingNanos += awaitsInput ? 0 : forNanos;
    fixpoints.pay(1);
    nanos.pay(forNanos);
  }

  /** The worker has nothing left to fire. */
  public void finish() {
    facts.debts.clear();
  }

  /** Nothing that was lost in this epoch, or in any before it, is still to be done again. */
  public long redoneEpoch() {
    return Math.min(facts.paidEpoch(), Math.min(nanos.paidEpoch(), fixpoints.paidEpoch()));
  }
}
