package org.accrete.core.table;

import static org.accrete.core.table.Lines.BODY_BYTES;
import static org.accrete.core.table.Lines.LINE_BYTES;
import static org.accrete.core.table.ReadBuffer.MOST_LINES;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.Reference;
import java.util.Objects;
import java.util.stream.IntStream;
import org.accrete.core.columns.BitPacker;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.memory.NativeAccess;
import org.accrete.core.memory.Pager;
import org.accrete.core.memory.RowList;

/**
 * Reads a body from its {@link Lines}. The file is mapped, so the system may read a page from disk
 * again at any moment, and get other bytes. No line is therefore trusted for having passed before:
 * each call copies the lines that it needs, verifies them together, and reads the copy. Safe for
 * any thread.
 */
@SuppressWarnings("ReachabilityFenceUsage") // Nothing is read after an exception.
final class LineReader implements BitSource {
  private static final int BODY_BITS = BODY_BYTES * Byte.SIZE;
  private static final int LINES_PER_PAGE = 4096 / LINE_BYTES;

  /** A multiplication by this divides by {@link #BODY_BITS}. */
  private static final long PER_BODY_BITS = Long.divideUnsigned(-1L, BODY_BITS) + 1;

  private static final long NO_LINE = Long.MAX_VALUE;

  /** By the number of lines. Sound lines have the CRC that zeros would. */
  private static final int[] SOUND_CRCS =
      IntStream.rangeClosed(0, MOST_LINES)
          .map(lines -> Lines.crc(new byte[lines * LINE_BYTES], 0, lines * LINE_BYTES))
          .toArray();

  private final Part part;
  private final MemorySegment file;
  private final long address;
  private final long bytes;
  private final long lines;
  private final int[] salts;
  private final Pager pager;
  private volatile boolean byPage;

  LineReader(Part part, MemorySegment file, Footer footer, Pager pager) {
    this.pager = pager;
    this.part = part;
    this.file = file;
    address = file.address();
    bytes = footer.bodyBytes();
    lines = Lines.lines(bytes);
    salts = new int[Lines.frames(bytes)];
    if (mayBeOnDisk()) {
      pager.readAhead(file.asSlice(lines * LINE_BYTES));
    }
    byte[] stored =
        file.asSlice(lines * LINE_BYTES, (long) salts.length * Integer.BYTES)
            .toArray(ValueLayout.JAVA_BYTE);
    if (Lines.crc(stored, 0, stored.length) != footer.contentCrc()) {
      throw new CorruptBlock(part, lines * LINE_BYTES);
    }
    ColumnCodec.reader(stored).asIntBuffer().get(salts);
  }

  long bytes() {
    return bytes;
  }

  /** See {@link TableFile#readByPage}. Left to itself, the system reads megabytes at each fault. */
  void readByPage(boolean asksForPages) {
    byPage = asksForPages;
  }

  boolean mayBeOnDisk() {
    return pager.isReadingDisk();
  }

  long memoryBytes() {
    return pager.capacityBytes();
  }

  boolean isReadByPage() {
    return byPage;
  }

  @Override
  public void unpack(long firstBit, int width, int count, long[] out, int at) {
    ReadBuffer buffer = ReadBuffer.ofThread();
    BitPacker.unpack(buffer.bytes, fetch(firstBit, count * width, buffer), width, count, out, at);
  }

  /** Whole words, from an offset in bytes. */
  long[] words(long offset, int count) {
    Objects.checkFromIndexSize(offset, (long) count * Long.BYTES, bytes());
    long[] words = new long[count];
    if (mayBeOnDisk()) {
      readAhead(offset * Byte.SIZE, offset * Byte.SIZE + (long) count * Long.SIZE);
    }
    for (int done = 0; done < count; done += RowList.BLOCK_ROWS) {
      long bit = offset * Byte.SIZE + (long) done * Long.SIZE;
      unpack(bit, Long.SIZE, Math.min(RowList.BLOCK_ROWS, count - done), words, done);
    }
    return words;
  }

  /** Copies bytes of the body to native memory. */
  void copy(long offset, int length, long toAddress) {
    ReadBuffer buffer = ReadBuffer.ofThread();
    for (int done = 0, some; done < length; done += some) {
      some = Math.min(length - done, (MOST_LINES - 1) * BODY_BYTES);
      int place = fetch((offset + done) * Byte.SIZE, some * Byte.SIZE, buffer);
      NativeAccess.putBytes(toAddress + done, buffer.bytes, place / Byte.SIZE, some);
    }
  }

  /** Copies one stretch, and returns its place in the copy. */
  private int fetch(long firstBit, int length, ReadBuffer buffer) {
    long first = firstBit / BODY_BITS;
    int place = (int) (firstBit % BODY_BITS);
    int count = Math.ceilDiv(place + length, BODY_BITS);
    Objects.checkFromIndexSize(first, count, lines);
    if (byPage) {
      request(first, first + count);
    }
    NativeAccess.getBytes(address + first * LINE_BYTES, buffer.bytes, count * LINE_BYTES);
    for (int i = 0; i < count; i++) {
      Lines.toggle(buffer.bytes, i, tag(first + i));
    }
    verify(Lines.crc(buffer.bytes, 0, count * LINE_BYTES), count, first);
    Lines.restride(
        buffer.bytes, LINE_BYTES, LINE_BYTES, buffer.bytes, BODY_BYTES, BODY_BYTES, count - 1);
    return place;
  }

