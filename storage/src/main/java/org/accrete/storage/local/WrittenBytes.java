package org.accrete.storage.local;

/**
 * Counts what a node writes to its disk. Safe for any thread.
 *
 * <p>Only the kernel sees stores to a mapped spill, so its count is taken while anything is
 * spilled. Otherwise it would mislead: it may charge a megabyte for each small append to the log.
 */
final class WrittenBytes {
  private long total;
  private long writtenBefore;
  private long dirtiedBefore;
  private long spilledBytes;
  private boolean hadSpills;

  /** The spill file has gained so many bytes, or lost them. */
  synchronized void spilled(long bytes) {
    spilledBytes += bytes;
    hadSpills = true;
  }

  /** Takes the sums so far of all calls to write, and of the pages that the kernel saw dirtied. */
  synchronized long total(long written, long dirtied) {
    total += Math.max(written - writtenBefore, hadSpills ? dirtied - dirtiedBefore : 0);
    writtenBefore = written;
    dirtiedBefore = dirtied;
    hadSpills = spilledBytes > 0;
    return total;
  }
}
