package org.accrete.core.memory;

import java.util.function.Consumer;

/** Where everything that grows with the data lives: off the heap, counted, and freed by hand. */
public interface Memory {
  /**
   * Returns zeroed native memory of exactly this size, aligned to eight bytes. It may be backed by
   * a file when the node's budget is spent. Safe for any thread.
   *
   * @throws MemoryExhausted if there is room neither in memory nor on disk
   */
  MemoryBlock allocate(long bytes);

  /** Allocates a block and fills it. If that fails, the block is freed. */
  default MemoryBlock allocate(long bytes, Consumer<MemoryBlock> fill) {
    MemoryBlock block = allocate(bytes);
    try {
      fill.accept(block);
    } catch (RuntimeException e) {
      free(block);
      throw e;
    }
    return block;
  }

  /**
   * The same for state that may be far larger than the memory. It goes to a file sooner, which
   * leaves room for queues and sorts.
   */
  default MemoryBlock allocateCold(long bytes) {
    return allocate(bytes);
  }

  /** A view that allocates everything as {@linkplain #allocateCold cold}. */
  default Memory cold() {
    return new ColdMemory(this);
  }

  /** Whether scattered reads of spilled blocks should first ask the disk for all their pages. */
  default boolean isReadByPage() {
    return false;
  }

  /** What its user can count on in memory, if each of its like on the node takes as much. */
  default long fairShareBytes() {
    return pager().capacityBytes();
  }

  /** Gives back a block that {@link #allocate(long)} returned. It must not be used afterwards. */
  void free(MemoryBlock block);

  /** An empty reservation, for a holder that can flush. Outside a pool it is never refused. */
  default Reservation reserve() {
    return Reservation.root(_ -> Long.MAX_VALUE, () -> Long.MAX_VALUE);
  }

  default Pager pager() {
    return Pager.NONE;
  }
}
