package org.accrete.base.memory;

/** An allocation was refused. It fails the operation that asked, and nothing else. */
public final class MemoryExhausted extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public MemoryExhausted(String reason) {
    super(reason);
  }
}
