package org.accrete.storage.local;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.accrete.core.memory.CorruptSpill;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.MemoryExhausted;
import org.accrete.core.memory.MemoryLoans;
import org.accrete.core.memory.Pager;

/**
 * A node's off-heap memory. What is in use, together with what is kept for reuse, stays within the
 * budget; past it, blocks are in a file, which the system caches as far as it can.
 *
 * <p>Invariant: a block has checksums from before it is in the file until it has been read back and
 * verified. They take 1/16 of its size, and past their share they are spilled too, under checksums
 * of their own. The third level always stays in memory.
 *
 * <p>Blocks too small to be worth a mapping come from the C library, and the others leave them a
 * sixteenth of the budget. When that is spent and the rest is too, they come from {@link
 * SpilledSlabs}.
 */
public final class BudgetedMemory implements Memory, Pager {
  private static final long SMALL_BYTES = 2 * RegionBacking.UNIT_BYTES;
  private static final int UNSPILLED_BYTES = 256;
  private static final int SMALL_SHARE_DIVISOR = 16;

  /** Flushes and merges have buffers of some megabytes each, however small the node is. */
  private static final long LEAST_WORKING_BYTES = 24 << 20;

  /** Caches leave this share free, so that a loan is seldom recalled as soon as it is made. */
  private static final int NEVER_LENT_DIVISOR = 16;

  /** More addresses than bytes, so that scattered blocks rarely leave no gap for a large one. */
  private static final int ADDRESSES_PER_BYTE = 4;

  private final long budgetBytes;
  private final AddressRegion region;
  private final SpilledSlabs slabs;
  private final PageCachePressure pressure;
  private final AtomicLong libraryBytes = new AtomicLong();
  private final MemoryLoans loans = new MemoryLoans();
  private final AtomicLong peakBytes = new AtomicLong();

  /** The cold blocks that were given memory, and their size. */
  private final Set<MemoryBlock> coldBlocks = ConcurrentHashMap.newKeySet();

  private final AtomicLong coldBytes = new AtomicLong();

  public BudgetedMemory(long budgetBytes, FileDisk disk) throws IOException {
    this.budgetBytes = budgetBytes;
    long addresses = ADDRESSES_PER_BYTE * (budgetBytes + Math.min(disk.totalBytes(), 1L << 43));
    region = new AddressRegion(addresses, disk, KernelMemoryStats.mostMappings() / 2);
    slabs = new SpilledSlabs(region);
    pressure = new PageCachePressure(region::releaseFreePages);
  }

