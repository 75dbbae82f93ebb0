package org.accrete.core.table;

import org.accrete.core.memory.RowList;

/**
 * Decides which values of one series are asked of the disk before they are read. Left to itself,
 * the system reads megabytes round each fault, so a merge of many runs, or a pull of short ranges
 * from many files, has its pages dropped before it gets to them.
 *
 * <p>A read that jumps asks for just its own values. Reads that go on from there ask for more and
 * more, up to the window's size. Only speed depends on this, so threads may race.
 */
final class ReadAheadWindow {
  private static final int MOST_BYTES = 256 << 10;

  private static final int LEAST_BYTES = 16 << 10;

  /** The windows of one merge together take this fraction of the node's memory. */
  private static final int MEMORY_PER_MERGE = 16;

  private static final int GROWTH = 4;

  /** Readers of keys go back a little. */
  private static final int MOST_REREAD = 2 * RowList.BLOCK_ROWS;

  /** Asks for the values from one position up to another. */
  interface Request {
    void of(long from, long to);
  }

  private final long size;
  private final Request request;
  private int bytes = MOST_BYTES;
  private long start;
  private long position;
  private long end;

  /** Whether the reader has said where it will stop. */
  private boolean isExact;

  ReadAheadWindow(long size, Request request) {
    this.size = size;
    this.request = request;
  }

  /** The size of a window, if a node with so much memory reads so many series side by side. */
  static int bytesEach(long memoryBytes, long series) {
    return Math.clamp(
        memoryBytes / MEMORY_PER_MERGE / Math.max(1, series), LEAST_BYTES, MOST_BYTES);
  }

  void resize(int newBytes) {
    bytes = newBytes;
  }

  /** Just these values are about to be read. */
  void expect(long from, long to) {
    jump(from, to);
    isExact = true;
  }

  /** To be called before values of about so many bits each are read. */
  void cover(long from, long to, int bits) {
    if (from < Math.max(start, position - MOST_REREAD) || from > end) {
      jump(from, to);
      return;
    }
    position = to;
    long ahead = Math.min(GROWTH * (to - start), (long) bytes * Byte.SIZE / Math.max(1, bits));
    if (to + (isExact ? 0 : ahead / 2) > end && end < size) {
      long further = Math.min(size, to + ahead);
      request.of(end, further);
      end = further;
      isExact = false;
    }
  }

  private void jump(long from, long to) {
    request.of(from, to);
    start = from;
    position = from;
    end = to;
    isExact = false;
  }
}
