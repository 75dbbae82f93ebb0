package org.accrete.verification.simulator.world;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryExhausted;
import org.accrete.core.memory.Pager;

/** One process's memory. Freeing twice throws, and so does using what was freed. */
public final class SimulatedMemory implements Memory, Pager, AutoCloseable {
  private record Allocation(Arena arena, long bytes) {}

  private final Map<Long, Allocation> allocations = new HashMap<>();
  private final Consumer<String> tally;
  private long budgetBytes;
  private long allocatedBytes;
  private int refusals;
  private boolean spillsRefused;

  /** It is short while it holds more than its budget. {@code tally} hears of each block paged. */
  public SimulatedMemory(long budgetBytes, Consumer<String> tally) {
    this.budgetBytes = budgetBytes;
    this.tally = tally;
  }

  @Override
  @SuppressWarnings("MustBeClosedChecker") // By free, or else by close.
  public MemorySegment allocate(long bytes) {
    if (refusals > 0) {
      refusals--;
      throw new MemoryExhausted("the simulated memory is full");
    } else if (spillsRefused) {
      throw new MemoryExhausted("it cannot spill", new IOException("No space left on device"));
    }
    Arena arena = Arena.ofConfined();
    // Never empty, so that every allocation has an address of its own.
    MemorySegment segment = arena.allocate(Math.max(1, bytes), Long.BYTES).asSlice(0, bytes);
    allocations.put(segment.address(), new Allocation(arena, bytes));
    allocatedBytes += bytes;
    return segment;
  }

  @Override
  public void free(MemorySegment segment) {
    Allocation allocation = allocations.remove(segment.address());
    if (allocation == null || allocation.bytes() != segment.byteSize()) {
      throw new AssertionError("freed " + segment.byteSize() + " bytes that were not allocated");
    }
    // Code that kept the bare address will read nonsense, and not what it expects.
    segment.fill((byte) 0xDB);
    allocation.arena().close();
    allocatedBytes -= segment.byteSize();
  }

  @Override
  public Pager pager() {
    return this;
  }

  @Override
  public boolean isUnderPressure() {
    return allocatedBytes > budgetBytes;
  }

  @Override
  public long capacityBytes() {
    return budgetBytes;
  }

  @Override
  public void pageIn(MemorySegment block) {
    page(block, "blocks paged in");
  }

  @Override
  public void pageOut(MemorySegment block) {
    page(block, "blocks paged out");
  }

  @Override
  public void prefetch(MemorySegment block) {
    page(block, "blocks prefetched");
  }

  private void page(MemorySegment block, String what) {
    if (!allocations.containsKey(block.address()) || !block.scope().isAlive()) {
      throw new AssertionError("paged " + block.byteSize() + " bytes that were not allocated");
    }
    tally.accept(what);
  }

  public void setBudget(long bytes) {
    budgetBytes = bytes;
  }

  /** Refuses that many of the next allocations. */
  public void refuse(int count) {
    refusals = count;
  }

  /** As if the budget were spent and the disk full. */
  public void refuseToSpill(boolean refused) {
    spillsRefused = refused;
  }

  public long allocatedBytes() {
    return allocatedBytes;
  }

  @Override
  public void close() {
    allocations.values().forEach(allocation -> allocation.arena().close());
    allocations.clear();
  }
}
