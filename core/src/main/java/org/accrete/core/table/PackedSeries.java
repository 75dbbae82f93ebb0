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
 * Reads a {@link Series} where it lies: in blocks of equal length, each with a {@link
 * BlockDescriptor}. It reads scattered values in passes without branches, so that cache misses
 * overlap. Safe for any thread.
 */
final class PackedSeries implements Series {
  private static final int PIECE = RowList.BLOCK_ROWS;
  private static final int BLOCKS_AHEAD = 16;
  private static final ThreadLocal<long[]> SCRATCH =
      ThreadLocal.withInitial(() -> new long[2 * PIECE]);

  private static final int MOST_SOUGHT = 4;

  /** Starting to read consecutive values takes as long as gathering so many. */
  private static final int GATHERED_PER_READ = 12;

  /** The descriptors, and whether any block is in runs. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Blocks(long[] words, boolean hasRuns) {}

  private final LineReader body;
  private final long descriptorOffset;
  private final long size;
  private final int blockBits;

  /** In a wide run, the system's own reading ahead would mostly fetch other columns. */
  private final boolean readsAhead;

  /** Read at first use, so that a column costs nothing until then. */
  private volatile @Nullable Blocks blocks;

  PackedSeries(
      LineReader body, long descriptorOffset, long size, int blockBits, boolean readsAhead) {
    this.readsAhead = readsAhead;
    this.body = body;
    this.descriptorOffset = descriptorOffset;
    this.size = size;
    this.blockBits = blockBits;
  }

  long size() {
    return size;
  }

