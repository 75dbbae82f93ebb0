package org.accrete.core.wire;

import java.util.Arrays;

/**
 * Untrusted bytes being read, as {@link WireWriter} wrote them.
 *
 * <p>Every value takes at least one byte, so no honest count exceeds the bytes that remain, and all
 * counts together do not exceed the whole length. That is what bounds allocation.
 */
final class WireReader {
  private static final int MAX_DEPTH = 1000;

  private final byte[] bytes;
  private final int end;
  private int position;
  private int unclaimed;
  private int depth;

  WireReader(byte[] bytes, int from, int to) {
    if (from < 0 || from > to || to > bytes.length) {
      throw new MalformedMessage("a message runs past the end of its frame");
    }
    this.bytes = bytes;
    this.position = from;
    this.end = to;
    this.unclaimed = to - from;
  }

  long unsigned() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE && position < end; shift += 7) {
      byte next = bytes[position++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedMessage("a number is cut short or too long");
  }

  long signed() {
    long folded = unsigned();
    return folded >>> 1 ^ -(folded & 1);
  }

  /** One of so many alternatives. */
  int choice(int alternatives) {
    long value = unsigned();
    if (value < 0 || value >= alternatives) {
      throw new MalformedMessage("found " + value + " where it must be below " + alternatives);
    }
    return (int) value;
  }

  /** The number of values that follow. */
  int count() {
    long count = unsigned();
    if (count < 0 || count > Math.min(unclaimed, end - position)) {
      throw new MalformedMessage("a message is too short to hold " + count + " values");
    }
    unclaimed -= (int) count;
    return (int) count;
  }

  byte[] bytes() {
    int length = count();
    position += length;
    return Arrays.copyOfRange(bytes, position - length, position);
  }

  /** A reader of the length-prefixed bytes that come next, which this one then skips. */
  WireReader delimited() {
    int length = count();
    position += length;
    return new WireReader(bytes, position - length, position);
  }

  long fixed64() {
    if (end - position < Long.BYTES) {
      throw new MalformedMessage("a number is cut short");
    }
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
      value |= (bytes[position++] & 0xFFL) << shift;
    }
    return value;
  }

  boolean hasMore() {
    return position < end;
  }

  void descend() {
    if (++depth > MAX_DEPTH) {
      throw new MalformedMessage("a message is nested more than " + MAX_DEPTH + " deep");
    }
  }

  void ascend() {
    depth--;
  }

  void expectEnd() {
    if (position != end) {
      throw new MalformedMessage((end - position) + " bytes follow the end of a message");
    }
  }
}
