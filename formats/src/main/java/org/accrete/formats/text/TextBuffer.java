package org.accrete.formats.text;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Text being put together as bytes. Numbers are printed eight digits at a time. */
final class TextBuffer {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ZEROS = 0x3030303030303030L;
  private static final long EIGHT_DIGITS = 100_000_000;
  private static final int ROOM_FOR_A_NUMBER = 32;

  private byte[] bytes = new byte[4096];
  private int size;

  int size() {
    return size;
  }

  byte byteAt(int at) {
    return bytes[at];
  }

  byte[] copy(int from, int to) {
    return Arrays.copyOfRange(bytes, from, to);
  }

  boolean hasAt(int at, byte[] text) {
    return at + text.length <= size
        && Arrays.equals(bytes, at, at + text.length, text, 0, text.length);
  }

  void append(byte[] text) {
    makeRoom(text.length);
    for (byte next : text) {
      bytes[size++] = next;
    }
  }

  void appendQuoted(byte[] text) {
    makeRoom(2 * text.length + 2);
    bytes[size++] = '"';
    for (byte next : text) {
      if (next == '"') {
        bytes[size++] = '"';
      }
      bytes[size++] = next;
    }
    bytes[size++] = '"';
  }

  void appendSigned(long value) {
    makeRoom(1);
    bytes[size] = '-';
    size += (int) (value >>> 63);
    appendUnsigned(Math.abs(value));
  }

  void appendUnsigned(long value) {
    makeRoom(ROOM_FOR_A_NUMBER);
    long upper = (value >>> 1) / (EIGHT_DIGITS / 2);
    long low = value - upper * EIGHT_DIGITS;
    if (upper == 0) {
      appendLeading(low);
      return;
    }
    if (upper < EIGHT_DIGITS) {
      appendLeading(upper);
    } else {
      appendLeading(upper / EIGHT_DIGITS);
      appendDigits(digits(upper % EIGHT_DIGITS), 8);
    }
    appendDigits(digits(low), 8);
  }

  void drainTo(OutputStream out) throws IOException {
    out.write(bytes, 0, size);
    size = 0;
  }

  private void appendLeading(long value) {
    long digits = digits(value);
    int zeros = Math.min(7, Long.numberOfTrailingZeros(digits) >>> 3);
    appendDigits(digits >>> (8 * zeros), 8 - zeros);
  }

  private void appendDigits(long digits, int count) {
    WORDS.set(bytes, size, digits | ZEROS);
    size += count;
  }

  /** One digit a byte, the first lowest: halves the number three times, dividing by multiplying. */
  private static long digits(long value) {
    long fours = value / 10000 | (value % 10000) << 32;
    long hundreds = ((fours * 10486) >>> 20) & 0x0000007F0000007FL;
    long pairs = hundreds | (fours - hundreds * 100) << 16;
    long tens = ((pairs * 103) >>> 10) & 0x000F000F000F000FL;
    return tens | (pairs - tens * 10) << 8;
  }

  private void makeRoom(int length) {
    if (size + length > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size + length, bytes.length * 2));
    }
  }
}