  boolean isReadByPage() {
    return body.isReadByPage();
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
    for (int at = LAYOUT; at < words.length; at += WORDS) {
      flags |= words[at];
    }
    Blocks read = new Blocks(words, (flags & RUN_LENGTH) != 0);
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

  /** How many bits a value takes in the first block. */
  int firstWidth() {
    return BlockDescriptor.width(blocks().words[LAYOUT]);
  }

  @Override
  public void read(long from, int count, long[] out, int at) {
    Objects.checkFromIndexSize(from, count, size);
    long[] words = blocks().words;
    for (int done = 0, some; done < count; done += some) {
      int block = (int) ((from + done) >>> blockBits);
      int index = indexInBlock((int) (from + done));
      some = Math.min(Math.min(PIECE, count - done), (1 << blockBits) - index);
      if (readsAhead && index == 0 && (count > 1 || block > 0)) {
        readAhead(words, block == 0 ? 0 : block + BLOCKS_AHEAD, block + BLOCKS_AHEAD);
      }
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

  /** A block in runs is shorter than its width says, and the next block's start may show that. */
  private void readAhead(long[] words, int firstBlock, int lastBlock) {
    for (int block = firstBlock; block <= lastBlock && block * WORDS < words.length; block++) {
      long layout = words[block * WORDS + LAYOUT];
      long start =
          (layout & RUN_LENGTH) == 0
              ? bitOf(layout, 0)
              : BlockDescriptor.firstMarkBit(layout, lengthOf(block));
      long end = bitOf(layout, lengthOf(block));
      long next =
          (block + 1) * WORDS < words.length ? bitOf(words[(block + 1) * WORDS + LAYOUT], 0) : end;
      body.readAhead(start, next > start ? Math.min(end, next) : end);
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
    Blocks all = blocks();
    ReadBuffer buffer = ReadBuffer.ofThread();
    for (int from = 0; from < count; from += ReadBuffer.MOST_STRETCHES) {
      int some = Math.min(ReadBuffer.MOST_STRETCHES, count - from);
      if (readStretches(positions, from, from + some, out)) {
        continue;
      } else if (readSpan(positions, from, some, 1, buffer)) {
        pickFromSpan(positions, from, some, 0, buffer, out);
        continue;
      } else if (all.hasRuns) {
        locateMarks(all.words, positions, from, some, buffer);
        body.fetchEach(some, buffer);
        locateInRuns(all.words, positions, from, some, buffer);
      } else {
        locate(all.words, positions, from, some, 1, buffer);
      }
      body.fetchEach(some, buffer);
      decode(all.words, positions, from, some, buffer, out);
    }
  }

  /** Says false, having read nothing, unless the positions mostly follow each other. */
  private boolean readStretches(int[] positions, int from, int to, long[] out) {
    int breaks = 1;
    for (int i = from + 1; i < to; i++) {
      int gap = positions[i] - positions[i - 1] - 1;
      breaks += (gap | -gap) >>> 31;
    }
    if (breaks * GATHERED_PER_READ > to - from) {
      return false;
    }
    for (int start = from, end; start < to; start = end) {
      end = breaks == 1 ? to : start + 1;
      while (end < to && positions[end] == positions[end - 1] + 1) {
        end++;
      }
      read(positions[start], end - start, out, start);
    }
    return true;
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
      read(positions[from], span + values, buffer.span, 0);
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
    long[] words = blocks().words;
    ReadBuffer buffer = ReadBuffer.ofThread();
    for (int from = 0; from < count; from += ReadBuffer.MOST_STRETCHES) {
      int some = Math.min(ReadBuffer.MOST_STRETCHES, count - from);
      if (readSpan(positions, from, some, 2, buffer)) {
        pickFromSpan(positions, from, some, 0, buffer, firsts);
        pickFromSpan(positions, from, some, 1, buffer, seconds);
        continue;
      }
      locate(words, positions, from, some, 2, buffer);
      body.fetchEach(some, buffer);
      decodePairs(words, positions, from, some, buffer, firsts, seconds);
    }
    for (int i = 0; i < count; i++) {
      if (indexInBlock(positions[i] + 1) == 0) {
        seconds[i] = get(positions[i] + 1L);
      }
    }
  }

  @Override
  public void seek(int[] positions, int[] ends, int count, long[] wanted) {
    long[] words = blocks().words;
    ReadBuffer buffer = ReadBuffer.ofThread();
    for (int from = 0; from < count; from += ReadBuffer.MOST_STRETCHES) {
      int some = Math.min(ReadBuffer.MOST_STRETCHES, count - from);
      locateFew(words, positions, ends, from, some, buffer);
      body.fetchEach(some, buffer);
      match(words, positions, ends, from, some, buffer, wanted);
    }
  }

  private void locate(
      long[] words, int[] positions, int from, int count, int values, ReadBuffer buffer) {
    for (int i = 0; i < count; i++) {
      long layout = words[descriptorOf(positions[from + i]) + LAYOUT];
      buffer.firstBits[i] = bitOf(layout, indexInBlock(positions[from + i]));
      buffer.lengths[i] = values * BlockDescriptor.width(layout);
    }
  }

  private void locateFew(
      long[] words, int[] positions, int[] ends, int from, int count, ReadBuffer buffer) {
    for (int i = 0; i < count; i++) {
      int position = positions[from + i];
      long layout = words[descriptorOf(position) + LAYOUT];
      buffer.firstBits[i] = bitOf(layout, indexInBlock(position));
      buffer.lengths[i] = soughtFrom(position, ends[from + i]) * BlockDescriptor.width(layout);
    }
  }

  private void locateMarks(long[] words, int[] positions, int from, int count, ReadBuffer buffer) {
    for (int i = 0; i < count; i++) {
      int position = positions[from + i];
      long layout = words[descriptorOf(position) + LAYOUT];
      long firstMark = BlockDescriptor.firstMarkBit(layout, lengthOf(position >>> blockBits));
      long mark = indexInBlock(position) / VALUES_PER_MARK;
      buffer.firstBits[i] = (layout & RUN_LENGTH) == 0 ? 0 : firstMark + mark * MARK_BITS;
      buffer.lengths[i] = MARK_BITS;
    }
  }

  private void locateInRuns(long[] words, int[] positions, int from, int count, ReadBuffer marks) {
    for (int i = 0; i < count; i++) {
      long layout = words[descriptorOf(positions[from + i]) + LAYOUT];
      int index = indexInBlock(positions[from + i]);
      int run = BlockDescriptor.run(marks.bitsFrom(marks.places[i]), index);
      marks.firstBits[i] = bitOf(layout, (layout & RUN_LENGTH) == 0 ? index : run);
      marks.lengths[i] = BlockDescriptor.width(layout);
    }
  }

  private void decode(
      long[] words, int[] positions, int from, int count, ReadBuffer buffer, long[] out) {
    for (int i = 0; i < count; i++) {
      int at = (positions[from + i] >>> blockBits) * WORDS;
      long layout = words[at + LAYOUT];
      long line =
          (indexInBlock(positions[from + i]) * words[at + SLOPE])
              >> BlockDescriptor.fractionBits(layout);
      long residual = buffer.bitsFrom(buffer.places[i]) & BlockDescriptor.mask(layout);
      long value = words[at + BASE] + line + residual;
      out[from + i] = (layout & HASHED) == 0 ? value : Hashing.invert(value);
    }
  }

  private void decodePairs(
      long[] words,
      int[] positions,
      int from,
      int count,
      ReadBuffer buffer,
      long[] firsts,
      long[] seconds) {
    for (int i = 0; i < count; i++) {
      int at = (positions[from + i] >>> blockBits) * WORDS;
      long layout = words[at + LAYOUT];
      long base = words[at + BASE];
      long slope = words[at + SLOPE];
      long line = indexInBlock(positions[from + i]) * slope;
      int shift = BlockDescriptor.fractionBits(layout);
      long mask = BlockDescriptor.mask(layout);
      long first = buffer.bitsFrom(buffer.places[i]) & mask;
      long second = buffer.bitsFrom(buffer.places[i] + BlockDescriptor.width(layout)) & mask;
      firsts[from + i] = base + (line >> shift) + first;
      seconds[from + i] = base + ((line + slope) >> shift) + second;
    }
  }

  private int soughtFrom(int position, int end) {
    return Math.min(MOST_SOUGHT, Math.min(end - position, indexInBlock(~position) + 1));
  }

  /** It has no branch, so it also compares bits past each stretch, and ignores the outcome. */
  private void match(
      long[] words,
      int[] positions,
      int[] ends,
      int from,
      int count,
      ReadBuffer buffer,
      long[] wanted) {
    for (int i = 0; i < count; i++) {
      int position = positions[from + i];
      int at = (position >>> blockBits) * WORDS;
      long layout = words[at + LAYOUT];
      long slope = words[at + SLOPE];
      long line = indexInBlock(position) * slope;
      int shift = BlockDescriptor.fractionBits(layout);
      long mask = BlockDescriptor.mask(layout);
      long sought =
          ((layout & HASHED) == 0 ? wanted[from + i] : Hashing.ofOne(wanted[from + i]))
              - words[at + BASE];
      int place = buffer.places[i];
      int width = BlockDescriptor.width(layout);
      int misses = 0;
      for (int tried = 0; tried < MOST_SOUGHT; tried++, place += width, line += slope) {
        long difference = sought - (line >> shift) - (buffer.bitsFrom(place) & mask);
        misses |= (int) ((difference | -difference) >>> 63) << tried;
      }
      int passed =
          Math.min(
              soughtFrom(position, ends[from + i]) - 1, Integer.numberOfTrailingZeros(~misses));
      positions[from + i] = position + passed;
      wanted[from + i] = (misses >>> passed) & 1L;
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
