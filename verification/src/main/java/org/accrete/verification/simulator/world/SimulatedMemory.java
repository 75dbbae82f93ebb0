package org.accrete.verification.simulator.world;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.Map;
import org.accrete.base.memory.Memory;
import org.accrete.base.memory.MemoryExhausted;

/** One process's memory. Freeing twice throws, and so does using what was freed. */
public final class SimulatedMemory implements Memory, AutoCloseable {
  private record Allocation(Arena arena, long bytes) {}

  private final Map<Long, Allocation> allocations = new HashMap<>();
  private int refusals;

  @Override
  @SuppressWarnings("MustBeClosedChecker") // By free, or else by close.
  public MemorySegment allocate(long bytes) {
    if (refusals > 0) {
      refusals--;
      throw new MemoryExhausted("the simulated memory is full");
    }
    Arena arena = Arena.ofConfined();
    // Never empty, so that every allocation has an address of its own.
    MemorySegment segment = arena.allocate(Math.max(1, bytes), Long.BYTES).asSlice(0, bytes);
    allocations.put(segment.address(), new Allocation(arena, bytes));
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
  }

  /** Refuses that many of the next allocations. */
  public void refuse(int count) {
    refusals = count;
  }

  public long allocatedBytes() {
    return allocations.values().stream().mapToLong(Allocation::bytes).sum();
  }

  @Override
  public void close() {
    allocations.values().forEach(allocation -> allocation.arena().close());
    allocations.clear();
  }
}
