package org.accrete.runtime.harness;

import java.lang.foreign.Arena;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.MemoryExhausted;
import org.accrete.core.memory.Pager;

/** Memory that is short when a test says so. It fills what is freed with rubbish. */
final class FakeMemory implements Memory, Pager {
  private static final byte RUBBISH = 0x5A;

  boolean isShort;

  /** Another stage has spilled, but the cache still holds what is read. */
  boolean hasSpillsOfOthers;

  boolean isExhausted;
  int blocksInUse;
  int blocksPagedOut;
  int blocksPagedIn;
  Runnable whilePagingIn = () -> {};

  @Override
  public MemoryBlock allocate(long bytes) {
    if (isExhausted) {
      throw new MemoryExhausted("no memory left");
    }
    blocksInUse++;
    return new MemoryBlock(Arena.ofAuto().allocate(bytes, Long.BYTES));
  }

  @Override
  public void free(MemoryBlock block) {
    blocksInUse--;
    block.unverified().fill(RUBBISH);
  }

  @Override
  public Pager pager() {
    return this;
  }

  @Override
  public boolean isUnderPressure() {
    return isShort || hasSpillsOfOthers;
  }

  @Override
  public boolean isThrashing() {
    return isShort;
  }

  @Override
  public long capacityBytes() {
    return isShort ? 1 : hasSpillsOfOthers ? 200_000 : Long.MAX_VALUE;
  }

  @Override
  public void pageIn(MemoryBlock block) {
    blocksPagedIn++;
    whilePagingIn.run();
  }

  @Override
  public void pageOut(MemoryBlock block) {
    blocksPagedOut++;
  }

  @Override
  public void prefetch(MemoryBlock block) {}
}
