package org.accrete.core.memory;

import java.util.Objects;
import java.util.Random;

/**
 * Longs off the heap that are written once, and then read at random. Where they have spilled, a
 * read misses the cache once, and not again for each level of {@link LineChecksums}.
 *
 * <p>Invariant: the last word of each cache line brings the line's weighted sum to a number that
 * depends on this array and on the line's place. So a line that the disk has changed, misplaced or
 * not written fails. That would not hold for a line that is written twice.
 */
public final class FrozenWords implements AutoCloseable {
  public static final int PER_LINE = MemoryBlock.LINE_BYTES / Long.BYTES - 1;
  private static final int LINE_WORDS = PER_LINE + 1;
  private static final Random SALTS = new Random(2);
  private static final long[] WEIGHTS =
      new Random(1).longs(LINE_WORDS).map(weight -> weight | 1).toArray();

  static {
    WEIGHTS[PER_LINE] = 1;
  }

  private final Memory memory;
  private final MemoryBlock block;
  private final long address;
  private final long salt = SALTS.nextLong() | 1;
  private int lines;

  /** Holds the result of reads that only warm the cache, so that they are not elided. */
  @SuppressWarnings("unused")
  private int touched;

  /** The memory must never move the block. */
  public FrozenWords(int mostLines, Memory memory) {
    this.memory = memory;
    block = memory.allocate((long) mostLines * MemoryBlock.LINE_BYTES);
    address = block.unverified().address();
  }

  /** Where a line's word lies, in what is appended and in what is gathered. */
  public static int place(int line, int word) {
    return line * LINE_WORDS + word;
  }

  /** Appends whole lines, whose words lie at their {@link #place}s. It overwrites the gaps. */
  public void append(long[] words) {
    long offset = (long) lines * MemoryBlock.LINE_BYTES;
    Objects.checkFromIndexSize(offset, (long) words.length * Long.BYTES, block.size());
    for (int first = 0; first < words.length; first += LINE_WORDS) {
      long sum = 0;
      for (int at = 0; at < PER_LINE; at++) {
        sum += weighted(words[first + at], at);
      }
      words[first + PER_LINE] = folded(sumOf(lines++) - sum);
    }
    NativeAccess.putLongs(address + offset, words, 0, words.length);
  }

  /** May throw {@link CorruptSpill}. */
  public void gather(int[] places, int count, long[] out) {
    int size = lines * LINE_WORDS;
    if (!block.hasChecksums()) {
      for (int i = 0; i < count; i++) {
        out[i] = word(Objects.checkIndex(places[i], size));
      }
      return;
    }
    int warmed = 0;
    for (int i = 0; i < count; i++) {
      warmed += (int) word(Objects.checkIndex(places[i], size));
    }
    touched = warmed;
    for (int i = 0; i < count; i++) {
      out[i] = verified(places[i]);
    }
  }

  /** The word is read only once, since the system may read its page again at any moment. */
  private long verified(int place) {
    long word = word(place);
    long sum = weighted(word, place);
    for (int other = 1; other < LINE_WORDS; other++) {
      sum += weighted(word(place ^ other), place ^ other);
    }
    if (sum != sumOf(place / LINE_WORDS)) {
      throw new CorruptSpill("does not match its checksum");
    }
    return word;
  }

  private long word(int place) {
    return NativeAccess.getLong(address + (long) place * Long.BYTES);
  }

  private long sumOf(int line) {
    return salt * (line + 1L);
  }

  private static long weighted(long word, int place) {
    return folded(word) * WEIGHTS[place & (LINE_WORDS - 1)];
  }

  /** Its own inverse. Without it, changes to the top bits of two words would cancel. */
  private static long folded(long word) {
    return word ^ (word >>> Integer.SIZE);
  }

  @Override
  public void close() {
    memory.free(block);
  }
}
