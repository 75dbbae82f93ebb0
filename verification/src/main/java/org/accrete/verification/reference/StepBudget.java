package org.accrete.verification.reference;

/** Bounds an evaluation, since a program need not end. */
public final class StepBudget {
  private long steps;

  public StepBudget(long steps) {
    this.steps = steps;
  }

  void spend(long amount) {
    steps -= amount;
    if (steps < 0) {
      throw new Undecided("it ran out of steps");
    }
  }
}