  /** In use and in memory, apart from what caches have borrowed. */
  public long usedBytes() {
    return Math.max(0, region.bytesInMemory() - loans.bytes()) + libraryBytes.get();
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
  public MemoryBlock allocate(long bytes) {
    long address;
    do {
      address =
          bytes < SMALL_BYTES ? fromLibraryIfRoom(bytes) : region.allocate(bytes, capacityBytes());
    } while (address == 0 && loans.recallOne());
    return notePeak(address == 0 ? spill(bytes, 0) : block(address, bytes));
  }

  /**
   * Cold blocks may fill three quarters of the memory. Once some are in the file, more memory would
   * gain them little, so they then leave half, or more on a small node.
   */
  @Override
  public MemoryBlock allocateCold(long bytes) {
    long capacity = capacityBytes();
    long left = spilledBytes() > 0 ? Math.max(capacity / 2, LEAST_WORKING_BYTES) : capacity / 4;
    long room = capacity - left;
    if (bytes < SMALL_BYTES) {
      return allocate(bytes);
    } else if (coldBytes.get() + bytes <= room) {
      MemoryBlock block = allocate(bytes);
      if (!block.hasChecksums()) {
        coldBlocks.add(block);
        coldBytes.addAndGet(bytes);
      }
      return block;
    }
    try {
      return notePeak(spill(bytes, 0));
    } catch (MemoryExhausted diskIsFull) {
      return allocate(bytes);
    }
  }

  private MemoryBlock notePeak(MemoryBlock block) {
    peakBytes.accumulateAndGet(usedBytes() + spilledBytes(), Math::max);
    return block;
  }

  @Override
  public void free(MemoryBlock block) {
    block.removeChecksums().ifPresent(this::free);
    MemorySegment segment = block.unverified();
    if (isPageable(block)) {
      coldBytes.addAndGet(coldBlocks.remove(block) ? -block.size() : 0);
      region.free(segment);
    } else if (region.holds(segment)) {
      slabs.free(segment);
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
  public boolean canCache(long bytes) {
    return pressure.hasRoomFor(bytes, spilledBytes());
  }

  @Override
  public boolean isThrashing() {
    return isUnderPressure() && pressure.isThrashing();
  }

  @Override
  public Optional<MemoryBlock> borrow(long bytes, Runnable recall) {
    long size = Math.max(bytes, SMALL_BYTES);
    long limit = capacityBytes() - capacityBytes() / NEVER_LENT_DIVISOR;
    long address =
        spilledBytes() == 0 && region.bytesInMemory() + size <= limit
            ? region.allocate(size, capacityBytes())
            : 0;
    return address == 0 ? Optional.empty() : Optional.of(loans.lend(block(address, size), recall));
  }

  @Override
  public void giveBack(MemoryBlock borrowed) {
    free(borrowed);
    loans.repaid(borrowed);
  }

  @Override
  public long capacityBytes() {
    return budgetBytes - Math.max(libraryBytes.get(), smallShareBytes());
  }

  @Override
  public void pageIn(MemoryBlock block) {
    try {
      if (isSpilled(block) && region.pageIn(block.unverified(), capacityBytes())) {
        block.verify();
        block.removeChecksums().ifPresent(this::free);
      }
    } catch (IOException e) {
      throw new CorruptSpill("cannot be read back: " + e.getMessage());
    }
  }

  @Override
  public void pageOut(MemoryBlock block) {
    if (!isPageable(block) || block.hasChecksums()) {
      return;
    }
    try {
      block.addChecksums(allocateChecksums(block.checksumBytes(), 0), false);
    } catch (MemoryExhausted noRoom) {
      return;
    }
    if (!region.pageOut(block.unverified())) {
      block.removeChecksums().ifPresent(this::free);
    }
  }

  @Override
  public boolean isSpilled(MemoryBlock block) {
    return block.hasChecksums() && isPageable(block);
  }

  @Override
  public void prefetch(MemoryBlock block) {
    if (isSpilled(block)) {
      Libc.readAhead(block.unverified().address(), block.size());
    }
  }

  @Override
  public boolean isReadingDisk() {
    return pressure.isReadingDisk(spilledBytes());
  }

  @Override
  public void readAhead(MemorySegment mapped) {
    long start = mapped.address() & -Libc.PAGE_BYTES;
    Libc.readAhead(start, mapped.address() + mapped.byteSize() - start);
  }

  private boolean isPageable(MemoryBlock block) {
    return block.size() >= SMALL_BYTES && region.holds(block.unverified());
  }

  private long smallShareBytes() {
    return budgetBytes / SMALL_SHARE_DIVISOR;
  }

  /**
   * Leaves some room for tiny blocks, which never spill. They are hardly larger than what the heap
   * holds for them, so the heap bounds them.
   */
  private long fromLibraryIfRoom(long bytes) {
    long wanted = libraryBytes.get() + bytes;
    boolean fits =
        bytes <= UNSPILLED_BYTES
            || wanted <= smallShareBytes()
            || region.fitInto(budgetBytes - wanted - smallShareBytes() / 2);
    return fits ? fromLibrary(bytes) : 0;
  }

  /** Level 0 are the checksums of data, level 1 are theirs, and so on. */
  private MemoryBlock allocateChecksums(long bytes, int level) {
    long share = level == 0 ? smallShareBytes() / 2 : 2 * smallShareBytes();
    return level == 2 || bytes <= UNSPILLED_BYTES || libraryBytes.get() + bytes <= share
        ? block(fromLibrary(bytes), bytes)
        : spill(bytes, level + 1);
  }

  private MemoryBlock spill(long bytes, int checksumLevel) {
    MemoryBlock block = block(fromFile(bytes), bytes);
    try {
      block.addChecksums(allocateChecksums(block.checksumBytes(), checksumLevel), true);
    } catch (MemoryExhausted e) {
      free(block);
      throw e;
    }
    return block;
  }

  private static MemoryBlock block(long address, long bytes) {
    return new MemoryBlock(Libc.segment(address, bytes));
  }

  private long fromLibrary(long bytes) {
    long address = Libc.calloc(Math.max(1, bytes));
    if (address == 0) {
      throw new MemoryExhausted("the system refuses the node any more memory");
    }
    libraryBytes.addAndGet(bytes);
    return address;
  }

  private long fromFile(long bytes) {
    try {
      return bytes < SMALL_BYTES ? slabs.allocate((int) bytes) : region.spill(bytes);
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
