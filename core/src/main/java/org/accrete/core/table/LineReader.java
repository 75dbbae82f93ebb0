package org.accrete.core.table;

import static org.accrete.core.table.Lines.BODY_BYTES;
import static org.accrete.core.table.Lines.LINE_BYTES;
import static org.accrete.core.table.Lines.LONGS;
import static org.accrete.core.table.ReadBuffer.MOST_LINES;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.Reference;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.accrete.core.columns.BitPacker;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.memory.NativeAccess;
import org.accrete.core.memory.RowList;

/**
 * Reads a body from its {@link Lines}. The file is mapped, so the system may read a page from disk
 * again at any moment, and get other bytes. No line is therefore trusted for having passed before:
 * each call copies the lines that it needs, verifies them together, and reads the copy. Safe for
 * any thread.
 */
@SuppressWarnings("ReachabilityFenceUsage") // Nothing is read after an exception.
final class LineReader {
  private static final int BODY_BITS = BODY_BYTES * Byte.SIZE;
  private static final int LINES_PER_PAGE = 4096 / LINE_BYTES;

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
  private final Consumer<MemorySegment> readAhead;
  private volatile boolean byPage;

  LineReader(Part part, MemorySegment file, Footer footer, Consumer<MemorySegment> readAhead) {
    this.readAhead = readAhead;
    this.part = part;
    this.file = file;
    address = file.address();
    bytes = footer.bodyBytes();
    lines = Lines.lines(bytes);
    salts = new int[Lines.frames(bytes)];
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

  boolean isReadByPage() {
    return byPage;
  }

  /** Unpacks at most {@link RowList#BLOCK_ROWS} consecutive values to {@code out[at..]}. */
  void unpack(long firstBit, int width, int count, long[] out, int at) {
    ReadBuffer buffer = ReadBuffer.ofThread();
    BitPacker.unpack(buffer.bytes, fetch(firstBit, count * width, buffer), width, count, out, at);
  }

  /** Whole words, from an offset in bytes. */
  long[] words(long offset, int count) {
    Objects.checkFromIndexSize(offset, (long) count * Long.BYTES, bytes());
    long[] words = new long[count];
    for (int done = 0; done < count; done += RowList.BLOCK_ROWS) {
      long bit = offset * Byte.SIZE + (long) done * Long.SIZE;
      unpack(bit, Long.SIZE, Math.min(RowList.BLOCK_ROWS, count - done), words, done);
    }
    return words;
  }

  /** Copies one stretch, and returns its place in the copy. */
  private int fetch(long firstBit, int length, ReadBuffer buffer) {
    long first = firstBit / BODY_BITS;
    int place = (int) (firstBit % BODY_BITS);
    int count = Math.ceilDiv(place + length, BODY_BITS);
    Objects.checkFromIndexSize(first, count, lines);
    if (byPage && count <= 2) {
      request(first, first + count);
    }
    NativeAccess.getBytes(address + first * LINE_BYTES, buffer.bytes, count * LINE_BYTES);
    for (int i = 0; i < count; i++) {
      Lines.toggle(buffer.bytes, i, tag(first + i));
    }
    verify(buffer.bytes, count, first);
    Lines.restride(
        buffer.bytes, LINE_BYTES, LINE_BYTES, buffer.bytes, BODY_BYTES, BODY_BYTES, count - 1);
    return place;
  }

  /** Copies the first of the stretches that the buffer lists, and fills in their places. */
  void fetchEach(int count, ReadBuffer buffer) {
    long sizes = listLines(count, buffer);
    int listed = (int) sizes;
    if (byPage) {
      requestEach(buffer.lines, listed);
    }
    buffer.touched = touch(buffer.lines, listed);
    copyLines(buffer.lines, listed, buffer.bytes);
    verify(buffer.bytes, listed, buffer.lines[0]);
    closeUp(buffer.continuations, (int) (sizes >>> Integer.SIZE), buffer.bytes);
  }

  /**
   * Lists the lines that hold the stretches, without a branch. Neighbours share a line. Returns the
   * number of lines, and in the high half the number of continuations.
   */
  private static long listLines(int count, ReadBuffer buffer) {
    int size = 0;
    int continuations = 0;
    long last = -1;
    for (int i = 0; i < count; i++) {
      long line = buffer.firstBits[i] / BODY_BITS;
      int within = (int) (buffer.firstBits[i] - line * BODY_BITS);
      buffer.lines[size] = line;
      size += (int) (((line - last) | (last - line)) >>> 63);
      buffer.places[i] = (size - 1) * LINE_BYTES * Byte.SIZE + within;
      int goesOn = (BODY_BITS - within - buffer.lengths[i]) >> 31;
      buffer.lines[size] = line + 1;
      buffer.continuations[continuations] = size;
      size -= goesOn;
      continuations -= goesOn;
      last = line | goesOn;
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
    readAhead.accept(file.asSlice(firstLine * LINE_BYTES, (endLine - firstLine) * LINE_BYTES));
  }

  /** So short a loop lets the processor overlap the cache misses. */
  private long touch(long[] listed, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += NativeAccess.getLong(address + Objects.checkIndex(listed[i], lines) * LINE_BYTES);
    }
    return sum;
  }

  /** Eight words take a quarter of the time of a call that copies them. */
  private void copyLines(long[] listed, int count, byte[] copy) {
    for (int i = 0; i < count; i++) {
      long from = address + listed[i] * LINE_BYTES;
      int to = i * LINE_BYTES;
      LONGS.set(copy, to, NativeAccess.getLong(from));
      LONGS.set(copy, to + 8, NativeAccess.getLong(from + 8));
      LONGS.set(copy, to + 16, NativeAccess.getLong(from + 16));
      LONGS.set(copy, to + 24, NativeAccess.getLong(from + 24));
      LONGS.set(copy, to + 32, NativeAccess.getLong(from + 32));
      LONGS.set(copy, to + 40, NativeAccess.getLong(from + 40));
      LONGS.set(copy, to + 48, NativeAccess.getLong(from + 48));
      LONGS.set(
          copy, to + 56, NativeAccess.getLong(from + 56) ^ ((long) tag(listed[i]) << Integer.SIZE));
    }
  }

  /** Moves each continuation over the check word before it. */
  private static void closeUp(int[] continuations, int count, byte[] copy) {
    for (int i = 0; i < count; i++) {
      int start = continuations[i] * LINE_BYTES;
      for (int at = 0; at < LINE_BYTES; at += Long.BYTES) {
        LONGS.set(copy, start + at - Integer.BYTES, (long) LONGS.get(copy, start + at));
      }
    }
  }

  /** Begins to bring a stretch in from the disk. */
  void readAhead(long firstBit, long endBit) {
    request(firstBit / BODY_BITS, Math.min(lines, Math.ceilDiv(endBit, BODY_BITS)));
  }

  private int tag(long line) {
    return Lines.tag(salts[(int) (line >>> Lines.FRAME_BITS)], line);
  }

  private void verify(byte[] copy, int count, long firstLine) {
    Reference.reachabilityFence(file);
    if (Lines.crc(copy, 0, count * LINE_BYTES) != SOUND_CRCS[count]) {
      throw new CorruptBlock(part, firstLine * LINE_BYTES);
    }
  }
}
