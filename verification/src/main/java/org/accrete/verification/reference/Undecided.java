package org.accrete.verification.reference;

/** The reference evaluator has no verdict on this program. */
public final class Undecided extends RuntimeException {
  private static final long serialVersionUID = 1L;

  Undecided(String why) {
    super(why);
  }
}