  @Override
  public void fetchEach(int count, ReadBuffer buffer) {
    long sizes = listLines(count, buffer);
    int listed = (int) sizes;
    if (byPage) {
      requestEach(buffer.lines, listed);
    }
    buffer.touched = touchEach(buffer.lines, listed);
    copyLines(buffer.lines, listed, buffer.copyAddress);
    verify(Lines.crc(buffer.copy, listed * LINE_BYTES), listed, buffer.lines[0]);
    closeUp(buffer.continuations, (int) (sizes >>> Integer.SIZE), buffer.copyAddress);
  }

  /**
   * Lists the lines that hold the stretches, without a branch. Neighbours share a line. Returns the
   * number of lines, and in the high half the number of continuations.
   */
  private static long listLines(int count, ReadBuffer buffer) {
    long[] firstBits = buffer.firstBits;
    long[] listed = buffer.lines;
    long beforeCopy = (buffer.copyAddress - LINE_BYTES) * Byte.SIZE;
    int size = 0;
    int continuations = 0;
    long last = NO_LINE;
    for (int i = 0; i < count; i++) {
      long line = Math.multiplyHigh(firstBits[i], PER_BODY_BITS);
      int within = (int) (firstBits[i] - line * BODY_BITS);
      listed[size] = line;
      size += (int) (-(line ^ last) >>> 63);
      buffer.places[i] = beforeCopy + (size * LINE_BYTES * Byte.SIZE + within);
      int goesOn = (BODY_BITS - within - buffer.lengths[i]) >> 31;
      listed[size] = line + 1;
      buffer.continuations[continuations] = size;
      size -= goesOn;
      continuations -= goesOn;
      last = line | (goesOn & NO_LINE);
    }
    return (long) continuations << Integer.SIZE | size;
  }

  /** Lines that rise by less than a page share a request. */
  private void requestEach(long[] listed, int count) {
    for (int first = 0, last = 0; first < count; first = ++last) {
      while (last + 1 < count
          && Long.compareUnsigned(listed[last + 1] - listed[last], LINES_PER_PAGE) <= 0) {
        last++;
      }
      request(listed[first], listed[last] + 1);
    }
  }

  private void request(long firstLine, long endLine) {
    pager.readAhead(file.asSlice(firstLine * LINE_BYTES, (endLine - firstLine) * LINE_BYTES));
  }

  /** So short a loop lets the processor overlap the cache misses. */
  private long touchEach(long[] listed, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += NativeAccess.getLong(address + Objects.checkIndex(listed[i], lines) * LINE_BYTES);
    }
    return sum;
  }

  /** A page that is not cached must be asked for first, so it is left alone. */
  @Override
  public long touch(long firstBit, long endBit) {
    long first = firstBit / BODY_BITS;
    long end = byPage ? first : endBit / BODY_BITS + 1;
    Objects.checkFromToIndex(first, end, lines);
    return NativeAccess.touch(address + first * LINE_BYTES, (end - first) * LINE_BYTES);
  }

  /** Eight words take a quarter of the time of a call that copies them. */
  private void copyLines(long[] listed, int count, long copy) {
    for (int i = 0; i < count; i++) {
      long from = NativeAccess.asBase(address + listed[i] * LINE_BYTES);
      long to = NativeAccess.asBase(copy + (long) i * LINE_BYTES);
      long tag = (long) tag(listed[i]) << Integer.SIZE;
      NativeAccess.putLong(to, NativeAccess.getLong(from));
      NativeAccess.putLong(to + 8, NativeAccess.getLong(from + 8));
      NativeAccess.putLong(to + 16, NativeAccess.getLong(from + 16));
      NativeAccess.putLong(to + 24, NativeAccess.getLong(from + 24));
      NativeAccess.putLong(to + 32, NativeAccess.getLong(from + 32));
      NativeAccess.putLong(to + 40, NativeAccess.getLong(from + 40));
      NativeAccess.putLong(to + 48, NativeAccess.getLong(from + 48));
      NativeAccess.putLong(to + 56, NativeAccess.getLong(from + 56) ^ tag);
    }
  }

  /** Moves each continuation over the check word before it. */
  private static void closeUp(int[] continuations, int count, long copy) {
    for (int i = 0; i < count; i++) {
      long checkWord =
          NativeAccess.asBase(copy + (long) continuations[i] * LINE_BYTES - Integer.BYTES);
      for (int at = 0; at < LINE_BYTES; at += Long.BYTES) {
        NativeAccess.putLong(checkWord + at, NativeAccess.getLong(checkWord + at + Integer.BYTES));
      }
    }
  }

  /** Begins to bring a stretch in from the disk. */
  void readAhead(long firstBit, long endBit) {
    if (endBit > firstBit) {
      request(firstBit / BODY_BITS, Math.min(lines, Math.ceilDiv(endBit, BODY_BITS)));
    }
  }

  private int tag(long line) {
    return Lines.tag(salts[(int) (line >>> Lines.FRAME_BITS)], line);
  }

  private void verify(int crc, int count, long firstLine) {
    Reference.reachabilityFence(file);
    if (crc != SOUND_CRCS[count]) {
      throw new CorruptBlock(part, firstLine * LINE_BYTES);
    }
  }
}
