package org.accrete.core.table;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * How a run's <i>body</i>, a string of bytes, lies in its file and is protected there.
 *
 * <pre>
 * lines of 60 bytes and a check word | a salt for each frame of 4,096 lines | {@link Footer}
 * </pre>
 *
 * <p>A line is as long as the processor's, so verifying a value costs no cache miss of its own. Its
 * check word is the CRC-32C remainder of its bytes, exclusive-or its {@link #tag}. With the tag
 * taken off, a line leaves no remainder, and so neither does any series of lines: one pass of the
 * CRC verifies all the lines of a batch. It catches any five flipped bits in one line.
 *
 * <p>The tag keeps a sound line from another place or file from passing. It depends on the frame's
 * salt, which is the CRC-32 of the frame without its tags, and which the footer ties to the {@link
 * Part}'s name. That CRC has another polynomial, so it is also a check on mending.
 */
final class Lines {
  /** Raise it whenever a run's bytes change their meaning. */
  static final int FORMAT_VERSION = 6;

  static final int LINE_BYTES = 64;
  static final int BODY_BYTES = LINE_BYTES - Integer.BYTES;
  static final int FRAME_BITS = 12;
  static final int FRAME_LINES = 1 << FRAME_BITS;

  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** The standard CRC inverts its first and last bits, which adds this to every remainder. */
  private static final int CRC_OF_ZEROS = crc(new byte[BODY_BYTES], 0, BODY_BYTES);

  private Lines() {}

  /** The last line may be empty, so that a word can be read at any place in the body. */
  static long lines(long bodyBytes) {
    return Math.ceilDiv(bodyBytes + Long.BYTES, BODY_BYTES);
  }

  static int frames(long bodyBytes) {
    return (int) Math.ceilDiv(lines(bodyBytes), FRAME_LINES);
  }

  static long fileBytes(long bodyBytes) {
    return lines(bodyBytes) * LINE_BYTES + (long) frames(bodyBytes) * Integer.BYTES + Footer.BYTES;
  }

  /** It is never zero, so a line of zeros never passes. */
  static int tag(int salt, long line) {
    return ((salt + (int) line) * 0x9E3779B1) | 1;
  }

  /** Of the line that starts here. */
  static int remainder(byte[] lines, int start) {
    return crc(lines, start, BODY_BYTES) ^ CRC_OF_ZEROS;
  }

  static int crc(byte[] bytes, int start, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, start, length);
    return (int) crc.getValue();
  }

  static int crc(ByteBuffer bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes.clear().limit(length));
    return (int) crc.getValue();
  }

  /** Gives a frame's lines their check words, without tags, and returns the frame's salt. */
  static int addRemainders(byte[] frame, int lines) {
    for (int start = 0; start < lines * LINE_BYTES; start += LINE_BYTES) {
      INTS.set(frame, start + BODY_BYTES, remainder(frame, start));
    }
    CRC32 crc = new CRC32();
    crc.update(frame, 0, lines * LINE_BYTES);
    return (int) crc.getValue();
  }

  /** Copies the 60 bytes of each of some lines, from one spacing to another. */
  static void restride(
      byte[] from, int fromStart, int fromStride, byte[] to, int toStart, int toStride, int lines) {
    for (int line = 0; line < lines; line++) {
      int source = fromStart + line * fromStride;
      int target = toStart + line * toStride;
      for (int at = 0; at < BODY_BYTES - Integer.BYTES; at += Long.BYTES) {
        LONGS.set(to, target + at, (long) LONGS.get(from, source + at));
      }
      int last = BODY_BYTES - Integer.BYTES;
      INTS.set(to, target + last, (int) INTS.get(from, source + last));
    }
  }

  /** Puts the tags on a frame's lines, or takes them off. */
  static void toggleTags(byte[] frame, int lines, int salt, long firstLine) {
    for (int line = 0; line < lines; line++) {
      toggle(frame, line, tag(salt, firstLine + line));
    }
  }

  static void toggle(byte[] lines, int line, int tag) {
    int at = line * LINE_BYTES + BODY_BYTES;
    INTS.set(lines, at, (int) INTS.get(lines, at) ^ tag);
  }
}
