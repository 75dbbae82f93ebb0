package org.accrete.core.memory;

/** See {@link Memory#cold}. */
record ColdMemory(Memory memory) implements Memory {
  @Override
  public MemoryBlock allocate(long bytes) {
    return memory.allocateCold(bytes);
  }

  @Override
  public void free(MemoryBlock block) {
    memory.free(block);
  }

  @Override
  public boolean isReadByPage() {
    return memory.isReadByPage();
  }

  @Override
  public Reservation reserve() {
    return memory.reserve();
  }

  @Override
  public Pager pager() {
    return memory.pager();
  }
}
