package org.accrete.core.table;

import static org.accrete.core.table.BlockDescriptor.BASE;
import static org.accrete.core.table.BlockDescriptor.GREATEST;
import static org.accrete.core.table.BlockDescriptor.HASHED;
import static org.accrete.core.table.BlockDescriptor.LAYOUT;
import static org.accrete.core.table.BlockDescriptor.LEAST;
import static org.accrete.core.table.BlockDescriptor.MARK_BITS;
import static org.accrete.core.table.BlockDescriptor.RUN_LENGTH;
import static org.accrete.core.table.BlockDescriptor.SLOPE;
import static org.accrete.core.table.BlockDescriptor.VALUES_PER_MARK;
import static org.accrete.core.table.BlockDescriptor.WORDS;

import java.util.Arrays;
import java.util.Objects;
import org.accrete.core.columns.Hashing;
import org.accrete.core.memory.RowList;
import org.jspecify.annotations.Nullable;

/**
 * Reads a sequence of longs from a run: a column, or a part of the index. It is stored in blocks of
 * equal length, each with a {@link BlockDescriptor}. Safe for any thread.
 */
final class Series {
  private static final int PIECE = RowList.BLOCK_ROWS;
  private static final ThreadLocal<long[]> SCRATCH =
      ThreadLocal.withInitial(() -> new long[2 * PIECE]);

  /** The descriptors, the flags that any of them has, and the greatest width. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Blocks(long[] words, long flags, int widest) {}

  private final RunBody body;
  private final long descriptorOffset;
  private final long size;
  private final int blockBits;

  /** Read at first use, so that a column costs nothing until then. */
  private volatile @Nullable Blocks blocks;

  Series(RunBody body, long descriptorOffset, long size, int blockBits) {
    this.body = body;
    this.descriptorOffset = descriptorOffset;
    this.size = size;
    this.blockBits = blockBits;
  }

  long size() {
    return size;
  }

  /** How many words the descriptors take for so many values. */
  static int descriptorWords(long size, int blockBits) {
    return Math.toIntExact(Math.ceilDiv(size, 1L << blockBits) * WORDS);
  }

  private Blocks blocks() {
    Blocks known = blocks;
    return known == null ? readBlocks() : known;
  }

  private Blocks readBlocks() {
    long[] words = body.words(descriptorOffset, descriptorWords(size, blockBits));
    long flags = 0;
    int widest = 0;
    for (int at = LAYOUT; at < words.length; at += WORDS) {
      flags |= words[at];
      widest = Math.max(widest, BlockDescriptor.width(words[at]));
    }
    Blocks read = new Blocks(words, flags, widest);
    blocks = read;
    return read;
  }

  /** Bounds that hold for these values: those of the blocks that they are in. */
  Statistics.ColumnBounds bounds(long from, long to) {
    int end = from == to ? 0 : (int) Math.ceilDiv(to, 1L << blockBits);
    return bounds(blocks().words, (int) (from >>> blockBits), end);
  }

  static Statistics.ColumnBounds bounds(long[] words, int firstBlock, int endBlock) {
    Statistics.ColumnBounds all = Statistics.ColumnBounds.OF_NO_ROWS;
    for (int at = firstBlock * WORDS; at < endBlock * WORDS; at += WORDS) {
      all = all.union(new Statistics.ColumnBounds(words[at + LEAST], words[at + GREATEST]));
    }
    return all;
  }

  long get(long position) {
    long[] value = new long[1];
    read(position, 1, value, 0);
    return value[0];
  }

  /** Reads consecutive values to {@code out[at..]}. */
  void read(long from, int count, long[] out, int at) {
    Objects.checkFromIndexSize(from, count, size);
    long[] words = blocks().words;
    for (int done = 0, some; done < count; done += some) {
      int block = (int) ((from + done) >>> blockBits);
      int index = indexInBlock((int) (from + done));
      some = Math.min(Math.min(PIECE, count - done), (1 << blockBits) - index);
      long layout = words[block * WORDS + LAYOUT];
      if ((layout & RUN_LENGTH) == 0) {
        readResiduals(layout, index, some, out, at + done);
      } else {
        readRuns(layout, lengthOf(block), index, some, out, at + done);
      }
      addLine(words, block * WORDS, index, some, out, at + done);
      if ((layout & HASHED) != 0) {
        Hashing.invertEach(out, at + done, at + done + some);
      }
    }
  }

  private void readResiduals(long layout, int first, int count, long[] out, int at) {
    int width = BlockDescriptor.width(layout);
    if (width == 0) {
      Arrays.fill(out, at, at + count, 0);
    } else {
      body.unpack(BlockDescriptor.firstBit(layout) + (long) first * width, width, count, out, at);
    }
  }

