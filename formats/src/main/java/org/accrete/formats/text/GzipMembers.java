package org.accrete.formats.text;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import java.util.zip.ZipException;

/**
 * The text of a gzip file (RFC 1952), every byte of which must belong to a sound member. The JDK's
 * stream takes a damaged header of a later member for the end of the file.
 */
final class GzipMembers extends InputStream {
  private static final int MAGIC_AND_DEFLATE = 0x088B1F;
  private static final int HAS_HEADER_CRC = 2;
  private static final int HAS_EXTRA = 4;
  private static final int HAS_NAME = 8;
  private static final int HAS_COMMENT = 16;
  private static final int RESERVED_FLAGS = 0xE0;
  private static final int TIME_AND_SYSTEM_BYTES = 6;

  private final InputStream file;
  private final ByteBuffer packed = ByteBuffer.allocate(64 << 10).limit(0);
  private final Inflater inflater = new Inflater(true);
  private final CRC32 crc = new CRC32();
  private boolean inMember;

  GzipMembers(InputStream file) {
    this.file = file;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] text, int offset, int length) throws IOException {
    int count = 0;
    while (count == 0 && length > 0) {
      if (!inMember) {
        if (!hasInput()) {
          return -1;
        }
        beginMember();
      }
      count = inflate(text, offset, length);
      crc.update(text, offset, count);
      if (inflater.finished()) {
        endMember();
      }
    }
    return count;
  }

  @Override
  public void close() throws IOException {
    inflater.end();
    file.close();
  }

  private int inflate(byte[] text, int offset, int length) throws IOException {
    requireInput();
    inflater.setInput(packed);
    try {
      return inflater.inflate(text, offset, length);
    } catch (DataFormatException e) {
      throw new ZipException(e.getMessage());
    }
  }

  private void beginMember() throws IOException {
    long magic = littleEndian(3);
    long flags = littleEndian(1);
    if (magic != MAGIC_AND_DEFLATE || (flags & RESERVED_FLAGS) != 0) {
      throw new ZipException("a member's header is not gzip's");
    }
    littleEndian(TIME_AND_SYSTEM_BYTES);
    for (long extra = (flags & HAS_EXTRA) == 0 ? 0 : littleEndian(2); extra > 0; extra--) {
      littleEndian(1);
    }
    for (int strings = Long.bitCount(flags & (HAS_NAME | HAS_COMMENT)); strings > 0; ) {
      strings -= littleEndian(1) == 0 ? 1 : 0;
    }
    littleEndian((flags & HAS_HEADER_CRC) == 0 ? 0 : 2);
    inflater.reset();
    crc.reset();
    inMember = true;
  }

  private void endMember() throws IOException {
    if (littleEndian(4) != crc.getValue()
        || (int) littleEndian(4) != (int) inflater.getBytesWritten()) {
      throw new ZipException("a member's checksum is wrong");
    }
    inMember = false;
  }

  private long littleEndian(int bytes) throws IOException {
    long value = 0;
    for (int at = 0; at < bytes; at++) {
      requireInput();
      value |= Byte.toUnsignedLong(packed.get()) << (Byte.SIZE * at);
    }
    return value;
  }

  private void requireInput() throws IOException {
    if (!hasInput()) {
      throw new EOFException();
    }
  }

  private boolean hasInput() throws IOException {
    if (!packed.hasRemaining()) {
      packed.clear().limit(file.readNBytes(packed.array(), 0, packed.capacity()));
    }
    return packed.hasRemaining();
  }
}
