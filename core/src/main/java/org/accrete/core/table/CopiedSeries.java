package org.accrete.core.table;

import static org.accrete.core.table.BlockDescriptor.BASE;
import static org.accrete.core.table.BlockDescriptor.HASHED;
import static org.accrete.core.table.BlockDescriptor.LAYOUT;
import static org.accrete.core.table.BlockDescriptor.OFFSET_SHIFT;
import static org.accrete.core.table.BlockDescriptor.SLOPE;

import java.util.Objects;
import java.util.Optional;
import java.util.function.LongFunction;
import org.accrete.core.columns.Hashing;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.NativeAccess;

/**
 * A series whose residuals have been verified once and copied to memory, still packed. That costs
 * next to nothing if they are narrow, and a read then needs no check.
 */
final class CopiedSeries implements Series {
  /** Of each {@link BlockDescriptor} it keeps the words that a read needs. */
  private static final int WORDS = SLOPE + 1;

  /** A search may read a whole word at each of the three places after the last. */
  private static final int SPARE_BYTES = 4 * Long.BYTES;

  final MemoryBlock block;
  private final PackedSeries packed;
  private final long address;
  private final int size;
  private final int blockBits;
  private final int indexMask;
  private final long[] words;
  private int copiedBlocks;
  private long copiedBytes;

  /** Holds the result of reads that only warm the cache, so that they are not elided. */
  @SuppressWarnings("unused")
  private long touched;

  private CopiedSeries(PackedSeries packed, MemoryBlock block) {
    this.packed = packed;
    this.block = block;
    address = block.unverified().address();
    size = Math.toIntExact(packed.size());
    blockBits = packed.blockBits();
    indexMask = (1 << blockBits) - 1;
    words = new long[Math.ceilDiv(size, 1 << blockBits) * WORDS];
  }

  /** An empty copy, if there is room for it in memory that never spills. */
  static Optional<CopiedSeries> begin(
      PackedSeries packed, LongFunction<Optional<MemoryBlock>> room) {
    return room.apply(packed.residualBytes() + SPARE_BYTES)
        .map(block -> new CopiedSeries(packed, block));
  }

  /** Copies about so many more bytes, and says whether it has all. Only then may it be read. */
  boolean extend(long moreBytes) {
    for (long end = copiedBytes + moreBytes;
        copiedBytes < end && copiedBlocks * WORDS < words.length;
        copiedBlocks++) {
      int at = copiedBlocks * WORDS;
      packed.copyDescriptor(copiedBlocks, words, at, WORDS);
      words[at + LAYOUT] = copiedBytes << OFFSET_SHIFT | (char) words[at + LAYOUT];
      copiedBytes += packed.copyResiduals(copiedBlocks, block, copiedBytes);
    }
    return copiedBlocks * WORDS == words.length;
  }

  @Override
  public void read(long from, int count, long[] out, int at) {
    packed.read(from, count, out, at);
  }

  @Override
  public long get(long position) {
    long[] value = new long[1];
    gather(new int[] {Math.toIntExact(position)}, 1, value);
    return value[0];
  }

  @Override
  public void gather(int[] positions, int count, long[] out) {
    locate(positions, count, out);
    load(count, out);
    for (int i = 0; i < count; i++) {
      int at = (positions[i] >>> blockBits) * WORDS;
      long layout = words[at + LAYOUT];
      long line =
          ((positions[i] & indexMask) * words[at + SLOPE]) >> BlockDescriptor.fractionBits(layout);
      long value = words[at + BASE] + line + (out[i] & BlockDescriptor.mask(layout));
      out[i] = (layout & HASHED) == 0 ? value : Hashing.invert(value);
    }
  }

  @Override
  public void gatherPairs(int[] positions, int count, long[] firsts, long[] seconds) {
    locate(positions, count, seconds);
    System.arraycopy(seconds, 0, firsts, 0, count);
    load(count, firsts);
    for (int i = 0; i < count; i++) {
      int at = (positions[i] >>> blockBits) * WORDS;
      long layout = words[at + LAYOUT];
      long base = words[at + BASE];
      long slope = words[at + SLOPE];
      long line = (positions[i] & indexMask) * slope;
      int shift = BlockDescriptor.fractionBits(layout);
      long mask = BlockDescriptor.mask(layout);
      long next = seconds[i] + BlockDescriptor.width(layout);
      long second = NativeAccess.getLong(addressOf(next)) >>> (next & 7);
      firsts[i] = base + (line >> shift) + (firsts[i] & mask);
      seconds[i] = base + ((line + slope) >> shift) + (second & mask);
    }
    for (int i = 0; i < count; i++) {
      if ((positions[i] & indexMask) == indexMask) {
        seconds[i] = get(positions[i] + 1L);
      }
    }
  }

  /** It tries up to four values of one block, without a branch. */
  @Override
  public void seek(int[] positions, int[] ends, int count, long[] wanted) {
    long[] bits = ReadBuffer.ofThread().sought;
    locate(positions, count, bits);
    touched = touch(bits, count);
    for (int i = 0; i < count; i++) {
      int first = positions[i];
      int at = (first >>> blockBits) * WORDS;
      long layout = words[at + LAYOUT];
      long slope = words[at + SLOPE];
      long line = (first & indexMask) * slope;
      int shift = BlockDescriptor.fractionBits(layout);
      int width = BlockDescriptor.width(layout);
      long mask = BlockDescriptor.mask(layout);
      long sought =
          ((layout & HASHED) == 0 ? wanted[i] : Hashing.ofOne(wanted[i])) - words[at + BASE];
      int misses = 0;
      long bit = bits[i];
      for (int tried = 0; tried < 4; tried++, bit += width, line += slope) {
        long residual = (NativeAccess.getLong(addressOf(bit)) >>> (bit & 7)) & mask;
        long difference = sought - (line >> shift) - residual;
        misses |= (int) ((difference | -difference) >>> 63) << tried;
      }
      int further = Math.min(3, Math.min(ends[i] - 1, first | indexMask) - first);
      int passed = Math.min(further, Integer.numberOfTrailingZeros(~misses));
      positions[i] = first + passed;
      wanted[i] = misses >>> passed & 1;
    }
  }

  /** Gives the first bit of each residual. */
  private void locate(int[] positions, int count, long[] bits) {
    for (int i = 0; i < count; i++) {
      int position = Objects.checkIndex(positions[i], size);
      long layout = words[(position >>> blockBits) * WORDS + LAYOUT];
      bits[i] = BlockDescriptor.bitOf(layout, position & indexMask);
    }
  }

  /** Replaces each bit's number by the bits from there on. So short a loop overlaps the misses. */
  private void load(int count, long[] bits) {
    for (int i = 0; i < count; i++) {
      bits[i] = NativeAccess.getLong(addressOf(bits[i])) >>> (bits[i] & 7);
    }
  }

  private long touch(long[] bits, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum +=
          NativeAccess.getLong(addressOf(bits[i]))
              + NativeAccess.getLong(addressOf(bits[i] + 18 * Byte.SIZE));
    }
    return sum;
  }

  /** Each loop reads for itself, since a method that did would be too large to be inlined. */
  private long addressOf(long bit) {
    return (address + (bit >>> 3)) & LineReader.ADDRESS_MASK;
  }
}
