package org.accrete.verification.reference;

/** Bounds an evaluation, since a program need not end. */
public final class Budget {
  /** The evaluation was given up. */
  public static final class Spent extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private Spent() {
      super("the reference evaluator ran out of steps");
    }
  }

  private long steps;

  public Budget(long steps) {
    this.steps = steps;
  }

  void spend(long amount) {
    steps -= amount;
    if (steps < 0) {
      throw new Spent();
    }
  }
}
