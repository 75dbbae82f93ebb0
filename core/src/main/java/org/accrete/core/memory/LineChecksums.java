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
 * <p>A line is a cache line, so a read misses no more of the block than it would unverified. Its
 * checksum is the sum of its words' multiply-shift hashes, and misses damage with a chance of about
 * 2^-31. A write adds its difference to the sum, and needs no verifying: if the old word was
 * damaged, the sum stays wrong by as much as it was.
 */
final class LineChecksums {
  private static final int LINE_BITS = 3;
  private static final int LINE_WORDS = 1 << LINE_BITS;
  static final int LINE_BYTES = LINE_WORDS * Long.BYTES;

  private static final long[] FACTORS =
      new Random(1).longs(2 * LINE_WORDS).map(factor -> factor | 1).toArray();

  private final long address;
  final MemoryBlock sums;
  private final long sumsAddress;

  /** Sums that are all zero fit lines that are. */
  LineChecksums(long address, MemoryBlock sums) {
    this.address = address;
    this.sums = sums;
    sumsAddress = sums.unverified().address();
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
          sums.putInt(((first + done) >>> LINE_BITS) * Integer.BYTES, sumOf(values, from + done));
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
  void computeAll(long bytes) {
    long[] words = new long[LINE_WORDS];
    for (long line = 0; line * LINE_BYTES < bytes; line++) {
      sums.putInt(line * Integer.BYTES, copyLine(line, words));
    }
  }

  void verifyAll(long bytes) {
    long[] words = new long[LINE_WORDS];
    for (long line = 0; line * LINE_BYTES < bytes; line++) {
      expect(line, copyLine(line, words));
    }
  }

  /** Begins to bring the checksum of this offset's line into the cache. */
  int touch(long offset) {
    return NativeAccess.getInt(sumsAddress + offset / LINE_BYTES * Integer.BYTES);
  }

  private long word(long index) {
    long word = NativeAccess.getLong(address + index * Long.BYTES);
    expect(index >>> LINE_BITS, sumWith(index, word));
    return word;
  }

  /** The checksum of a word's line. The word itself is not read again, since it could differ. */
  private int sumWith(long index, long word) {
    int sum = term(word, (int) index);
    for (int other = 1; other < LINE_WORDS; other++) {
      sum +=
          term(NativeAccess.getLong(address + (index ^ other) * Long.BYTES), (int) index ^ other);
    }
    return sum;
  }

  private void replace(long index, long bits, long mask) {
    long old = NativeAccess.getLong(address + index * Long.BYTES);
    long word = (old & ~mask) | (bits & mask);
    if (word != old) {
      NativeAccess.putLong(address + index * Long.BYTES, word);
      addToSum(index >>> LINE_BITS, term(word, (int) index) - term(old, (int) index));
    }
  }

  private void addToSum(long firstLine, int firstAmount) {
    long line = firstLine;
    int amount = firstAmount;
    for (LineChecksums level = this; level != null; level = level.sums.checksums) {
      long index = line >>> 1;
      int shift = shiftOf(line * Integer.BYTES);
      long mask = 0xFFFFFFFFL << shift;
      long old = NativeAccess.getLong(level.sumsAddress + index * Long.BYTES);
      long word = (old & ~mask) | ((old + ((long) amount << shift)) & mask);
      NativeAccess.putLong(level.sumsAddress + index * Long.BYTES, word);
      amount = term(word, (int) index) - term(old, (int) index);
      line = index >>> LINE_BITS;
    }
  }

  /** Returns the checksum of the copy. */
  private int copyLine(long line, long[] words) {
    for (int at = 0; at < LINE_WORDS; at++) {
      words[at] = NativeAccess.getLong(address + line * LINE_BYTES + (long) at * Long.BYTES);
    }
    return sumOf(words, 0);
  }

  private static int sumOf(long[] words, int from) {
    int sum = 0;
    for (int at = 0; at < LINE_WORDS; at++) {
      sum += term(words[from + at], at);
    }
    return sum;
  }

  private void expect(long firstLine, int firstSum) {
    long line = firstLine;
    int sum = firstSum;
    for (LineChecksums level = this; level != null; ) {
      long index = line >>> 1;
      long word = NativeAccess.getLong(level.sumsAddress + index * Long.BYTES);
      if ((int) (word >>> shiftOf(line * Integer.BYTES)) != sum) {
        throw new CorruptSpill("does not match its checksum");
      }
      level = level.sums.checksums;
      sum = level == null ? 0 : level.sumWith(index, word);
      line = index >>> LINE_BITS;
    }
  }

  private static int term(long word, int index) {
    int at = index & (LINE_WORDS - 1);
    long low = (word & 0xFFFFFFFFL) * FACTORS[at];
    return (int) ((low + (word >>> Integer.SIZE) * FACTORS[LINE_WORDS + at]) >>> Integer.SIZE);
  }

  private static int shiftOf(long offset) {
    return ((int) offset & (Long.BYTES - 1)) * Byte.SIZE;
  }
}
