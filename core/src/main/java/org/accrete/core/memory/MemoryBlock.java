package org.accrete.core.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Memory} hands out: little-endian bytes off the heap. While they may be on disk they
 * have {@link LineChecksums}, and any read may throw {@link CorruptSpill}.
 *
 * <p>Callers check the bounds of single values and of longs. Several threads may read a block, but
 * none while another writes to it.
 */
public final class MemoryBlock {
  /** A block that has checksums must own all of its last line of so many bytes. */
  public static final int LINE_BYTES = LineChecksums.LINE_BYTES;

  private static final int COPY_WORDS = 512;

  /** The JVM cannot stop a thread within a copy, so a long one would keep all others stopped. */
  private static final long MOST_COPIED_BYTES = 1 << 20;

  private final MemorySegment segment;
  private final long address;
  @Nullable LineChecksums checksums;

  /** The segment must be native. */
  public MemoryBlock(MemorySegment segment) {
    this.segment = segment;
    address = segment.address();
  }

  public long size() {
    return segment.byteSize();
  }

  /**
   * The bytes without their checksums: for the block's {@link Memory}, and for a table file, which
   * has checksums of its own. After a write to them, the block must be read in no other way.
   */
  public MemorySegment unverified() {
    return segment;
  }

  public long getLong(long offset) {
    LineChecksums lines = checksums;
    return lines == null ? NativeAccess.getLong(address + offset) : lines.get(offset, Long.BYTES);
  }

  public int getInt(long offset) {
    LineChecksums lines = checksums;
    return lines == null
        ? NativeAccess.getInt(address + offset)
        : (int) lines.get(offset, Integer.BYTES);
  }

  public void putLong(long offset, long value) {
    LineChecksums lines = checksums;
    if (lines == null) {
      NativeAccess.putLong(address + offset, value);
    } else {
      lines.put(offset, value, Long.BYTES);
    }
  }

  public void putInt(long offset, int value) {
    LineChecksums lines = checksums;
    if (lines == null) {
      NativeAccess.putInt(address + offset, value);
    } else {
      lines.put(offset, value, Integer.BYTES);
    }
  }

  /** Writes the value's lowest 1, 2, 4 or 8 bytes. */
  public void put(long offset, long value, int bytes) {
    LineChecksums lines = checksums;
    if (lines != null) {
      lines.put(offset, value, bytes);
    } else if (bytes == Long.BYTES) {
      NativeAccess.putLong(address + offset, value);
    } else if (bytes == Integer.BYTES) {
      NativeAccess.putInt(address + offset, (int) value);
    } else if (bytes == Short.BYTES) {
      NativeAccess.putShort(address + offset, (short) value);
    } else {
      NativeAccess.putByte(address + offset, (byte) value);
    }
  }

  /** Reads longs that lie {@code stride} bytes apart into {@code out[from..from + count)}. */
  public void getLongs(long offset, long stride, long[] out, int from, int count) {
    LineChecksums lines = checksums;
    long at = offset;
    if (lines != null && stride == Long.BYTES && offset % Long.BYTES == 0) {
      lines.getWords(offset, out, from, count);
    } else if (lines != null) {
      LineChecksums.Reader reader = lines.new Reader();
      for (int i = from; i < from + count; i++, at += stride) {
        out[i] = reader.getLong(at);
      }
    } else if (stride == Long.BYTES) {
      NativeAccess.getLongs(address + offset, out, from, count);
    } else {
      for (int i = from; i < from + count; i++, at += stride) {
        out[i] = NativeAccess.getLong(address + at);
      }
    }
  }

  /** Writes {@code values[from..from + count)}, {@code stride} bytes apart. */
  public void putLongs(long offset, long stride, long[] values, int from, int count) {
    if (checksums == null && stride == Long.BYTES) {
      NativeAccess.putLongs(address + offset, values, from, count);
      return;
    } else if (checksums != null && stride == Long.BYTES && offset % Long.BYTES == 0) {
      checksums.putWords(offset, values, from, count);
      return;
    }
    long at = offset;
    for (int i = from; i < from + count; i++, at += stride) {
      putLong(at, values[i]);
    }
  }

