package org.accrete.core.memory;

import java.lang.foreign.MemorySegment;
import java.util.Objects;
import java.util.function.IntConsumer;

/** One zero-filled stretch of memory off the heap, read as longs or as twice as many ints. */
public final class NativeArray implements AutoCloseable {
  /** An array of this size grows in smaller steps, since its spare room is no longer trifling. */
  private static final int LARGE_LONGS = 1 << 22;

  private static final MemoryBlock NONE = new MemoryBlock(MemorySegment.NULL);

  private final Memory memory;
  private MemoryBlock block = NONE;
  private int longs;

  /**
   * Holds the result of reads that are made only to warm the cache, so that they are not elided.
   */
  @SuppressWarnings("unused")
  private long touched;

  public NativeArray(Memory memory) {
    this.memory = memory;
  }

  public long get(int index) {
    return block.getLong((long) Objects.checkIndex(index, longs) * Long.BYTES);
  }

  public void set(int index, long value) {
    block.putLong((long) Objects.checkIndex(index, longs) * Long.BYTES, value);
  }

  public int getInt(int index) {
    return block.getInt((long) Objects.checkIndex(index, 2 * longs) * Integer.BYTES);
  }

  public void setInt(int index, int value) {
    block.putInt((long) Objects.checkIndex(index, 2 * longs) * Integer.BYTES, value);
  }

  /** Copies {@code values[from..from + count)} to the longs from {@code index} on. */
  public void write(int index, long[] values, int from, int count) {
    block.putLongs(offsetOf(index, count), Long.BYTES, values, from, count);
  }

  /** Copies the longs from {@code index} on to {@code values[from..from + count)}. */
  public void read(int index, int count, long[] values, int from) {
    if (isSpilled()) {
      readAhead(offsetOf(index, count), (long) count * Long.BYTES);
    }
    block.getLongs(offsetOf(index, count), Long.BYTES, values, from, count);
  }

  /** A spill is read a page at each fault. So a read that enters a stretch asks for two. */
  private void readAhead(long offset, long bytes) {
    long start = Math.ceilDiv(offset, Pager.READ_AHEAD_BYTES) * Pager.READ_AHEAD_BYTES;
    if (start < offset + bytes && memory.pager().isReadingDisk()) {
      long length = Math.min(2 * Pager.READ_AHEAD_BYTES, block.size() - start);
      memory.pager().readAhead(block.unverified().asSlice(start, length));
    }
  }

  /**
   * Reads the longs that are named. Like the next three methods, it asks only once whether there
   * are checksums, which leaves a loop so short that its cache misses overlap.
   */
  public void gather(int[] indexes, int count, long[] out) {
    if (isSpilled()) {
      forEach(count, i -> out[i] = get(indexes[i]));
      return;
    }
    long start = block.unverified().address();
    for (int i = 0, size = longs; i < count; i++) {
      out[i] = NativeAccess.getLong(addressOf(start, indexes[i], size, Long.BYTES));
    }
  }

  /** It may overwrite the indexes. */
  public void gatherInts(int[] indexes, int count, int[] out) {
    if (isSpilled()) {
      forEach(count, i -> out[i] = getInt(indexes[i]));
      return;
    }
    long start = block.unverified().address();
    for (int i = 0, size = 2 * longs; i < count; i++) {
      out[i] = NativeAccess.getInt(addressOf(start, indexes[i], size, Integer.BYTES));
    }
  }

  public void scatter(int[] indexes, int count, long[] values) {
    if (isSpilled()) {
      forEach(count, i -> set(indexes[i], values[i]));
      return;
    }
    long start = block.unverified().address();
    for (int i = 0, size = longs; i < count; i++) {
      NativeAccess.putLong(addressOf(start, indexes[i], size, Long.BYTES), values[i]);
    }
  }

  /**
   * Replaces the high half of each long in turn, if it is as expected. Each outcome is then 1, and
   * otherwise 0.
   */
  public void replaceHighHalves(
      int[] indexes, int count, int expected, int replacement, long[] outcomes) {
    long change = (long) (expected ^ replacement) << Integer.SIZE;
    if (isSpilled()) {
      forEach(
          count,
          i -> {
            long old = get(indexes[i]);
            outcomes[i] = hasHighHalf(old, expected);
            set(indexes[i], old ^ (change & -outcomes[i]));
          });
      return;
    }
    long start = block.unverified().address();
    for (int i = 0, size = longs; i < count; i++) {
      long at = addressOf(start, indexes[i], size, Long.BYTES);
      long old = NativeAccess.getLong(at);
      long outcome = hasHighHalf(old, expected);
      NativeAccess.putLong(at, old ^ (change & -outcome));
      outcomes[i] = outcome;
    }
  }

