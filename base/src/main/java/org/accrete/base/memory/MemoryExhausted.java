package org.accrete.base.memory;

/** An allocation was refused. It fails the operation that asked, and nothing else. */
public final class MemoryExhausted extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public MemoryExhausted(String reason) {
    super(reason);
  }

  /** For rows that have run out of numbers. */
  public static MemoryExhausted ofRows() {
    return new MemoryExhausted("one partition cannot hold more than " + Rows.MAX_ROWS + " rows");
  }
}
