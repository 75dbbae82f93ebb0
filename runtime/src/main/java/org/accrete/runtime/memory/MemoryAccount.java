package org.accrete.runtime.memory;

import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicLong;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.Pager;

/** Counts the memory that one worker uses for one stage, towards the stage's quota. */
public final class MemoryAccount implements Memory {
  private final Memory memory;
  private final AtomicLong bytes = new AtomicLong();

  public MemoryAccount(Memory memory) {
    this.memory = memory;
  }

  public long bytes() {
    return bytes.get();
  }

  @Override
  public MemorySegment allocate(long size) {
    MemorySegment segment = memory.allocate(size);
    bytes.addAndGet(size);
    return segment;
  }

  @Override
  public void free(MemorySegment segment) {
    bytes.addAndGet(-segment.byteSize());
    memory.free(segment);
  }

  @Override
  public Pager pager() {
    return memory.pager();
  }
}
