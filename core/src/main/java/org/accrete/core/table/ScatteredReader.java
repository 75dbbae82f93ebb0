package org.accrete.core.table;

import static org.accrete.core.table.BlockDescriptor.BASE;
import static org.accrete.core.table.BlockDescriptor.HASHED;
import static org.accrete.core.table.BlockDescriptor.LAYOUT;
import static org.accrete.core.table.BlockDescriptor.MARK_BITS;
import static org.accrete.core.table.BlockDescriptor.RUN_LENGTH;
import static org.accrete.core.table.BlockDescriptor.SLOPE;
import static org.accrete.core.table.BlockDescriptor.VALUES_PER_MARK;
import static org.accrete.core.table.BlockDescriptor.WORDS;
import static org.accrete.core.table.BlockDescriptor.bitOf;

import java.util.Objects;
import org.accrete.core.columns.Hashing;

/**
 * Reads scattered values of a {@link PackedSeries}, at most {@link ReadBuffer#MOST_STRETCHES} at a
 * time. It works in passes without branches, so that cache misses overlap. Safe for any thread.
 */
final class ScatteredReader {
  /** A probe reads only a descriptor's first words. */
  private static final int PROBED_WORDS = SLOPE + 1;

  private final BitSource body;

  /** Those words by themselves, so that more of them stay in the processor's cache. */
  private final long[] probed;

  /** The flags that any block has, and that all have. */
  private final long anyFlags;

  private final long commonFlags;
  private final long size;
  private final int blockBits;

  /** The positions that an int can name. */
  private final int reach;

  ScatteredReader(BitSource body, long[] descriptors, long size, int blockBits) {
    this.body = body;
    this.size = size;
    this.blockBits = blockBits;
    reach = (int) Math.min(size, Integer.MAX_VALUE);
    probed = new long[descriptors.length / WORDS * PROBED_WORDS];
    long any = 0;
    long common = -1;
    for (int block = 0; block * WORDS < descriptors.length; block++) {
      System.arraycopy(descriptors, block * WORDS, probed, block * PROBED_WORDS, PROBED_WORDS);
      any |= descriptors[block * WORDS + LAYOUT];
      common &= descriptors[block * WORDS + LAYOUT];
    }
    anyFlags = any;
    commonFlags = common;
  }

  void gather(int[] positions, int from, int count, ReadBuffer buffer, long[] out) {
    locate(positions, from, count, buffer, out);
    if (hasRuns()) {
      locateMarks(positions, from, count, buffer);
      body.fetchEach(count, buffer);
      locateInRuns(positions, from, count, buffer);
    }
    body.fetchEach(count, buffer);
    addResiduals(from, count, buffer, out);
    if ((commonFlags & HASHED) != 0) {
      Hashing.invertEach(out, from, from + count);
    } else if ((anyFlags & HASHED) != 0) {
      invertHashed(positions, from, from + count, out);
    }
  }

  /** A second value means nothing if it begins a block. */
  void gatherPairs(
      int[] positions, int from, int count, ReadBuffer buffer, long[] firsts, long[] seconds) {
    locatePairs(positions, from, count, buffer, firsts, seconds);
    body.fetchEach(count, buffer);
    addResidualPairs(from, count, buffer, firsts, seconds);
  }

  /** Overlaps the cache misses of stretches of positions, as far as each lies in one block. */
  long touchStretches(int[] positions, int[] breaks, int stretches) {
    long sum = 0;
    for (int i = 0; !hasRuns() && i < stretches; i++) {
      int position = positions[breaks[i]];
      long layout = probed[descriptorOf(position) + LAYOUT];
      int first = indexInBlock(position);
      int end = Math.min(blockLengthAt(position), first + breaks[i + 1] - breaks[i]);
      sum += body.touch(bitOf(layout, first), bitOf(layout, end));
    }
    return sum;
  }

