package org.accrete.storage.local;

import static org.accrete.storage.local.RegionBacking.UNITS_PER_PAGE;
import static org.accrete.storage.local.RegionBacking.UNIT_BYTES;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * One reserved range of addresses from which all large blocks are cut. A block is in memory or in
 * the spill file, and keeps its address when it moves. Safe for any thread.
 *
 * <p>Clearing a page costs a fraction of faulting in a fresh one, so freed pages stay resident and
 * blocks are placed as low as they fit, where those are. Pages go back to the system when they
 * would exceed the caller's limit, or have been idle for a while.
 */
final class AddressRegion {
  private static final int IDLE_SECONDS = 20;

  private final long base;
  private final int units;
  private final RegionBacking backing;
  private final BitSet takenUnits = new BitSet();

  /** Open pages that no block has used since the last look. */
  private final BitSet idlePages = new BitSet();

  private boolean lookScheduled;
  private volatile long unitsInMemory;
  private volatile long unitsInFile;

  /** Addresses cost nothing until they are used. It makes do with fewer if it must. */
  AddressRegion(long bytes, FileDisk disk, long mostMappings) {
    long pages = Math.clamp(bytes / Libc.HUGE_PAGE_BYTES, 1, (1 << 30) / UNITS_PER_PAGE);
    long start = 0;
    while (pages > 0 && (start = Libc.reserve(pages * Libc.HUGE_PAGE_BYTES)) == 0) {
      pages /= 2;
    }
    base = start;
    units = (int) pages * UNITS_PER_PAGE;
    backing = new RegionBacking(base, disk, mostMappings);
  }

  synchronized long residentBytes() {
    return backing.residentUnits() * UNIT_BYTES;
  }

  long bytesInMemory() {
    return unitsInMemory * UNIT_BYTES;
  }

  long bytesInFile() {
    return unitsInFile * UNIT_BYTES;
  }

  boolean holds(MemorySegment block) {
    return block.address() >= base && block.address() - base < units * UNIT_BYTES;
  }

  /** Gives back what no block uses, and says whether that leaves so little resident. */
  boolean fitInto(long limitBytes) {
    if (bytesInMemory() > limitBytes) {
      return false;
    }
    synchronized (this) {
      return shrinkTo(limitBytes / UNIT_BYTES);
    }
  }

  /** The address of zeroed memory, or 0 if that would keep more than the limit resident. */
  long allocate(long bytes, long limitBytes) {
    BitSet dirtyPages = new BitSet();
    int first = bytes > limitBytes ? -1 : take(unitsFor(bytes), limitBytes, dirtyPages);
    if (first < 0) {
      return 0;
    }
    long start = first * UNIT_BYTES;
    dirtyPages.stream()
        .forEach(index -> {
          long page = (first / UNITS_PER_PAGE + (long) index) * Libc.HUGE_PAGE_BYTES;
          long from = Math.max(start, page);
          long to = Math.min(start + bytes, page + Libc.HUGE_PAGE_BYTES);
          Libc.clear(base + from, to - from);
        });
    return base + start;
  }

  /** The address of zeros in the file. */
  long spill(long bytes) throws IOException {
    int from = claim(bytes);
    int to = from + unitsFor(bytes);
    try {
      backing.file.reserve(backing.segment(from, to));
      synchronized (this) {
        backing.useFile(from, to);
        unitsInFile += to - from;
      }
      return base + from * UNIT_BYTES;
    } catch (IOException e) {
      giveBack(from, to, true);
      throw e;
    }
  }

  void free(MemorySegment block) {
    int from = firstUnit(block);
    int to = from + unitsFor(block.byteSize());
    boolean spilled;
    synchronized (this) {
      if (takenUnits.get(from, to).cardinality() < to - from) {
        throw new IllegalStateException("a block of memory was freed twice");
      }
      spilled = backing.isSpilled(from);
      unitsInFile -= spilled ? to - from : 0;
      unitsInMemory -= spilled ? 0 : to - from;
    }
    giveBack(from, to, spilled);
  }

  /** Leaves the block where it is if the disk refuses it, and says whether it moved. */
  boolean pageOut(MemorySegment block) {
    int from = firstUnit(block);
    int to = from + unitsFor(block.byteSize());
    synchronized (this) {
      if (backing.isSpilled(from) || !backing.mayBecome(true, from, to)) {
        return false;
      }
    }
    try {
      backing.file.write(backing.segment(from, to));
      synchronized (this) {
        backing.useFile(from, to);
        unitsInMemory -= to - from;
        unitsInFile += to - from;
      }
      return true;
    } catch (IOException refused) {
      backing.file.discard(backing.segment(from, to));
      return false;
    }
  }

