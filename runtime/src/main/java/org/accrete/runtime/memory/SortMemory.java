package org.accrete.runtime.memory;

import java.util.concurrent.atomic.AtomicInteger;
import org.accrete.core.memory.Pager;

/**
 * Divides a quarter of a node's memory evenly among the buffers in which rows wait to be sorted.
 * Buffers that are being written may take as much again. Safe for any thread.
 */
public final class SortMemory {
  private static final int MEMORY_DIVISOR = 4;

  /** Once memory spills, a buffer must be small enough to stay in the page cache. */
  private static final int SPILLING_DIVISOR = 32;

  private final Pager pager;
  private final long mostBytes;
  private final AtomicInteger buffers = new AtomicInteger();

  /** No buffer gets more than {@code mostBytes}. */
  public SortMemory(Pager pager, long mostBytes) {
    this.pager = pager;
    this.mostBytes = mostBytes;
  }

  /** So many more buffers are being filled, or fewer. */
  public void addBuffers(int count) {
    buffers.addAndGet(count);
  }

  public long bytesPerBuffer() {
    long all =
        pager.capacityBytes() / (pager.isUnderPressure() ? SPILLING_DIVISOR : MEMORY_DIVISOR);
    return Math.min(mostBytes, all / Math.max(1, buffers.get()));
  }
}
