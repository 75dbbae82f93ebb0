package org.accrete.core.memory;

import java.lang.foreign.MemorySegment;

/** Where everything that grows with the data lives: off the heap, counted, and freed by hand. */
public interface Memory {
  /**
   * Returns zeroed native memory of exactly this size, aligned to eight bytes. It may be backed by
   * a file when the node's budget is spent. Safe for any thread.
   *
   * @throws MemoryExhausted if there is room neither in memory nor on disk
   */
  MemorySegment allocate(long bytes);

  /** Gives back a segment that {@link #allocate} returned. It must not be used afterwards. */
  void free(MemorySegment segment);

  default Pager pager() {
    return Pager.NONE;
  }
}
