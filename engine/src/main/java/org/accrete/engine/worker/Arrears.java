package org.accrete.engine.worker;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How many facts one worker must fire to make up for each rewind of a stage. They are paid oldest
 * first, so a later epoch neither forgives an earlier fault nor is charged to it.
 */
final class Arrears {
  /** It is paid once {@code paid} reaches {@code due}. */
  private record Debt(long afterEpoch, long due) {}

  /** At most one for each of the stage's rewinds. */
  private final Deque<Debt> debts = new ArrayDeque<>();

  private long paid;

  /** The epochs since {@code afterEpoch} have made so many facts pending again. */
  void incur(long afterEpoch, long facts) {
    if (facts > 0) {
      debts.add(new Debt(afterEpoch, (debts.isEmpty() ? paid : debts.getLast().due) + facts));
    }
  }

  void pay(long facts) {
    paid += facts;
    debts.removeIf(debt -> debt.due <= paid);
  }

  /** The worker has nothing left to fire. */
  void settle() {
    debts.clear();
  }

  boolean isOwed() {
    return !debts.isEmpty();
  }

  /** Nothing is owed for this epoch, or for any before it. */
  long redoneEpoch() {
    return debts.isEmpty() ? Long.MAX_VALUE : debts.getFirst().afterEpoch;
  }
}
