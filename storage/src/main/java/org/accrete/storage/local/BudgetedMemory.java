package org.accrete.storage.local;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicLong;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryExhausted;
import org.accrete.core.memory.Pager;

/**
 * A node's off-heap memory. What is in use, together with what is kept for reuse, stays within the
 * budget; past it, blocks are in a file, which the system caches as far as it can.
 *
 * <p>Blocks too small to be worth a mapping come from the C library and never spill, so the others
 * leave them a sixteenth of the budget.
 */
public final class BudgetedMemory implements Memory, Pager {
  private static final long SMALL_BYTES = 2 * RegionBacking.UNIT_BYTES;
  private static final int SMALL_SHARE_DIVISOR = 16;

  /** More addresses than bytes, so that scattered blocks rarely leave no gap for a large one. */
  private static final int ADDRESSES_PER_BYTE = 4;

  private final long budgetBytes;
  private final AddressRegion region;
  private final PageCachePressure pressure;
  private final AtomicLong libraryBytes = new AtomicLong();
  private final AtomicLong peakBytes = new AtomicLong();

  public BudgetedMemory(long budgetBytes, FileDisk disk) throws IOException {
    this.budgetBytes = budgetBytes;
    long addresses = ADDRESSES_PER_BYTE * (budgetBytes + Math.min(disk.totalBytes(), 1L << 43));
    region = new AddressRegion(addresses, disk, KernelMemoryStats.mostMappings() / 2);
    pressure = new PageCachePressure(region::releaseFreePages);
  }

  /** In use and in memory. */
  public long usedBytes() {
    return region.bytesInMemory() + libraryBytes.get();
  }

  /** In use and backed by a file. */
  public long spilledBytes() {
    return region.bytesInFile();
  }

  /** The most that was ever in use at once, spilled or not. */
  public long peakBytes() {
    return peakBytes.get();
  }

  @Override
  public MemorySegment allocate(long bytes) {
    MemorySegment segment =
        Libc.segment(bytes < SMALL_BYTES ? fromLibrary(bytes) : fromRegion(bytes), bytes);
    peakBytes.accumulateAndGet(usedBytes() + spilledBytes(), Math::max);
    return segment;
  }

  @Override
  public void free(MemorySegment segment) {
    if (region.holds(segment)) {
      region.free(segment);
    } else {
      Libc.free(segment.address());
      libraryBytes.addAndGet(-segment.byteSize());
    }
  }

  @Override
  public Pager pager() {
    return this;
  }

  @Override
  public boolean isUnderPressure() {
    return pressure.isHigh(spilledBytes());
  }

  @Override
  public boolean isThrashing() {
    return isUnderPressure() && pressure.isThrashing();
  }

  @Override
  public boolean isKnownToBeAmple() {
    return usedBytes() < budgetBytes / 3;
  }

  @Override
  public long capacityBytes() {
    return budgetBytes - Math.max(libraryBytes.get(), budgetBytes / SMALL_SHARE_DIVISOR);
  }

  @Override
  public void pageIn(MemorySegment block) {
    try {
      if (region.holds(block)) {
        region.pageIn(block, capacityBytes());
      }
    } catch (IOException e) {
      throw new MemoryExhausted("what it spilled cannot be read back: " + e.getMessage());
    }
  }

  @Override
  public void pageOut(MemorySegment block) {
    if (region.holds(block)) {
      region.pageOut(block);
    }
  }

  @Override
  public boolean isSpilled(MemorySegment block) {
    return region.holds(block) && region.isSpilled(block);
  }

  @Override
  public void prefetch(MemorySegment block) {
    if (isSpilled(block)) {
      Libc.readAhead(block.address(), block.byteSize());
    }
  }

  private long fromLibrary(long bytes) {
    long address = Libc.calloc(Math.max(1, bytes));
    if (address == 0) {
      throw new MemoryExhausted("the system refuses the node any more memory");
    }
    libraryBytes.addAndGet(bytes);
    return address;
  }

  private long fromRegion(long bytes) {
    long address = region.allocate(bytes, capacityBytes());
    try {
      return address == 0 ? region.spill(bytes) : address;
    } catch (IOException e) {
      throw new MemoryExhausted(
          "the node's "
              + (budgetBytes >> 20)
              + " MiB of memory for data is in use, and it cannot spill: "
              + e.getMessage(),
          e);
    }
  }
}
