package org.accrete.storage.local;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Freed blocks, kept by size for the next allocation, because clearing a block costs far less than
 * faulting in a fresh one. Safe for any thread.
 */
final class SpareBlocks {
  private final NavigableMap<Long, Deque<Long>> addressesBySize = new TreeMap<>();
  private volatile long bytes;

  long bytes() {
    return bytes;
  }

  synchronized void put(long address, long size) {
    addressesBySize.computeIfAbsent(size, _ -> new ArrayDeque<>()).push(address);
    bytes += size;
  }

  /** The address of a block of exactly this size, or 0. */
  synchronized long take(long size) {
    Deque<Long> addresses = addressesBySize.get(size);
    if (addresses == null) {
      return 0;
    } else if (addresses.size() == 1) {
      addressesBySize.remove(size);
    }
    bytes -= size;
    return addresses.pop();
  }

  /**
   * Gives blocks back to the system, largest first, until no more than {@code limit} bytes remain.
   */
  void shrinkTo(long limit) {
    while (bytes > Math.max(0, limit)) {
      long size = largestSize();
      long address = take(size);
      if (address != 0) {
        Libc.unmap(address, size);
      }
    }
  }

  private synchronized long largestSize() {
    return addressesBySize.isEmpty() ? 0 : addressesBySize.lastKey();
  }
}
