package org.accrete.runtime.memory;

import java.util.concurrent.atomic.AtomicLong;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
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
  public MemoryBlock allocate(long size) {
    MemoryBlock block = memory.allocate(size);
    bytes.addAndGet(size);
    return block;
  }

  @Override
  public void free(MemoryBlock block) {
    bytes.addAndGet(-block.size());
    memory.free(block);
  }

  @Override
  public Pager pager() {
    return memory.pager();
  }
}
