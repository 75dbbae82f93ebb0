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
import static org.accrete.core.table.BlockDescriptor.bitOf;

import java.util.Arrays;
import java.util.Objects;
import org.accrete.core.columns.Hashing;
import org.accrete.core.memory.RowList;
import org.jspecify.annotations.Nullable;

/**
 * Reads a {@link Series} where it lies: in blocks of equal length, each with a {@link
 * BlockDescriptor}. Safe for any thread.
 */
final class PackedSeries implements Series {
  private static final int PIECE = RowList.BLOCK_ROWS;

  private static final ThreadLocal<long[]> SCRATCH =
      ThreadLocal.withInitial(() -> new long[2 * PIECE]);

  /** Starting to read consecutive values takes as long as gathering so many. */
  private static final int GATHERED_PER_READ = 12;

  /** The descriptors, and the reader of scattered values that is made from them. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Blocks(long[] words, ScatteredReader scattered) {}

  final LineReader file;

  private final BitSource body;
  private final long descriptorOffset;
  private final long size;
  private final int blockBits;

  final ReadAheadWindow window;

  /** Read at first use, so that a column costs nothing until then. */
  private volatile @Nullable Blocks blocks;

  PackedSeries(LineReader file, long descriptorOffset, long size, int blockBits, boolean isWide) {
    this(file, file, descriptorOffset, size, blockBits, isWide);
  }

  private PackedSeries(
      LineReader file,
      BitSource body,
      long descriptorOffset,
      long size,
      int blockBits,
      boolean isWide) {
    this.file = file;
    window = new ReadAheadWindow(this, file, blockBits, isWide);
    this.body = body;
    this.descriptorOffset = descriptorOffset;
    this.size = size;
    this.blockBits = blockBits;
  }

  /** The same values, read from a copy of the blocks that has descriptors of its own. */
  PackedSeries over(SeriesCopy copy, long[] descriptors) {
    PackedSeries series = new PackedSeries(file, copy, descriptorOffset, size, blockBits, false);
    series.describe(descriptors);
    return series;
  }

  long[] descriptors() {
    return blocks().words;
  }

  /** Where a block's bytes begin in the body. */
  long firstByte(int block) {
    return firstBit(descriptors()[block * WORDS + LAYOUT], lengthOf(block)) / Byte.SIZE;
  }

  long endByte(int block) {
    long layout = descriptors()[block * WORDS + LAYOUT];
    int residuals = lengthOf(block);
    if ((layout & RUN_LENGTH) != 0) {
      long[] lastMark = new long[1];
      body.unpack(BlockDescriptor.firstBit(layout) - MARK_BITS, MARK_BITS, 1, lastMark, 0);
      residuals = BlockDescriptor.run(lastMark[0], residuals - 1) + 1;
    }
    return Math.ceilDiv(bitOf(layout, residuals), Byte.SIZE);
  }

  private static long firstBit(long layout, int values) {
    return (layout & RUN_LENGTH) == 0
        ? BlockDescriptor.firstBit(layout)
        : BlockDescriptor.firstMarkBit(layout, values);
  }

  long size() {
    return size;
  }

  boolean isReadByPage() {
    return body == file && file.isReadByPage();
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
    return describe(file.words(descriptorOffset, descriptorWords(size, blockBits)));
  }

