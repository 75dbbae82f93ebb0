package org.accrete.core.memory;

import java.util.Random;

/**
 * Reads and writes the words of a spilled {@link MemoryBlock}, with a checksum for each line.
 *
 * <p>Invariant: a line's checksum is that of what was written to it. The system may write a mapped
 * page back and read it again at any moment, so every read verifies its line, and returns the very
 * bits that it verified. The checksums are elsewhere, in memory or under checksums of their own, so
 * a line that the disk has lost, misplaced or not updated fails too.
 *
 * <p>A checksum is the sum of the line's 32-bit halves, each times an odd random number (a
 * multilinear hash). It is certain to catch damage to one half, and misses any other with a chance
 * of about 2^-32 at worst. A write adds its difference to the sum, and needs no verifying: if the
 * old word was damaged, the sum stays wrong by as much as it was.
 */
final class LineChecksums {
  private static final int LINE_BITS = 5;
  private static final int LINE_WORDS = 1 << LINE_BITS;
  static final int LINE_BYTES = LINE_WORDS * Long.BYTES;

  private static final long[] FACTORS =
      new Random(1).longs(2 * LINE_WORDS).map(factor -> factor | 1).toArray();

  private final long address;
  final MemoryBlock sums;

  /** Sums that are all zero fit lines that are. */
  LineChecksums(long address, MemoryBlock sums) {
    this.address = address;
    this.sums = sums;
  }

  /** Reads many words, and verifies neighbours together. Nothing may be written meanwhile. */
  final class Reader {
    private final long[] words = new long[LINE_WORDS];
    private long line = -1;

    /** The eight bytes at any offset. */
    long getLong(long offset) {
      int shift = shiftOf(offset);
      long low = word(offset >>> 3);
      return shift == 0 ? low : low >>> shift | word((offset >>> 3) + 1) << -shift;
    }

    long word(long index) {
      if (index >>> LINE_BITS != line) {
        line = index >>> LINE_BITS;
        expect(line, copyLine(line, words));
      }
      return words[(int) index & (LINE_WORDS - 1)];
    }
  }

  /** So many bytes at any offset, in the low end of the result. The rest of it is undefined. */
  long get(long offset, int bytes) {
    int shift = shiftOf(offset);
    long low = word(offset >>> 3) >>> shift;
    return shift + bytes * Byte.SIZE <= Long.SIZE ? low : low | word((offset >>> 3) + 1) << -shift;
  }

  /** Writes the value's lowest bytes at any offset. */
  void put(long offset, long value, int bytes) {
    int shift = shiftOf(offset);
    long mask = -1L >>> (Long.SIZE - bytes * Byte.SIZE);
    replace(offset >>> 3, value << shift, mask << shift);
    if (shift + bytes * Byte.SIZE > Long.SIZE) {
      replace((offset >>> 3) + 1, value >>> -shift, mask >>> -shift);
    }
  }

  /** Reads consecutive words, from a word's offset on. Whole lines are verified in the array. */
  void getWords(long offset, long[] out, int from, int count) {
    long first = offset >>> 3;
    Reader edges = new Reader();
    for (int done = 0; done < count; ) {
      if (beginsWholeLine(first + done, count - done)) {
        int words = (count - done) & -LINE_WORDS;
        NativeAccess.getLongs(address + (first + done) * Long.BYTES, out, from + done, words);
        for (int end = done + words; done < end; done += LINE_WORDS) {
          expect((first + done) >>> LINE_BITS, sumOf(out, from + done));
        }
      } else {
        out[from + done] = edges.word(first + done);
        done++;
      }
    }
  }

  /** Writes consecutive words. A whole line gets a new checksum, since nothing of it is left. */
  void putWords(long offset, long[] values, int from, int count) {
    long first = offset >>> 3;
    for (int done = 0; done < count; ) {
      if (beginsWholeLine(first + done, count - done)) {
        int words = (count - done) & -LINE_WORDS;
        NativeAccess.putLongs(address + (first + done) * Long.BYTES, values, from + done, words);
        for (int end = done + words; done < end; done += LINE_WORDS) {
          sums.putLong(((first + done) >>> LINE_BITS) * Long.BYTES, sumOf(values, from + done));
        }
      } else {
        replace(first + done, values[from + done], -1L);
        done++;
      }
    }
  }

  private static boolean beginsWholeLine(long word, int wordsLeft) {
    return (word & (LINE_WORDS - 1)) == 0 && wordsLeft >= LINE_WORDS;
  }

  /** Takes the lines as they are now for right. */
  void computeAll() {
    long[] words = new long[LINE_WORDS];
    for (long line = 0; line < sums.size() / Long.BYTES; line++) {
      sums.putLong(line * Long.BYTES, copyLine(line, words));
    }
  }

  void verifyAll() {
    long[] words = new long[LINE_WORDS];
    for (long line = 0; line < sums.size() / Long.BYTES; line++) {
      expect(line, copyLine(line, words));
    }
  }

  private long word(long index) {
    long line = index >>> LINE_BITS;
    long start = address + line * LINE_BYTES;
    int wanted = (int) index & (LINE_WORDS - 1);
    long value = 0;
    long sum = 0;
    for (int at = 0; at < LINE_WORDS; at++) {
      long word = NativeAccess.getLong(start + (long) at * Long.BYTES);
      sum += term(word, at);
      // Picks the word without a branch, which the processor could not predict.
      value |= word & (((at ^ wanted) - 1L) >> 63);
    }
    expect(line, sum);
    return value;
  }

  private void replace(long index, long bits, long mask) {
    long old = NativeAccess.getLong(address + index * Long.BYTES);
    change(index, old, (old & ~mask) | (bits & mask));
  }

  private void add(long index, long amount) {
    long old = NativeAccess.getLong(address + index * Long.BYTES);
    change(index, old, old + amount);
  }

  private void change(long index, long old, long word) {
    NativeAccess.putLong(address + index * Long.BYTES, word);
    int at = (int) index & (LINE_WORDS - 1);
    long difference = term(word, at) - term(old, at);
    long line = index >>> LINE_BITS;
    LineChecksums ofSums = sums.checksums;
    if (ofSums == null) {
      sums.putLong(line * Long.BYTES, sums.getLong(line * Long.BYTES) + difference);
    } else {
      ofSums.add(line, difference);
    }
  }

  /** Returns the checksum of the copy. */
  private long copyLine(long line, long[] words) {
    NativeAccess.getLongs(address + line * LINE_BYTES, words, 0, LINE_WORDS);
    return sumOf(words, 0);
  }

  private static long sumOf(long[] words, int from) {
    long sum = 0;
    for (int at = 0; at < LINE_WORDS; at++) {
      sum += term(words[from + at], at);
    }
    return sum;
  }

  private void expect(long line, long sum) {
    if (sums.getLong(line * Long.BYTES) != sum) {
      throw new CorruptSpill("does not match its checksum");
    }
  }

  private static long term(long word, int at) {
    return (word & 0xFFFFFFFFL) * FACTORS[at] + (word >>> Integer.SIZE) * FACTORS[LINE_WORDS + at];
  }

  private static int shiftOf(long offset) {
    return ((int) offset & (Long.BYTES - 1)) * Byte.SIZE;
  }
}
