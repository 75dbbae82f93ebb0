package org.accrete.runtime.state;

import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeArray;

/** A bit for each fact that has changed since the backup was last sent it. */
final class DirtyBitmap implements AutoCloseable {
  private static final int WORDS_PER_READ = 128;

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

  void mark(int[] facts, int count) {
    bits.setBits(facts, count);
    any |= count > 0;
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
    long[] words = new long[Math.min(WORDS_PER_READ, facts.length)];
    int[] marked = new int[words.length];
    int count = 0;
    while (next < end && count < facts.length) {
      int first = next >>> 6;
      int read = Math.min(words.length, Math.ceilDiv(end, Long.SIZE) - first);
      bits.read(first, read, words, 0);
      words[0] &= -1L << next;
      int listed = SelectionVectors.nonZero(words, read, marked);
      for (int i = 0; i < listed && count < facts.length; i++) {
        count = takeFrom(first + marked[i], words[marked[i]], facts, count);
      }
      next = count < facts.length ? (first + read) << 6 : facts[count - 1] + 1;
    }
    return count;
  }

  /** Clears and appends as many of these bits of a word as there is room for, and at least one. */
  private int takeFrom(int index, long wanted, int[] facts, int start) {
    int count = start;
    long left = wanted;
    do {
      facts[count++] = index << 6 | Long.numberOfTrailingZeros(left);
      left &= left - 1;
    } while (left != 0 && count < facts.length);
    bits.set(index, bits.get(index) ^ wanted ^ left);
    return count;
  }

  @Override
  public void close() {
    bits.close();
  }
}