  private Blocks describe(long[] words) {
    Blocks described = new Blocks(words, new ScatteredReader(body, words, size, blockBits));
    blocks = described;
    return described;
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

  @Override
  public void read(long from, int count, long[] out, int at) {
    window.cover(Objects.checkFromIndexSize(from, count, size), count);
    unpack(from, count, out, at);
  }

  private void unpack(long from, int count, long[] out, int at) {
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
    for (int from = 0, to; from < count; from = to) {
      to = Math.min(count, from + VALUES_PER_MARK - (first + from) % VALUES_PER_MARK);
      long mark = marksAndRuns[(first + from) / VALUES_PER_MARK];
      int lastRun = BlockDescriptor.run(mark, first + to - 1);
      if (lastRun == BlockDescriptor.run(mark, first + from)) {
        Arrays.fill(out, at + from, at + to, marksAndRuns[runZero + lastRun]);
        continue;
      }
      for (int i = from; i < to; i++) {
        out[at + i] = marksAndRuns[runZero + BlockDescriptor.run(mark, first + i)];
      }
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

  @Override
  public void gather(int[] positions, int count, long[] out) {
    ReadBuffer buffer = ReadBuffer.ofThread();
    for (int from = 0; from < count; from += PIECE) {
      int to = Math.min(count, from + PIECE);
      if (!readStretches(positions, from, to, buffer, out)) {
        gatherEach(positions, from, to, buffer, out);
      }
    }
  }

  private void gatherEach(int[] positions, int first, int end, ReadBuffer buffer, long[] out) {
    for (int from = first; from < end; from += ReadBuffer.MOST_STRETCHES) {
      int some = Math.min(ReadBuffer.MOST_STRETCHES, end - from);
      if (readSpan(positions, from, some, 1, buffer)) {
        pickFromSpan(positions, from, some, 0, buffer, out);
      } else {
        blocks().scattered.gather(positions, from, some, buffer, out);
      }
    }
  }

  /** Says false, having read nothing, unless the positions mostly follow each other. */
  private boolean readStretches(int[] positions, int from, int to, ReadBuffer buffer, long[] out) {
    int[] breaks = buffer.breaks;
    int stretches = listBreaks(positions, from, to, (to - from) / GATHERED_PER_READ, breaks);
    if (stretches > 1 && !window.isInUse()) {
      buffer.touched = blocks().scattered.touchStretches(positions, breaks, stretches);
    }
    for (int i = 0; i < stretches; i++) {
      unpack(positions[breaks[i]], breaks[i + 1] - breaks[i], out, breaks[i]);
    }
    return stretches > 0;
  }

  /** Lists where stretches begin, and then the end. Says how many they are, or 0 if too many. */
  private static int listBreaks(int[] positions, int from, int to, int most, int[] breaks) {
    int count = 1;
    breaks[0] = from;
    for (int i = from + 1; i < to && count <= most; i++) {
      if (positions[i] != positions[i - 1] + 1) {
        breaks[count++] = i;
      }
    }
    breaks[count] = to;
    return count <= most ? count : 0;
  }

  /**
   * Reads all that lies between some positions, with so many {@code values} at each, if they rise
   * in small steps, as those of a sweep or a seal do. Otherwise it says false.
   */
  private boolean readSpan(int[] positions, int from, int count, int values, ReadBuffer buffer) {
    int span = positions[from + count - 1] - positions[from];
    if (span < GATHERED_PER_READ
        || span > (count - 1) * ReadBuffer.SPANNED_PER_STRETCH
        || isReadByPage()) {
      return false;
    }
    int steps = 0;
    for (int i = from + 1; i < from + count; i++) {
      steps |= positions[i] - positions[i - 1];
    }
    if (steps >= 0) {
      unpack(positions[from], span + values, buffer.span, 0);
    }
    return steps >= 0;
  }

  private static void pickFromSpan(
      int[] positions, int from, int count, int offset, ReadBuffer buffer, long[] out) {
    for (int i = from, first = positions[from] - offset; i < from + count; i++) {
      out[i] = buffer.span[positions[i] - first];
    }
  }

  @Override
  public void gatherPairs(int[] positions, int count, long[] firsts, long[] seconds) {
    ReadBuffer buffer = ReadBuffer.ofThread();
    for (int from = 0; from < count; from += ReadBuffer.MOST_STRETCHES) {
      int some = Math.min(ReadBuffer.MOST_STRETCHES, count - from);
      if (readSpan(positions, from, some, 2, buffer)) {
        pickFromSpan(positions, from, some, 0, buffer, firsts);
        pickFromSpan(positions, from, some, 1, buffer, seconds);
      } else {
        blocks().scattered.gatherPairs(positions, from, some, buffer, firsts, seconds);
      }
    }
    readAcrossBlocks(positions, count, seconds);
  }

  /** The value after a block's last has a descriptor of its own. */
  private void readAcrossBlocks(int[] positions, int count, long[] seconds) {
    for (int i = 0; i < count; i++) {
      if (indexInBlock(positions[i] + 1) == 0) {
        seconds[i] = get(positions[i] + 1L);
      }
    }
  }

  private int indexInBlock(int position) {
    return position & ((1 << blockBits) - 1);
  }

  int lengthOf(int block) {
    return BlockDescriptor.lengthOf(block, size, blockBits);
  }
}
