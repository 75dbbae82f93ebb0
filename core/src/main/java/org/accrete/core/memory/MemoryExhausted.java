package org.accrete.core.memory;

import java.io.IOException;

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

  /** For want of room on the disk, which another node may have. */
  public MemoryExhausted(String reason, IOException cause) {
    super(reason, cause);
  }

  /** Whether a failure comes down to a disk that refused a spill. */
  public static boolean isForDisk(Throwable failure) {
    Throwable cause = failure.getCause();
    return cause != null && (failure instanceof MemoryExhausted || isForDisk(cause));
  }
}
