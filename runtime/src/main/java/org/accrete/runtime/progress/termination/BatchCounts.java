package org.accrete.runtime.progress.termination;

/** Batches sent and received within one epoch. A batch is received once it is wholly dealt with. */
public record BatchCounts(long sent, long received) {
  public static final BatchCounts ZERO = new BatchCounts(0, 0);

  public BatchCounts plus(BatchCounts other) {
    return new BatchCounts(sent + other.sent, received + other.received);
  }

  public boolean balanced() {
    return sent == received;
  }
}
