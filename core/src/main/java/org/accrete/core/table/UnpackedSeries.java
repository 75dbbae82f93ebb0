package org.accrete.core.table;

import java.util.Objects;
import java.util.Optional;
import java.util.function.LongFunction;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.NativeAccess;
import org.accrete.core.memory.RowList;

/**
 * A series that is verified and decoded once, into memory, in as few whole bytes as its range
 * needs.
 */
final class UnpackedSeries implements Series, ProbeCache.Copy {
  /** A search may read a whole word at each of the two places after the last. */
  private static final int SPARE_BYTES = 2 * Long.BYTES;

  private final MemoryBlock block;
  private final PackedSeries packed;
  private final long address;
  private final int size;
  private final long base;
  private final int width;
  private final long mask;
  private int filled;

  /** Holds the result of reads that only warm the cache, so that they are not elided. */
  @SuppressWarnings("unused")
  private long touched;

  private UnpackedSeries(PackedSeries packed, long base, int width, MemoryBlock block) {
    this.packed = packed;
    this.base = base;
    this.width = width;
    this.block = block;
    address = block.unverified().address();
    size = Math.toIntExact(packed.size());
    mask = ColumnCodec.mask(width);
  }

  /** An empty copy, if there is room for it in memory that never spills. */
  static Optional<UnpackedSeries> begin(
      PackedSeries packed, boolean signed, LongFunction<Optional<MemoryBlock>> room) {
    long base = packed.bounds(0, packed.size()).least();
    int width = width(packed, signed);
    return room.apply(packed.size() * width + SPARE_BYTES)
        .map(block -> new UnpackedSeries(packed, base, width, block));
  }

  /** In bytes. */
  static int width(PackedSeries packed, boolean signed) {
    Statistics.ColumnBounds bounds = packed.bounds(0, packed.size());
    return signed ? ColumnCodec.width(bounds.greatest() - bounds.least()) : Long.BYTES;
  }

  @Override
  public MemoryBlock block() {
    return block;
  }

  @Override
  public boolean extend(long more) {
    int end = (int) Math.min(size, filled + more);
    if (filled < end) {
      long[] values = new long[Math.min(size, RowList.BLOCK_ROWS)];
      for (int count; filled < end; filled += count) {
        count = Math.min(values.length, size - filled);
        packed.read(filled, count, values, 0);
        put(values, count);
      }
    }
    return filled == size;
  }

  private void put(long[] values, int count) {
    long at = address + (long) filled * width;
    for (int i = 0; i < count; i++, at += width) {
      NativeAccess.putLong(at, values[i] - base);
    }
  }

  @Override
  public void read(long from, int count, long[] out, int at) {
    long start = address + Objects.checkFromIndexSize(from, count, size) * width;
    for (int i = 0; i < count; i++) {
      out[at + i] = base + (NativeAccess.getLong(start + (long) i * width) & mask);
    }
  }

  @Override
  public void gather(int[] positions, int count, long[] out) {
    for (int i = 0; i < count; i++) {
      out[i] = NativeAccess.getLong(addressOf(Objects.checkIndex(positions[i], size)));
    }
    for (int i = 0; i < count; i++) {
      out[i] = base + (out[i] & mask);
    }
  }

  /** The index's values are ints, so one word holds both. */
  @Override
  public void gatherPairs(int[] positions, int count, long[] firsts, long[] seconds) {
    for (int i = 0; i < count; i++) {
      firsts[i] = NativeAccess.getLong(addressOf(Objects.checkIndex(positions[i], size - 1)));
    }
    for (int i = 0; i < count; i++) {
      seconds[i] = base + (firsts[i] >>> (width * Byte.SIZE) & mask);
      firsts[i] = base + (firsts[i] & mask);
    }
  }

  /** It tries four values without a branch. */
  @Override
  public void seek(int[] positions, int[] ends, int count, long[] wanted) {
    touched = touch(positions, ends, count);
    for (int i = 0; i < count; i++) {
      int first = positions[i];
      int last = ends[i] - 1;
      long sought = wanted[i] - base;
      int pastFirst = differs(NativeAccess.getLong(addressOf(first)), sought);
      int pastSecond = pastFirst & differs(NativeAccess.getLong(addressOf(first + 1)), sought);
      int pastThird = pastSecond & differs(NativeAccess.getLong(addressOf(first + 2)), sought);
      positions[i] = Math.min(last, first + pastFirst + pastSecond + pastThird);
      wanted[i] = (NativeAccess.getLong(addressOf(positions[i])) & mask) ^ sought;
    }
  }

  private int differs(long word, long sought) {
    long difference = (word & mask) ^ sought;
    return (int) ((difference | -difference) >>> 63);
  }

  /** Also checks the bounds. */
  private long touch(int[] positions, int[] ends, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum +=
          NativeAccess.getLong(addressOf(Objects.checkIndex(positions[i], size)))
              + NativeAccess.getLong(addressOf(Objects.checkIndex(ends[i] - 1, size)));
    }
    return sum;
  }

  /** Each loop reads for itself, since a method that did would be too large to be inlined. */
  private long addressOf(int position) {
    return address + (long) position * width;
  }
}
