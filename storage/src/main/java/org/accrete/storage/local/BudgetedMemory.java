package org.accrete.storage.local;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.accrete.base.memory.Memory;
import org.accrete.base.memory.MemoryExhausted;

/**
 * A node's off-heap memory. What is in use, together with what is kept for reuse, stays within the
 * budget; past it, allocations are {@link Spills}.
 *
 * <p>Blocks too small to be worth a file come from the C library and are never refused, so the
 * others leave them a sixteenth of the budget.
 */
public final class BudgetedMemory implements Memory {
  private static final long SMALL_BYTES = 2 * Region.UNIT_BYTES;
  private static final int SMALL_SHARE_DIVISOR = 16;

  /** More addresses than memory, so that scattered blocks rarely leave no gap for a large one. */
  private static final int ADDRESSES_PER_BYTE = 4;

  private final long budgetBytes;
  private final Optional<Region> region;
  private final Spills spills;
  private final AtomicLong regionBytes = new AtomicLong();
  private final AtomicLong libraryBytes = new AtomicLong();
  private final AtomicLong peakBytes = new AtomicLong();

  public BudgetedMemory(long budgetBytes, FileDisk disk) {
    this.budgetBytes = budgetBytes;
    this.region = Region.reserve(ADDRESSES_PER_BYTE * budgetBytes);
    this.spills = new Spills(disk);
  }

  /** In use and in memory. */
  public long usedBytes() {
    return regionBytes.get() + libraryBytes.get();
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
    long address =
        bytes >= SMALL_BYTES && region.isPresent()
            ? fromRegion(region.get(), bytes)
            : fromLibrary(bytes);
    MemorySegment segment = address == 0 ? spill(bytes) : Libc.segment(address, bytes);
    peakBytes.accumulateAndGet(usedBytes() + spilledBytes(), Math::max);
    return segment;
  }

  @Override
  public void free(MemorySegment segment) {
    if (region.isPresent() && region.get().free(segment)) {
      regionBytes.addAndGet(-segment.byteSize());
    } else if (!spills.free(segment)) {
      Libc.free(segment.address());
      libraryBytes.addAndGet(-segment.byteSize());
    }
  }

  private long fromRegion(Region from, long bytes) {
    long address =
        from.allocate(
            bytes, budgetBytes - Math.max(libraryBytes.get(), budgetBytes / SMALL_SHARE_DIVISOR));
    regionBytes.addAndGet(address == 0 ? 0 : bytes);
    return address;
  }

  private long fromLibrary(long bytes) {
    boolean fits = libraryBytes.addAndGet(bytes) <= budgetBytes;
    long address = fits || bytes < SMALL_BYTES ? Libc.calloc(Math.max(1, bytes)) : 0;
    libraryBytes.addAndGet(address == 0 ? -bytes : 0);
    return address;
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
}
