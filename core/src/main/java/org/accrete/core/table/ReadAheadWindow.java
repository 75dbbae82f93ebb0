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

  private final PackedSeries series;
  private final LineReader file;
  private final int blockBits;

  /** In a wide run, the system's own reading ahead would mostly fetch other columns. */
  private final boolean isWide;

  /** A file that is read by itself is left to the system, whose large pages make probes quicker. */
  private boolean isOneOfMany;

  private int bytes = MOST_BYTES;
  private long start;
  private long position;
  private long end;

  /** Whether the reader has said where it will stop. */
  private boolean isExact;

  ReadAheadWindow(PackedSeries series, LineReader file, int blockBits, boolean isWide) {
    this.series = series;
    this.file = file;
    this.blockBits = blockBits;
    this.isWide = isWide;
  }

  /** The size of a window, if a node with so much memory reads so many series side by side. */
  static int bytesEach(long memoryBytes, long count) {
    return Math.clamp(memoryBytes / MEMORY_PER_MERGE / Math.max(1, count), LEAST_BYTES, MOST_BYTES);
  }

  /** The file is one of many that are being read, and this window may have so many bytes. */
  void share(int newBytes) {
    isOneOfMany = true;
    bytes = newBytes;
  }

  /** Just these values are about to be read. */
  void expect(long from, int count) {
    if (count > 0 && isInUse()) {
      jump(from, from + count);
      isExact = true;
    }
  }

  boolean isInUse() {
    return isWide || (isOneOfMany && file.mayBeOnDisk());
  }

  /** To be called before these values are read. */
  void cover(long from, int count) {
    long to = from + count;
    if (count <= 1 || !isInUse()) {
      return;
    } else if (from < Math.max(start, position - MOST_REREAD) || from > end) {
      jump(from, to);
      return;
    }
    position = to;
    long size = series.size();
    int bits = BlockDescriptor.width(layoutOf(0));
    long ahead = Math.min(GROWTH * (to - start), (long) bytes * Byte.SIZE / Math.max(1, bits));
    if (to + (isExact ? 0 : ahead / 2) > end && end < size) {
      long further = Math.min(size, to + ahead);
      request(end, further);
      end = further;
      isExact = false;
    }
  }

  private void jump(long from, long to) {
    request(from, to);
    start = from;
    position = from;
    end = to;
    isExact = false;
  }

  private void request(long from, long to) {
    for (long at = from, next; at < to; at = next) {
      int block = (int) (at >>> blockBits);
      long first = (long) block << blockBits;
      next = Math.min(to, first + series.lengthOf(block));
      long layout = layoutOf(block);
      if ((layout & BlockDescriptor.RUN_LENGTH) == 0) {
        file.readAhead(
            BlockDescriptor.bitOf(layout, (int) (at - first)),
            BlockDescriptor.bitOf(layout, (int) (next - first)));
      } else {
        requestRuns(block, first + series.lengthOf(block) == series.size());
      }
    }
  }

  /** A block in runs is shorter than its width says, and the next block's start may show that. */
  private void requestRuns(int block, boolean isLast) {
    long firstBit = BlockDescriptor.firstMarkBit(layoutOf(block), series.lengthOf(block));
    long endBit = BlockDescriptor.bitOf(layoutOf(block), series.lengthOf(block));
    long nextBit = isLast ? endBit : BlockDescriptor.firstBit(layoutOf(block + 1));
    file.readAhead(firstBit, nextBit > firstBit ? Math.min(endBit, nextBit) : endBit);
  }

  private long layoutOf(int block) {
    return series.descriptors()[block * BlockDescriptor.WORDS + BlockDescriptor.LAYOUT];
  }
}
