package org.accrete.core.memory;

/**
 * A node's memory off the heap, or the branch of it that one analyst, stage or worker uses. It
 * counts what is allocated, and grants {@link Reservation}s to holders that can flush. Safe for any
 * thread.
 *
 * <p>Such holders may grow until half of the memory is in use, by them or by others. A quarter is
 * guaranteed to them in any case. The rest is for what they are flushing, so those that {@linkplain
 * Reservation#isFarOverShare flush in place} may grow further.
 */
public final class MemoryPool implements Memory {
  private static final int AMPLE_DIVISOR = 2;
  private static final int GUARANTEED_DIVISOR = 4;

  private final Memory memory;
  private final Reservation allocated;
  private final Reservation reserved;

  private MemoryPool(Memory memory, Reservation allocated, Reservation reserved) {
    this.memory = memory;
    this.allocated = allocated;
    this.reserved = reserved;
  }

  /** The root, for a node that allocates from this memory. */
  public static MemoryPool of(Memory memory) {
    Pager pager = memory.pager();
    Reservation allocated = Reservation.root(pager::capacityBytes);
    return new MemoryPool(
        memory,
        allocated,
        Reservation.root(
            held -> pager.capacityBytes() / AMPLE_DIVISOR - Math.max(held, allocated.bytes()),
            () -> pager.capacityBytes() / GUARANTEED_DIVISOR));
  }

  public MemoryPool ofAnalyst(String analyst) {
    return new MemoryPool(memory, allocated.child(analyst), reserved.child(analyst));
  }

  /** A new branch below this one. */
  public MemoryPool child() {
    return new MemoryPool(memory, allocated.child(), reserved.child());
  }

  /** What this branch has allocated, spilled or not. */
  public long bytes() {
    return allocated.bytes();
  }

  @Override
  public MemoryBlock allocate(long bytes) {
    return counted(memory.allocate(bytes));
  }

  @Override
  public MemoryBlock allocateCold(long bytes) {
    return counted(memory.allocateCold(bytes));
  }

  private MemoryBlock counted(MemoryBlock block) {
    allocated.add(block.size());
    return block;
  }

  @Override
  public void free(MemoryBlock block) {
    allocated.add(-block.size());
    memory.free(block);
  }

  @Override
  public Reservation reserve() {
    return reserved.child();
  }

  @Override
  public Pager pager() {
    return memory.pager();
  }
}
