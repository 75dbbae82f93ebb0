package org.accrete.storage.local;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicLong;
import org.accrete.base.memory.Memory;
import org.accrete.base.memory.MemoryExhausted;

/**
 * A node's off-heap memory. What is in use, together with what is kept for reuse, stays within the
 * budget; past it, allocations are {@link Spills}.
 *
 * <p>Small blocks are never worth a file, so large ones leave them an eighth of the budget.
 */
public final class BudgetedMemory implements Memory {
  private static final long LARGE_BYTES = 128 << 10;
  private static final int SMALL_SHARE_DIVISOR = 8;
  private static final int SPARE_SHARE_DIVISOR = 2;

  /** Sizes of large blocks are rounded up to three significant bits, so that they recur. */
  private static final int SIZE_BITS = 3;

  private final long budgetBytes;
  private final Spills spills;
  private final SpareBlocks spares = new SpareBlocks();
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong peakBytes = new AtomicLong();

  public BudgetedMemory(long budgetBytes, FileDisk disk) {
    this.budgetBytes = budgetBytes;
    this.spills = new Spills(disk);
  }

  /** In use and in memory. */
  public long usedBytes() {
    return usedBytes.get();
  }

  /** In use and backed by files. */
  public long spilledBytes() {
    return spills.bytes();
  }

  /** The most that was ever in use at once, spilled or not. */
  public long peakBytes() {
    return peakBytes.get();
  }

  @Override
  public MemorySegment allocate(long bytes) {
    long size = blockSize(bytes);
    long limit = size < LARGE_BYTES ? budgetBytes : budgetBytes - budgetBytes / SMALL_SHARE_DIVISOR;
    long address =
        usedBytes.addAndGet(size) <= limit || size < Spills.LEAST_BYTES ? obtain(size, bytes) : 0;
    if (address == 0) {
      usedBytes.addAndGet(-size);
    }
    MemorySegment segment = address == 0 ? spill(bytes) : Libc.segment(address, bytes);
    peakBytes.accumulateAndGet(usedBytes() + spilledBytes(), Math::max);
    return segment;
  }

  @Override
  public void free(MemorySegment segment) {
    if (spills.free(segment)) {
      return;
    }
    long size = blockSize(segment.byteSize());
    usedBytes.addAndGet(-size);
    if (size < LARGE_BYTES) {
      Libc.free(segment.address());
    } else {
      spares.put(segment.address(), size);
      trimSpares();
    }
  }

  private long obtain(long size, long bytesToClear) {
    long spare = size < LARGE_BYTES ? 0 : spares.take(size);
    if (spare != 0) {
      Libc.segment(spare, bytesToClear).fill((byte) 0);
      return spare;
    }
    trimSpares();
    return size < LARGE_BYTES ? Libc.calloc(size) : Libc.map(size);
  }

  private void trimSpares() {
    spares.shrinkTo(Math.min(budgetBytes / SPARE_SHARE_DIVISOR, budgetBytes - usedBytes()));
  }

  private MemorySegment spill(long bytes) {
    try {
      return spills.allocate(bytes);
    } catch (IOException e) {
      throw new MemoryExhausted(
          "the node's "
              + (budgetBytes >> 20)
              + " MiB of memory for data is in use, and it cannot spill: "
              + e.getMessage());
    }
  }

  private static long blockSize(long bytes) {
    if (bytes < LARGE_BYTES) {
      return Math.max(1, bytes);
    }
    long step = Long.highestOneBit(bytes) >> (SIZE_BITS - 1);
    return Math.ceilDiv(bytes, step) * step;
  }
}
