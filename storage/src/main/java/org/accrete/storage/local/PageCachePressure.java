package org.accrete.storage.local;

import java.util.function.LongSupplier;

/**
 * Judges whether the machine's page cache can no longer hide the disk. Safe for any thread.
 *
 * <p>There are two signs. Linux slows a writer to the disk's pace once about a sixth of the
 * available memory is dirty, which spills that are updated at random always are. And a process
 * whose mapped files do not fit keeps waiting for pages that it had before. Files that do fit are
 * read back once, after which the waiting stops, so that sign counts only when more has been read
 * back than the cache can hold.
 */
final class PageCachePressure {
  private static final long LOOK_NANOS = 250_000_000;
  private static final int AVAILABLE_TO_DIRTY = 8;

  // Tells the node of a cache that is smaller than the kernel says, so that partitions take turns
  // before they thrash. Its gain was not measured. Off by default because the kernel's figures, for
  // the machine and the control group, are right. Set it in a sandbox that hides its limit, and in
  // tests. See journal/decisions/spilling.md.
  private static final long MOST_CACHED_BYTES = Long.getLong("accrete.page-cache", Long.MAX_VALUE);

  /** Even a spinning disk can be kept this busy. */
  private static final int FAULTS_PER_LOOK = 12;

  private static final int FAULTING_LOOKS = 8;

  private static final int PAGE_BYTES = 4096;

  /** The node counts as reading its disk for so many looks after one that found so many bytes. */
  private static final int READING_LOOKS = 40;

  private static final long READING_BYTES = 1 << 20;

  private final LongSupplier makeRoom;
  private volatile boolean reading;
  private long readBytes;
  private int readingLooks;
  private volatile long nextLookNanos = System.nanoTime();
  private volatile boolean high;
  private volatile boolean thrashing;
  private volatile long roomBytes = Long.MAX_VALUE;
  private volatile boolean wantsRoom;
  private long faults;
  private long refaults;
  private int faultingLooks;
  private long rereadBytes;

  /** {@code makeRoom} gives the cache what memory it can, and says how many bytes. */
  PageCachePressure(LongSupplier makeRoom) {
    this.makeRoom = makeRoom;
  }

  /** Cheap, but for a few calls a second. */
  boolean isHigh(long spilledBytes) {
    lookIfDue(spilledBytes);
    return high;
  }

  /** As of the last look. If not, the next one first gives the cache what memory it can. */
  boolean hasRoomFor(long bytes, long spilledBytes) {
    lookIfDue(spilledBytes);
    if (bytes > roomBytes) {
      wantsRoom = true;
    }
    return bytes <= roomBytes;
  }

  boolean isReadingDisk(long spilledBytes) {
    lookIfDue(spilledBytes);
    return reading;
  }

  synchronized void noteReads(long bytesSoFar) {
    readingLooks =
        bytesSoFar - readBytes >= READING_BYTES ? READING_LOOKS : Math.max(0, readingLooks - 1);
    readBytes = bytesSoFar;
    reading = readingLooks > 0;
  }

  private void lookIfDue(long spilledBytes) {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextLookNanos >= 0) {
      look(nowNanos, spilledBytes);
    }
  }

  /** Whether the second sign was there at the last look. */
  boolean isThrashing() {
    return thrashing;
  }

  private synchronized void look(long nowNanos, long spilledBytes) {
    if (nowNanos - nextLookNanos >= 0) {
      nextLookNanos = nowNanos + LOOK_NANOS;
      if (wantsRoom) {
        wantsRoom = false;
        var _ = makeRoom.getAsLong();
      }
      noteReads(KernelMemoryStats.readBytes());
      judge(
          KernelMemoryStats.majorFaults(),
          KernelMemoryStats.refaults(),
          spilledBytes,
          Math.min(KernelMemoryStats.availableBytes(), MOST_CACHED_BYTES));
    }
  }

  synchronized boolean judge(
      long faultsSoFar, long refaultsSoFar, long spilledBytes, long availableBytes) {
    long again = Math.min(faultsSoFar - faults, refaultsSoFar - refaults);
    faultingLooks = again >= FAULTS_PER_LOOK ? faultingLooks + 1 : 0;
    rereadBytes = faultingLooks == 0 ? 0 : rereadBytes + (refaultsSoFar - refaults) * PAGE_BYTES;
    if (faultingLooks >= FAULTING_LOOKS
        && makeRoom.getAsLong() > availableBytes / AVAILABLE_TO_DIRTY) {
      // What a smaller cache could not hold says nothing about this one.
      rereadBytes = 0;
    }
    roomBytes = availableBytes;
    refaults = refaultsSoFar;
    faults = faultsSoFar;
    thrashing = faultingLooks >= FAULTING_LOOKS && rereadBytes > availableBytes;
    high = thrashing || spilledBytes > availableBytes / AVAILABLE_TO_DIRTY;
    return high;
  }
}
