package org.accrete.runtime.harness;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.MemoryExhausted;
import org.accrete.core.memory.NativeMemory;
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
  Runnable whileAllocatingOrFreeing = () -> {};

  private final List<MemoryBlock> spilled = new ArrayList<>();

  /** Flips a bit in one of the blocks that are on disk. */
  void damageASpill(Random random) {
    if (!spilled.isEmpty()) {
      MemoryBlock largest = Collections.max(spilled, Comparator.comparingLong(MemoryBlock::size));
      MemorySegment bytes =
          (random.nextBoolean() ? largest : spilled.get(random.nextInt(spilled.size())))
              .unverified();
      // Blocks fill from the start.
      long at = random.nextLong(Math.min(bytes.byteSize(), 64));
      bytes.set(JAVA_BYTE, at, (byte) (bytes.get(JAVA_BYTE, at) ^ 1 << random.nextInt(Byte.SIZE)));
    }
  }

  boolean hasSpilledBlockOf(long bytes) {
    return spilled.stream().anyMatch(block -> block.size() >= bytes);
  }

  private void spill(MemoryBlock block) {
    if (isShort && block.size() > 0 && !block.hasChecksums()) {
      block.addChecksums(new NativeMemory().allocate(block.checksumBytes()), false);
      spilled.add(block);
    }
  }

  @Override
  public MemoryBlock allocate(long bytes) {
    whileAllocatingOrFreeing.run();
    if (isExhausted) {
      throw new MemoryExhausted("no memory left");
    }
    blocksInUse++;
    long lines = Math.ceilDiv(bytes, MemoryBlock.LINE_BYTES);
    MemoryBlock block =
        new MemoryBlock(
            Arena.ofAuto().allocate(lines * MemoryBlock.LINE_BYTES, Long.BYTES).asSlice(0, bytes));
    spill(block);
    return block;
  }

  @Override
  public void free(MemoryBlock block) {
    whileAllocatingOrFreeing.run();
    blocksInUse--;
    spilled.remove(block);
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
    block.verify();
    block.removeChecksums();
    spilled.remove(block);
    whilePagingIn.run();
  }

  @Override
  public void pageOut(MemoryBlock block) {
    blocksPagedOut++;
    spill(block);
  }

  @Override
  public void prefetch(MemoryBlock block) {}
}
