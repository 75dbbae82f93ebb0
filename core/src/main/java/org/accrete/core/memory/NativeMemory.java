package org.accrete.core.memory;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Memory with no budget of its own, which the garbage collector frees: for tools and tests. */
public final class NativeMemory implements Memory {
  @Override
  public MemorySegment allocate(long bytes) {
    return Arena.ofAuto().allocate(bytes, Long.BYTES);
  }

  @Override
  public void free(MemorySegment segment) {}
}
