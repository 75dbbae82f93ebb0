package org.accrete.core.table;

import static org.accrete.core.table.Lines.BODY_BYTES;
import static org.accrete.core.table.Lines.LINE_BYTES;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.Reference;
import java.util.Objects;
import java.util.stream.IntStream;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.memory.NativeAccess;

/**
 * Reads a body from its {@link Lines}. The file is mapped, so the system may read a page from disk
 * again at any moment, and get other bytes. No line is therefore trusted for having passed before:
 * each call copies the lines that it needs, verifies them together, and reads the copy.
 */
@SuppressWarnings("ReachabilityFenceUsage") // Nothing is read after an exception.
final class LineReader implements RunBody {
  /** So many stay in the processor's nearest cache. */
  private static final int MOST_LINES = 192;

  private static final int MOST_GATHERED = MOST_LINES / 2;
  private static final int BODY_BITS = BODY_BYTES * Byte.SIZE;

  /** By the number of lines. Sound lines have the CRC that zeros would. */
  private static final int[] SOUND_CRCS =
      IntStream.rangeClosed(0, MOST_LINES)
          .map(lines -> Lines.crc(new byte[lines * LINE_BYTES], 0, lines * LINE_BYTES))
          .toArray();

  /** A node has thousands of files open, which could not each have their own. */
  private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

  private static final class Scratch {
    final byte[] copy = new byte[(MOST_LINES + 1) * LINE_BYTES];
    final long[] lines = new long[MOST_LINES + 1];
    final int[] tags = new int[MOST_LINES];
    final int[] places = new int[MOST_GATHERED];
  }

  private final Part part;
  private final MemorySegment file;
  private final long address;
  private final long bytes;
  private final long lines;
  private final int[] salts;

  LineReader(Part part, MemorySegment file, Footer footer) {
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

  @Override
  public long bytes() {
    return bytes;
  }

  @Override
  public void unpack(long firstBit, int width, int count, long[] out, int at) {
    byte[] copy = SCRATCH.get().copy;
    int most = (MOST_LINES - 1) * BODY_BITS / Math.max(1, width);
    for (int done = 0; done < count; done += most) {
      int some = Math.min(most, count - done);
      long bit = firstBit + (long) done * width;
      int skipped = (int) (bit % BODY_BITS);
      load(bit / BODY_BITS, Math.ceilDiv(skipped + some * width, BODY_BITS), copy);
      BitPacker.unpack(copy, skipped, width, some, out, at + done);
    }
  }

  /** Copies the whole body, and up to a line of zeros after it. */
  void copyTo(MemorySegment memory) {
    byte[] copy = SCRATCH.get().copy;
    for (long first = 0; first < lines; first += MOST_LINES) {
      int count = (int) Math.min(MOST_LINES, lines - first);
      load(first, count, copy);
      MemorySegment.copy(
          copy, 0, memory, ValueLayout.JAVA_BYTE, first * BODY_BYTES, count * BODY_BYTES);
    }
  }

  /** Leaves the bytes of consecutive lines end to end. */
  private void load(long first, int count, byte[] copy) {
    Objects.checkFromIndexSize(first, count, lines);
    NativeAccess.getBytes(address + first * LINE_BYTES, copy, 0, count * LINE_BYTES);
    for (int i = 0; i < count; i++) {
      Lines.toggle(copy, i, tag(first + i));
    }
    verify(copy, count, first);
    for (int i = 1; i < count; i++) {
      System.arraycopy(copy, i * LINE_BYTES, copy, i * BODY_BYTES, BODY_BYTES);
    }
  }

  @Override
  public void gather(long[] bits, int count, int width) {
    Scratch scratch = SCRATCH.get();
    for (int from = 0; from < count; from += MOST_GATHERED) {
      int some = Math.min(MOST_GATHERED, count - from);
      int listed = listLines(bits, from, some, width, scratch.lines, scratch.places);
      readCheckWords(scratch.lines, listed, scratch.tags);
      copyLines(scratch.lines, scratch.tags, listed, scratch.copy);
      verify(scratch.copy, listed, scratch.lines[0]);
      extract(scratch.copy, scratch.places, some, bits, from);
    }
  }

  /**
   * Lists the lines that hold the values, without a branch. Neighbours share a line, and a value
   * may go on in the next. Each value's place is its first bit in a copy of those lines.
   */
  private static int listLines(
      long[] bits, int from, int count, int width, long[] listed, int[] places) {
    int size = 0;
    long last = -1;
    for (int i = 0; i < count; i++) {
      long line = bits[from + i] / BODY_BITS;
      int within = (int) (bits[from + i] - line * BODY_BITS);
      listed[size] = line;
      size += (int) (((line - last) | (last - line)) >>> 63);
      places[i] = (size - 1) * LINE_BYTES * Byte.SIZE + within;
      int goesOn = (BODY_BITS - within - width) >>> 31;
      listed[size] = line + 1;
      size += goesOn;
      last = line + goesOn;
    }
    return size;
  }

  /** So short a loop lets the processor overlap the cache misses. */
  private void readCheckWords(long[] listed, int count, int[] untagged) {
    for (int i = 0; i < count; i++) {
      long line = Objects.checkIndex(listed[i], lines);
      untagged[i] = NativeAccess.getInt(address + line * LINE_BYTES + BODY_BYTES) ^ tag(line);
    }
  }

  private void copyLines(long[] listed, int[] untagged, int count, byte[] copy) {
    for (int i = 0; i < count; i++) {
      NativeAccess.getBytes(address + listed[i] * LINE_BYTES, copy, i * LINE_BYTES, LINE_BYTES);
      Lines.INTS.set(copy, i * LINE_BYTES + BODY_BYTES, untagged[i]);
    }
  }

  private static void extract(byte[] copy, int[] places, int count, long[] out, int at) {
    for (int i = 0; i < count; i++) {
      int start = places[i] >>> 3;
      int inLine = Math.min(Long.BYTES, BODY_BYTES - (start & (LINE_BYTES - 1))) * Byte.SIZE;
      long here = (long) Lines.LONGS.get(copy, start);
      long pastCheckWord = (long) Lines.LONGS.get(copy, start + Integer.BYTES);
      long word = here ^ ((here ^ pastCheckWord) & (-2L << (inLine - 1)));
      out[at + i] = word >>> (places[i] & 7);
    }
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
