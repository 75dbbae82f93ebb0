package org.accrete.storage.local;

import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * One reserved range of addresses, backed by huge pages, from which all large blocks are cut. Safe
 * for any thread.
 *
 * <p>Clearing a page costs a fraction of faulting in a fresh one, so freed pages stay resident and
 * blocks are placed as low as they fit, where those are. Pages go back to the system when they
 * would exceed the caller's limit, or have been idle for a while.
 */
final class Region {
  static final long UNIT_BYTES = 32 << 10;

  private static final int UNITS_PER_PAGE = (int) (Libc.HUGE_PAGE_BYTES / UNIT_BYTES);
  private static final int IDLE_SECONDS = 20;

  private final long base;
  private final int units;
  private final BitSet takenUnits = new BitSet();
  private final BitSet takenPages = new BitSet();
  private final BitSet residentPages = new BitSet();

  /** Resident pages that no block has used since the last look. */
  private final BitSet idlePages = new BitSet();

  private boolean lookScheduled;

  private Region(long base, int units) {
    this.base = base;
    this.units = units;
  }

  /** Nothing if this system cannot do it. Addresses cost nothing until they are used. */
  static Optional<Region> reserve(long bytes) {
    int units = (int) Math.min(Integer.MAX_VALUE / 2, bytes / UNIT_BYTES);
    long base = Libc.reserve(Math.ceilDiv(units, UNITS_PER_PAGE) * Libc.HUGE_PAGE_BYTES);
    return base == 0 ? Optional.empty() : Optional.of(new Region(base, units));
  }

  synchronized long residentBytes() {
    return residentPages.cardinality() * Libc.HUGE_PAGE_BYTES;
  }

  /** The address of zeroed memory, or 0 if that would keep more than the limit resident. */
  long allocate(long bytes, long limitBytes) {
    BitSet dirtyPages = new BitSet();
    int first =
        bytes > limitBytes
            ? -1
            : take(unitsFor(bytes), limitBytes / Libc.HUGE_PAGE_BYTES, dirtyPages);
    if (first < 0) {
      return 0;
    }
    long start = first * UNIT_BYTES;
    dirtyPages.stream()
        .forEach(index -> {
          long page = (first / UNITS_PER_PAGE + (long) index) * Libc.HUGE_PAGE_BYTES;
          long from = Math.max(start, page);
          long to = Math.min(start + bytes, page + Libc.HUGE_PAGE_BYTES);
          Libc.segment(base + from, to - from).fill((byte) 0);
        });
    return base + start;
  }

  /** Says false, and does nothing, if the segment is not from here. */
  boolean free(MemorySegment segment) {
    long offset = segment.address() - base;
    if (offset < 0 || offset >= units * UNIT_BYTES) {
      return false;
    }
    giveBack((int) (offset / UNIT_BYTES), unitsFor(segment.byteSize()));
    return true;
  }

  /** Notes in {@code dirtyPages}, counting from the block's first, those that were used before. */
  private synchronized int take(int count, long limitPages, BitSet dirtyPages) {
    int first = lowestGap(takenUnits, count);
    int fromPage = first / UNITS_PER_PAGE;
    int toPage = Math.ceilDiv(first + count, UNITS_PER_PAGE);
    int newPages = toPage - fromPage - takenPages.get(fromPage, toPage).cardinality();
    if (first + count > units || takenPages.cardinality() + newPages > limitPages) {
      return -1;
    }
    dirtyPages.or(residentPages.get(fromPage, toPage));
    takenUnits.set(first, first + count);
    takenPages.set(fromPage, toPage);
    residentPages.set(fromPage, toPage);
    idlePages.clear(fromPage, toPage);
    long excess = residentPages.cardinality() - limitPages;
    for (int page = residentPages.length(); excess > 0; ) {
      page = residentPages.previousSetBit(page - 1);
      if (!takenPages.get(page)) {
        release(page);
        excess--;
      }
    }
    return first;
  }

  static int lowestGap(BitSet takenUnits, int count) {
    int start = takenUnits.nextClearBit(0);
    for (int end; (end = takenUnits.nextSetBit(start)) >= 0 && end - start < count; ) {
      start = takenUnits.nextClearBit(end);
    }
    return start;
  }

  private synchronized void giveBack(int first, int count) {
    if (takenUnits.nextClearBit(first) < first + count) {
      throw new IllegalStateException("a block of memory was freed twice");
    }
    takenUnits.clear(first, first + count);
    for (int page = first / UNITS_PER_PAGE; page * UNITS_PER_PAGE < first + count; page++) {
      takenPages.set(
          page, !takenUnits.get(page * UNITS_PER_PAGE, (page + 1) * UNITS_PER_PAGE).isEmpty());
    }
    scheduleLook();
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
    idlePages.or(residentPages);
    idlePages.andNot(takenPages);
    if (!idlePages.isEmpty()) {
      scheduleLook();
    }
  }

  private void release(int page) {
    Libc.discard(base + page * Libc.HUGE_PAGE_BYTES, Libc.HUGE_PAGE_BYTES);
    residentPages.clear(page);
    idlePages.clear(page);
  }

  static int unitsFor(long bytes) {
    return (int) Math.ceilDiv(bytes, UNIT_BYTES);
  }
}
