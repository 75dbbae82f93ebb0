package org.accrete.engine.termination;

/** Batches sent and received within one epoch. A batch is received once it is wholly dealt with. */
public record Tally(long sent, long received) {
  public static final Tally ZERO = new Tally(0, 0);

  public Tally plus(Tally other) {
    return new Tally(sent + other.sent, received + other.received);
  }

  public boolean balanced() {
    return sent == received;
  }
}
