package org.accrete.verification.simulator.world;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.MemoryExhausted;
import org.accrete.core.memory.MemoryLoans;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.memory.Pager;
import org.accrete.verification.programs.SeededRandom;

/** One process's memory. Freeing twice throws, and so does using what was freed. */
public final class SimulatedMemory implements Memory, Pager, AutoCloseable {
  private static final int ALLOCATIONS_PER_RECALL = 32;

  private final MemoryLoans loans = new MemoryLoans();
  private final Map<MemoryBlock, Arena> allocations = new LinkedHashMap<>();
  private final Consumer<String> tally;
  private long budgetBytes;
  private long allocatedBytes;
  private long allocationCount;
  private int refusals;
  private boolean spillsRefused;
  private boolean spills;

  /** It is short while it holds more than its budget. {@code tally} hears of each block paged. */
  public SimulatedMemory(long budgetBytes, Consumer<String> tally) {
    this.budgetBytes = budgetBytes;
    this.tally = tally;
  }

  @Override
  public MemoryBlock allocate(long bytes) {
    if (refusals > 0) {
      refusals--;
      throw new MemoryExhausted("the simulated memory is full");
    } else if (spillsRefused) {
      throw new MemoryExhausted("it cannot spill", new IOException("No space left on device"));
    }
    if (++allocationCount % ALLOCATIONS_PER_RECALL == 0) {
      loans.recallOne();
    }
    return reserve(bytes);
  }

  @Override
  public Optional<MemoryBlock> borrow(long bytes, Runnable recall) {
    if (budgetBytes < Long.MAX_VALUE) {
      return Optional.empty();
    }
    tally.accept("runs cached in memory");
    return Optional.of(loans.lend(reserve(bytes), recall));
  }

  @Override
  public void giveBack(MemoryBlock borrowed) {
    free(borrowed);
    loans.repaid(borrowed);
  }

  @SuppressWarnings("MustBeClosedChecker") // By free, or else by close.
  private MemoryBlock reserve(long bytes) {
    Arena arena = Arena.ofConfined();
    long lines = Math.max(1, Math.ceilDiv(bytes, MemoryBlock.LINE_BYTES));
    MemoryBlock block =
        new MemoryBlock(
            arena.allocate(lines * MemoryBlock.LINE_BYTES, Long.BYTES).asSlice(0, bytes));
    allocations.put(block, arena);
    allocatedBytes += bytes;
    if (isUnderPressure()) {
      spill(block);
    }
    return block;
  }

  @Override
  public void free(MemoryBlock block) {
    Arena arena = allocations.remove(block);
    if (arena == null) {
      throw new AssertionError("freed " + block.size() + " bytes that were not allocated");
    }
    // Code that kept the block will read nonsense, and not what it expects.
    block.unverified().fill((byte) 0xDB);
    block.removeChecksums();
    arena.close();
    allocatedBytes -= block.size();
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
  public void pageIn(MemoryBlock block) {
    page(block, "blocks paged in");
    block.verify();
    block.removeChecksums();
  }

  @Override
  public void pageOut(MemoryBlock block) {
    page(block, "blocks paged out");
    spill(block);
  }

  @Override
  public void prefetch(MemoryBlock block) {
    page(block, "blocks prefetched");
  }

  private void page(MemoryBlock block, String what) {
    if (!allocations.containsKey(block)) {
      throw new AssertionError("paged " + block.size() + " bytes that were not allocated");
    }
    tally.accept(what);
  }

  public void setBudget(long bytes) {
    budgetBytes = bytes;
  }

  /** From now on, blocks that are past this budget or paged out are spilled, and have checksums. */
  public void spillBeyond(long bytes) {
    budgetBytes = bytes;
    spills = true;
  }

  /** Flips a bit in each spilled block, with this probability. */
  public void damageSpills(double probability, SeededRandom random) {
    for (MemoryBlock block : allocations.keySet()) {
      if (block.hasChecksums() && block.size() > 0 && random.chance(probability)) {
        MemorySegment bytes = block.unverified();
        // Blocks fill from the start.
        long at = random.logUniform(1, block.size()) - 1;
        bytes.set(JAVA_BYTE, at, (byte) (bytes.get(JAVA_BYTE, at) ^ 1 << random.between(0, 7)));
        tally.accept("spilled blocks damaged");
      }
    }
  }

  private void spill(MemoryBlock block) {
    if (spills && !block.hasChecksums()) {
      block.addChecksums(new NativeMemory().allocate(block.checksumBytes()), false);
    }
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
    allocations.values().forEach(Arena::close);
    allocations.clear();
  }
}