  /** Lists the residuals' stretches, and gives the values that they must be added to. */
  private void locate(int[] positions, int from, int count, ReadBuffer buffer, long[] out) {
    long[] firstBits = buffer.firstBits;
    int[] lengths = buffer.lengths;
    for (int i = 0; i < count; i++) {
      int at = descriptorOf(positions[from + i]);
      int index = indexInBlock(positions[from + i]);
      long line = index * probed[at + SLOPE];
      long layout = probed[at + LAYOUT];
      out[from + i] = probed[at + BASE] + (line >> BlockDescriptor.fractionBits(layout));
      firstBits[i] = bitOf(layout, index);
      lengths[i] = BlockDescriptor.width(layout);
    }
  }

  private void locatePairs(
      int[] positions, int from, int count, ReadBuffer buffer, long[] firsts, long[] seconds) {
    long[] firstBits = buffer.firstBits;
    int[] lengths = buffer.lengths;
    for (int i = 0; i < count; i++) {
      int at = descriptorOf(positions[from + i]);
      int index = indexInBlock(positions[from + i]);
      long slope = probed[at + SLOPE];
      long layout = probed[at + LAYOUT];
      int shift = BlockDescriptor.fractionBits(layout);
      firsts[from + i] = probed[at + BASE] + ((index * slope) >> shift);
      seconds[from + i] = probed[at + BASE] + ((index * slope + slope) >> shift);
      firstBits[i] = bitOf(layout, index);
      lengths[i] = 2 * BlockDescriptor.width(layout);
    }
  }

  private void locateMarks(int[] positions, int from, int count, ReadBuffer buffer) {
    for (int i = 0; i < count; i++) {
      int position = positions[from + i];
      long layout = probed[descriptorOf(position) + LAYOUT];
      long firstMark = BlockDescriptor.firstMarkBit(layout, blockLengthAt(position));
      long mark = indexInBlock(position) / VALUES_PER_MARK;
      buffer.firstBits[i] = (layout & RUN_LENGTH) == 0 ? 0 : firstMark + mark * MARK_BITS;
      buffer.lengths[i] = MARK_BITS;
    }
  }

  private void locateInRuns(int[] positions, int from, int count, ReadBuffer marks) {
    for (int i = 0; i < count; i++) {
      long layout = probed[descriptorOf(positions[from + i]) + LAYOUT];
      int index = indexInBlock(positions[from + i]);
      int run = BlockDescriptor.run(ReadBuffer.bitsAt(marks.places[i]), index);
      marks.firstBits[i] = bitOf(layout, (layout & RUN_LENGTH) == 0 ? index : run);
      marks.lengths[i] = BlockDescriptor.width(layout);
    }
  }

  private static void addResiduals(int from, int count, ReadBuffer buffer, long[] out) {
    long[] places = buffer.places;
    int[] widths = buffer.lengths;
    for (int i = 0; i < count; i++) {
      out[from + i] += ReadBuffer.bitsAt(places[i]) & BlockDescriptor.mask(widths[i]);
    }
  }

  private static void addResidualPairs(
      int from, int count, ReadBuffer buffer, long[] firsts, long[] seconds) {
    long[] places = buffer.places;
    int[] lengths = buffer.lengths;
    for (int i = 0; i < count; i++) {
      int width = lengths[i] >>> 1;
      long mask = BlockDescriptor.mask(width);
      firsts[from + i] += ReadBuffer.bitsAt(places[i]) & mask;
      seconds[from + i] += ReadBuffer.bitsAt(places[i] + width) & mask;
    }
  }

  private void invertHashed(int[] positions, int from, int to, long[] values) {
    for (int i = from; i < to; i++) {
      if ((probed[descriptorOf(positions[i]) + LAYOUT] & HASHED) != 0) {
        values[i] = Hashing.invert(values[i]);
      }
    }
  }

  private boolean hasRuns() {
    return (anyFlags & RUN_LENGTH) != 0;
  }

  private int descriptorOf(int position) {
    return (Objects.checkIndex(position, reach) >>> blockBits) * PROBED_WORDS;
  }

  private int indexInBlock(int position) {
    return position & ((1 << blockBits) - 1);
  }

  private int blockLengthAt(int position) {
    return BlockDescriptor.lengthOf(position >>> blockBits, size, blockBits);
  }
}