  private void readRuns(long layout, int blockLength, int index, int count, long[] out, int at) {
    long[] scratch = SCRATCH.get();
    int last = index + count - 1;
    int firstMark = index / VALUES_PER_MARK;
    int marks = last / VALUES_PER_MARK + 1 - firstMark;
    long markBit = BlockDescriptor.firstMarkBit(layout, blockLength) + (long) firstMark * MARK_BITS;
    body.unpack(markBit, MARK_BITS, marks, scratch, 0);
    int firstRun = BlockDescriptor.run(scratch[0], index);
    int runs = BlockDescriptor.run(scratch[marks - 1], last) + 1 - firstRun;
    readResiduals(layout, firstRun, runs, scratch, PIECE);
    expandRuns(scratch, index % VALUES_PER_MARK, PIECE - firstRun, count, out, at);
  }

  private static void expandRuns(
      long[] marksAndRuns, int first, int runZero, int count, long[] out, int at) {
    for (int i = 0; i < count; i++) {
      long mark = marksAndRuns[(first + i) / VALUES_PER_MARK];
      out[at + i] = marksAndRuns[runZero + BlockDescriptor.run(mark, first + i)];
    }
  }

  private static void addLine(
      long[] words, int descriptor, int index, int count, long[] out, int at) {
    long base = words[descriptor + BASE];
    long slope = words[descriptor + SLOPE];
    if (slope == 0) {
      for (int i = at; i < at + count; i++) {
        out[i] += base;
      }
      return;
    }
    int shift = BlockDescriptor.fractionBits(words[descriptor + LAYOUT]);
    long line = index * slope;
    for (int i = at; i < at + count; i++, line += slope) {
      out[i] += base + (line >> shift);
    }
  }

  /** Reads scattered values. Each pass has no branch, so that cache misses overlap. */
  void gather(int[] positions, int count, long[] out) {
    Blocks all = blocks();
    if ((all.flags & RUN_LENGTH) == 0) {
      locate(all.words, positions, count, out);
    } else {
      locateInRuns(all.words, positions, count, out);
    }
    if (all.widest > 0) {
      body.gather(out, count, all.widest);
    }
    decode(all.words, positions, count, out);
  }

  private void locate(long[] words, int[] positions, int count, long[] bits) {
    for (int i = 0; i < count; i++) {
      long layout = words[descriptorOf(positions[i]) + LAYOUT];
      bits[i] = bitOf(layout, indexInBlock(positions[i]));
    }
  }

  private void locateInRuns(long[] words, int[] positions, int count, long[] bits) {
    for (int i = 0; i < count; i++) {
      long layout = words[descriptorOf(positions[i]) + LAYOUT];
      long firstMark = BlockDescriptor.firstMarkBit(layout, lengthOf(positions[i] >>> blockBits));
      long mark = indexInBlock(positions[i]) / VALUES_PER_MARK;
      bits[i] = (layout & RUN_LENGTH) == 0 ? 0 : firstMark + mark * MARK_BITS;
    }
    body.gather(bits, count, MARK_BITS);
    for (int i = 0; i < count; i++) {
      long layout = words[descriptorOf(positions[i]) + LAYOUT];
      int index = indexInBlock(positions[i]);
      bits[i] =
          bitOf(layout, (layout & RUN_LENGTH) == 0 ? index : BlockDescriptor.run(bits[i], index));
    }
  }

  private void decode(long[] words, int[] positions, int count, long[] values) {
    for (int i = 0; i < count; i++) {
      int at = (positions[i] >>> blockBits) * WORDS;
      long layout = words[at + LAYOUT];
      long line =
          indexInBlock(positions[i]) * words[at + SLOPE] >> BlockDescriptor.fractionBits(layout);
      long value =
          words[at + BASE] + line + (values[i] & BitPacker.mask(BlockDescriptor.width(layout)));
      values[i] = (layout & HASHED) == 0 ? value : Hashing.invert(value);
    }
  }

  private static long bitOf(long layout, int residual) {
    return BlockDescriptor.firstBit(layout) + (long) residual * BlockDescriptor.width(layout);
  }

  private int descriptorOf(int position) {
    return (int) (Objects.checkIndex(position, size) >>> blockBits) * WORDS;
  }

  private int indexInBlock(int position) {
    return position & ((1 << blockBits) - 1);
  }

  private int lengthOf(int block) {
    return (int) Math.min(1 << blockBits, size - ((long) block << blockBits));
  }
}
