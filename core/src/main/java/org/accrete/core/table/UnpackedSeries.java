package org.accrete.core.table;

import org.accrete.core.memory.NativeAccess;
import org.accrete.core.columns.ColumnCodec;
import java.util.function.LongFunction;
import java.util.Optional;
import java.util.Objects;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.RowList;

/** A series that is verified and decoded once, into memory, in as few whole bytes as its range needs. */
final class UnpackedSeries implements Series {
  final MemoryBlock block;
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
  static Optional<UnpackedSeries> begin(PackedSeries packed, boolean signed, LongFunction<Optional<MemoryBlock>> room) {
    Statistics.ColumnBounds bounds = packed.bounds(0, packed.size());
    int width = signed ? ColumnCodec.width(bounds.greatest() - bounds.least()) : Long.BYTES;
    return room.apply(packed.size() * width + Long.BYTES).map(block -> new UnpackedSeries(packed, bounds.least(), width, block));
  }

  /** Unpacks so many more values, and says whether it has all. Only then may it be read. */
  boolean extend(long more) {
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
    for (int i = 0; i < count; i++) {
      out[at + i] = get(from + i);
    }
  }

  @Override
  public long get(long position) {
    return base + (NativeAccess.getLong(address + Objects.checkIndex(position, size) * width) & mask);
  }

@Override
  public void gather(int[] positions, int count, long[] out) {
    for (int i = 0; i < count; i++) {
      out[i] = get(positions[i]);
    }
  }

  @Override
  public void gatherPairs(int[] positions, int count, long[] firsts, long[] seconds) {
    for (int i = 0; i < count; i++) {
      firsts[i] = get(positions[i]);
      seconds[i] = get(positions[i] + 1L);
    }
  }

  /** It tries four values without a branch. */
  @Override
  public void seek(int[] positions, int[] ends, int count, long[] wanted) {
    touched = touch(positions, count);
    for (int i = 0; i < count; i++) {
      int last = ends[i] - 1;
      int position =
          next(next(next(positions[i], last, wanted[i]), last, wanted[i]), last, wanted[i]);
      positions[i] = position;
      wanted[i] ^= get(position);
    }
  }

  private int next(int position, int last, long wanted) {
    long difference = get(position) ^ wanted;
    return position + (int) (((difference | -difference) & (position - last)) >>> 63);
  }

  private long touch(int[] positions, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += get(positions[i]);
    }
    return sum;
  }
}