  /** Sets the bits that are named, counting from the lowest of the first long. */
  public void setBits(int[] bits, int count) {
    if (isSpilled()) {
      forEach(count, i -> set(bits[i] >>> 6, get(bits[i] >>> 6) | 1L << bits[i]));
      return;
    }
    long start = block.unverified().address();
    for (int i = 0, size = longs; i < count; i++) {
      long at = addressOf(start, bits[i] >>> 6, size, Long.BYTES);
      NativeAccess.putLong(at, NativeAccess.getLong(at) | 1L << bits[i]);
    }
  }

  private static long hasHighHalf(long word, int half) {
    return (((word >>> Integer.SIZE) ^ Integer.toUnsignedLong(half)) - 1) >>> 63;
  }

  private static long addressOf(long start, int index, int size, int bytes) {
    return start + (long) Objects.checkIndex(index, size) * bytes;
  }

  private static void forEach(int count, IntConsumer action) {
    for (int i = 0; i < count; i++) {
      action.accept(i);
    }
  }

  /** Begins to bring some longs into the processor's cache. */
  public void prefetch(int index, int count) {
    touched = block.touch(offsetOf(index, count), (long) count * Long.BYTES);
  }

  /** Begins to bring the ints {@code indexes[chosen[0..count)]} into the processor's cache. */
  public void prefetchInts(int[] indexes, int[] chosen, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += touchInt(indexes[chosen[i]]);
    }
    touched = sum;
  }

  /** Begins to bring one int into the cache. The result means nothing, but must be kept. */
  public int touchInt(int index) {
    return block.touch((long) Objects.checkIndex(index, 2 * longs) * Integer.BYTES);
  }

  /** The same for one long. */
  public int touch(int index) {
    return block.touch((long) Objects.checkIndex(index, longs) * Long.BYTES);
  }

  /** The same for several. */
  public int touch(int[] indexes, int count) {
    if (isSpilled() && memory.isReadByPage()) {
      forEach(
          count,
          i ->
              memory
                  .pager()
                  .readAhead(block.unverified().asSlice(offsetOf(indexes[i], 1), Long.BYTES)));
    }
    int sum = 0;
    long start = block.unverified().address();
    for (int i = 0, size = longs; i < count; i++) {
      sum += NativeAccess.getInt(addressOf(start, indexes[i], size, Long.BYTES));
    }
    for (int i = 0; isSpilled() && i < count; i++) {
      sum += touch(indexes[i]);
    }
    return sum;
  }

  private long offsetOf(int index, int count) {
    return (long) Objects.checkFromIndexSize(index, count, longs) * Long.BYTES;
  }

  /** Whether it may be on disk, so that every access costs a checksum. */
  public boolean isSpilled() {
    return block.hasChecksums();
  }

  /** Adds one to an int, and returns what it was. */
  public int increment(int index) {
    int before = getInt(index);
    setInt(index, before + 1);
    return before;
  }

  /** Makes room for this many longs, and keeps the contents. */
  public void reserve(int needed) {
    if (needed > longs) {
      int size = Math.max(needed, longs + longs / (longs < LARGE_LONGS ? 2 : 8));
      MemoryBlock grown = memory.allocate((long) size * Long.BYTES, fresh -> fresh.copyFrom(block));
      close();
      block = grown;
      longs = size;
    }
  }

  /** Makes room for this many ints, and keeps the contents. */
  public void reserveInts(int needed) {
    reserve((needed + 1) / 2);
  }

  /** Makes room for this many ints, all zero. */
  public void clearInts(int needed) {
    if (needed <= 2 * longs) {
      block.clear((needed + 1) / 2);
    } else {
      close();
      reserveInts(needed);
    }
  }

  /** Brings the array back from disk, if there is room. */
  public void pageIn() {
    if (isSpilled()) {
      memory.pager().pageIn(block);
    }
  }

  /** Asks the disk for the stretch round this long, which is about to be used. */
  public void readAround(int index) {
    if (isSpilled()) {
      readAhead(offsetOf(index, 1) & -Pager.READ_AHEAD_BYTES, 1);
    }
  }

  /** Moves the array to disk, if there is room. */
  public void pageOut() {
    if (longs > 0) {
      memory.pager().pageOut(block);
    }
  }

  /** If the array is on disk, brings it into memory in exchange for those rows. */
  public void pageInInsteadOf(Rows rows) {
    if (longs > 0 && memory.pager().isSpilled(block)) {
      rows.pageOut();
      memory.pager().pageIn(block);
    }
  }

  /** Frees the memory and leaves the array empty. */
  @Override
  public void close() {
    if (longs > 0) {
      longs = 0;
      memory.free(block);
      block = NONE;
    }
  }
}
