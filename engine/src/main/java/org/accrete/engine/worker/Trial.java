package org.accrete.engine.worker;

/** Other ways to recover, chosen with {@code -Daccrete.recovery=...}, to measure ours against. */
enum Trial {
  /** As designed. */
  REWIND,
  /** Checkpoints index builds too, and fires again towards every partition. */
  EAGER,
  /** No checkpoints: survivors keep their state and fire all of it again, towards everyone. */
  REDERIVE,
  /** No checkpoints, and survivors drop their state. */
  RESTART;

  static final Trial CHOSEN = valueOf(System.getProperty("accrete.recovery", "REWIND"));

  boolean checkpoints() {
    return this == REWIND || this == EAGER;
  }
}
