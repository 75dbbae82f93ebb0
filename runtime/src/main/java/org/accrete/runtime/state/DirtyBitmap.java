package org.accrete.runtime.state;

import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeArray;

/** A bit for each fact that has changed since the backup was last sent it. */
final class DirtyBitmap implements AutoCloseable {
  private final NativeArray bits;
  private boolean any;
  private int next;
  private int end;

  /** Holds the result of reads that only warm the cache, so that they are not elided. */
  @SuppressWarnings("unused")
  private int touched;

  DirtyBitmap(Memory memory) {
    bits = new NativeArray(memory);
  }

  void reserve(int facts) {
    bits.reserve((facts >>> 6) + 1);
  }

  /** Overlaps the cache misses that marking these facts would meet. */
  void prefetch(int[] facts, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += bits.touch(facts[i] >>> 6);
    }
    touched = sum;
  }

  void mark(int fact) {
    bits.set(fact >>> 6, bits.get(fact >>> 6) | 1L << fact);
    any = true;
  }

  /** Marks exactly those facts of a range for which there is a 0. It starts at a multiple of 64. */
  void markUnless(int from, int count, long[] onesAndZeros) {
    bits.reserve(Math.ceilDiv(from + count, Long.SIZE));
    for (int first = 0; first < count; first += Long.SIZE) {
      long word = 0;
      for (int i = first, end = Math.min(count, first + Long.SIZE); i < end; i++) {
        word |= (1 - onesAndZeros[i]) << i;
      }
      bits.set((from + first) >>> 6, word);
      any |= word != 0;
    }
  }

  /** A pass that is under way starts again, over this many facts. */
  void restartPass(int facts) {
    if (next < end) {
      beginPass(facts);
    }
  }

  /** Starts one pass over the first {@code facts} facts, unless none has changed since the last. */
  void beginPass(int facts) {
    next = 0;
    end = any ? facts : 0;
    any = false;
  }

  /** Clears and gives the pass's next marked facts; none once it is over. */
  int take(int[] facts) {
    int count = 0;
    while (next < end && count < facts.length) {
      int index = next >>> 6;
      long word = bits.get(index);
      long ahead = word & -1L << next;
      long kept = word ^ ahead;
      for (; ahead != 0 && count < facts.length; ahead &= ahead - 1) {
        facts[count++] = index << 6 | Long.numberOfTrailingZeros(ahead);
      }
      if (word != (kept | ahead)) {
        bits.set(index, kept | ahead);
      }
      next = ahead == 0 ? (next | 63) + 1 : facts[count - 1] + 1;
    }
    return count;
  }

  @Override
  public void close() {
    bits.close();
  }
}
