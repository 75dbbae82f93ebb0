package org.accrete.core.table;

import java.util.Objects;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.RowList;

/** A series that was verified and decoded once, into words in the node's own memory. */
final class UnpackedSeries implements Series {
  private final MemoryBlock block;
  private final int size;

  /** Holds the result of reads that only warm the cache, so that they are not elided. */
  @SuppressWarnings("unused")
  private long touched;

  /** The block must have a word for each value. */
  UnpackedSeries(PackedSeries packed, MemoryBlock block) {
    this.block = block;
    size = Math.toIntExact(packed.size());
    Objects.checkFromIndexSize(0, (long) size * Long.BYTES, block.size());
    long[] values = new long[Math.min(size, RowList.BLOCK_ROWS)];
    for (int first = 0; first < size; first += values.length) {
      int count = Math.min(values.length, size - first);
      packed.read(first, count, values, 0);
      block.putLongs((long) first * Long.BYTES, Long.BYTES, values, 0, count);
    }
  }

  @Override
  public void read(long from, int count, long[] out, int at) {
    block.getLongs(
        Objects.checkFromIndexSize(from, count, size) * Long.BYTES, Long.BYTES, out, at, count);
  }

  @Override
  public long get(long position) {
    return block.getLong(Objects.checkIndex(position, size) * Long.BYTES);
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