  /** Fills {@code into} with the bytes from this offset on. */
  public void read(long offset, MemorySegment into) {
    long length = into.byteSize();
    Objects.checkFromIndexSize(offset, length, size());
    LineChecksums lines = checksums;
    if (lines == null) {
      MemorySegment.copy(segment, offset, into, 0, length);
      return;
    }
    LineChecksums.Reader reader = lines.new Reader();
    long done = 0;
    for (; done + Long.BYTES <= length; done += Long.BYTES) {
      into.set(NativeAccess.LONG, done, reader.getLong(offset + done));
    }
    for (; done < length; done++) {
      long at = offset + done;
      into.set(JAVA_BYTE, done, (byte) (reader.word(at >>> 3) >>> (at * Byte.SIZE)));
    }
  }

  public byte[] read(long offset, int length) {
    byte[] bytes = new byte[length];
    read(offset, MemorySegment.ofArray(bytes));
    return bytes;
  }

  public void write(long offset, MemorySegment from) {
    long length = from.byteSize();
    Objects.checkFromIndexSize(offset, length, size());
    if (checksums == null) {
      MemorySegment.copy(from, 0, segment, offset, length);
      return;
    }
    long done = 0;
    for (; done + Long.BYTES <= length; done += Long.BYTES) {
      putLong(offset + done, from.get(NativeAccess.LONG, done));
    }
    for (; done < length; done++) {
      put(offset + done, from.get(JAVA_BYTE, done), Byte.BYTES);
    }
  }

  /** Copies all of a block that is no larger to the start of this one. */
  public void copyFrom(MemoryBlock other) {
    if (other.checksums == null) {
      for (long done = 0, some; done < other.size(); done += some) {
        some = Math.min(MOST_COPIED_BYTES, other.size() - done);
        write(done, other.segment.asSlice(done, some));
      }
      return;
    }
    MemorySegment buffer = MemorySegment.ofArray(new long[COPY_WORDS]);
    for (long done = 0; done < other.size(); done += buffer.byteSize()) {
      MemorySegment some = buffer.asSlice(0, Math.min(buffer.byteSize(), other.size() - done));
      other.read(done, some);
      write(done, some);
    }
  }

  /** Zeroes the first longs. */
  public void clear(long longs) {
    MemorySegment start = segment.asSlice(0, longs * Long.BYTES);
    if (checksums == null) {
      start.fill((byte) 0);
      return;
    }
    for (long at = 0; at < start.byteSize(); at += Long.BYTES) {
      putLong(at, 0);
    }
  }

  /**
   * Begins to bring bytes into the processor's cache. The result means nothing, but must be kept.
   */
  public long touch(long offset, long bytes) {
    return NativeAccess.touch(address + offset, bytes) + touchChecksum(offset);
  }

  /** The same for one int. */
  public int touch(long offset) {
    return NativeAccess.getInt(address + offset) + touchChecksum(offset);
  }

  private int touchChecksum(long offset) {
    LineChecksums lines = checksums;
    return lines == null || offset >= size() ? 0 : lines.touch(offset);
  }

  public boolean hasChecksums() {
    return checksums != null;
  }

  /** The size of the block that its checksums need. */
  public long checksumBytes() {
    return Math.ceilDiv(size(), 2 * LINE_BYTES) * Long.BYTES;
  }

  /**
   * For a {@link Memory}, before the bytes go to disk. {@code sums} is a fresh block of {@link
   * #checksumBytes}.
   *
   * @param allZero whether nothing has been written to this block, so that it need not be read
   */
  public void addChecksums(MemoryBlock sums, boolean allZero) {
    LineChecksums lines = new LineChecksums(address, sums);
    if (!allZero) {
      lines.computeAll(size());
    }
    checksums = lines;
  }

  /**
   * For a {@link Memory}, once the bytes are back from disk and before it removes the checksums.
   */
  public void verify() {
    if (checksums != null) {
      checksums.verifyAll(size());
    }
  }

  /** Returns the block that held them, to be freed. */
  public Optional<MemoryBlock> removeChecksums() {
    Optional<MemoryBlock> sums = Optional.ofNullable(checksums).map(lines -> lines.sums);
    checksums = null;
    return sums;
  }
}
