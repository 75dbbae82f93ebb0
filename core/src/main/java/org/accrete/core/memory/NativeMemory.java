package org.accrete.core.memory;

import java.lang.foreign.Arena;

/** Memory with no budget of its own, which the garbage collector frees: for tools and tests. */
public final class NativeMemory implements Memory {
  @Override
  public MemoryBlock allocate(long bytes) {
    return new MemoryBlock(Arena.ofAuto().allocate(bytes, Long.BYTES));
  }

  @Override
  public void free(MemoryBlock block) {}
}