  /**
   * Leaves the block where it is if it would keep more than the limit resident, and says whether it
   * moved.
   */
  boolean pageIn(MemorySegment block, long limitBytes) throws IOException {
    int from = firstUnit(block);
    int to = from + unitsFor(block.byteSize());
    synchronized (this) {
      if (!backing.isSpilled(from) || !makeResident(from, to, limitBytes)) {
        return false;
      }
      unitsInFile -= to - from;
    }
    try {
      backing.file.read(backing.segment(from, to));
      return true;
    } finally {
      backing.file.discard(backing.segment(from, to));
    }
  }

  private synchronized int claim(long bytes) throws IOException {
    int from = bytes > units * UNIT_BYTES ? units : lowestGap(unitsFor(bytes));
    if (bytes > (units - from) * UNIT_BYTES) {
      throw new IOException("its range of addresses is full");
    }
    mark(from, from + unitsFor(bytes));
    return from;
  }

  /** The disk is never waited for with the lock held. */
  private void giveBack(int from, int to, boolean spilled) {
    if (spilled) {
      backing.file.discard(backing.segment(from, to));
    }
    synchronized (this) {
      takenUnits.clear(from, to);
      scheduleLook();
    }
  }

  /** Notes in {@code dirtyPages}, counting from the block's first, those that were used before. */
  private synchronized int take(int count, long limitBytes, BitSet dirtyPages) {
    int from = lowestGap(count);
    if (count > units - from) {
      return -1;
    }
    int to = from + count;
    if (!backing.anySpilled(from, to)) {
      for (int page = from / UNITS_PER_PAGE; page * UNITS_PER_PAGE < to; page++) {
        dirtyPages.set(page - from / UNITS_PER_PAGE, backing.isOpen(page));
      }
    }
    mark(from, to);
    if (makeResident(from, to, limitBytes)) {
      return from;
    }
    takenUnits.clear(from, to);
    return -1;
  }

  private synchronized boolean makeResident(int from, int to, long limitBytes) {
    long limit = limitBytes / UNIT_BYTES;
    if (unitsInMemory + to - from > limit
        || !backing.mayBecome(false, from, to)
        || !shrinkTo(limit - backing.costOf(from, to))) {
      return false;
    }
    backing.useMemory(from, to);
    unitsInMemory += to - from;
    return true;
  }

  /** Gives back free pages, and then the gaps between blocks, until so few units are resident. */
  private boolean shrinkTo(long limit) {
    if (backing.residentUnits() <= limit) {
      return true;
    }
    BitSet gaps = backing.resident();
    gaps.andNot(takenUnits);
    for (int end = gaps.length(); backing.residentUnits() > limit && end > 0; ) {
      int page = (end - 1) / UNITS_PER_PAGE;
      if (isFree(page)) {
        release(page);
        gaps.clear(page * UNITS_PER_PAGE, end);
      }
      end = gaps.previousSetBit(page * UNITS_PER_PAGE - 1) + 1;
    }
    try {
      for (int end = gaps.length(); backing.residentUnits() > limit && end > 0; ) {
        int start = gaps.previousClearBit(end - 1) + 1;
        backing.useFile(start, end);
        end = gaps.previousSetBit(start - 1) + 1;
      }
    } catch (IOException refused) {
      return false;
    }
    return backing.residentUnits() <= limit;
  }

  private int lowestGap(int count) {
    int start = takenUnits.nextClearBit(0);
    for (int end; (end = takenUnits.nextSetBit(start)) >= 0 && end - start < count; ) {
      start = takenUnits.nextClearBit(end);
    }
    return start;
  }

  private void mark(int from, int to) {
    takenUnits.set(from, to);
    idlePages.clear(from / UNITS_PER_PAGE, Math.ceilDiv(to, UNITS_PER_PAGE));
  }

  private void scheduleLook() {
    if (!lookScheduled) {
      lookScheduled = true;
      CompletableFuture.delayedExecutor(IDLE_SECONDS, TimeUnit.SECONDS)
          .execute(this::releaseIdlePages);
    }
  }

  /** Releases the pages that have not been used since the last call. */
  synchronized void releaseIdlePages() {
    lookScheduled = false;
    for (int page : idlePages.stream().toArray()) {
      release(page);
    }
    backing.openPages().stream().filter(this::isFree).forEach(idlePages::set);
    if (!idlePages.isEmpty()) {
      scheduleLook();
    }
  }

  /** Releases every page that holds no block, and says how many bytes that was. */
  synchronized long releaseFreePages() {
    long before = residentBytes();
    backing.openPages().stream().filter(this::isFree).forEach(this::release);
    return before - residentBytes();
  }

  private void release(int page) {
    backing.close(page);
    idlePages.clear(page);
  }

  private boolean isFree(int page) {
    return takenUnits.get(page * UNITS_PER_PAGE, (page + 1) * UNITS_PER_PAGE).isEmpty();
  }

  private int firstUnit(MemorySegment block) {
    return (int) ((block.address() - base) / UNIT_BYTES);
  }

  private static int unitsFor(long bytes) {
    return (int) Math.ceilDiv(bytes, UNIT_BYTES);
  }
}
