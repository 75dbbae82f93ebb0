package org.accrete.core.wire;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes and reads the bytes of a {@link StoredMessage} without ever holding them all. The message
 * and the messages directly in it are streamed; each of their fields is encoded whole.
 */
final class StoredStreams {
  private StoredStreams() {}

  static void write(StoredMessage message, Object value, OutputStream out) throws IOException {
    write(message, value, out, true);
  }

  static Object read(StoredMessage message, InputStream in) throws IOException {
    return new Reader(in).read(message, Long.MAX_VALUE);
  }

  /** Returns the length. An inner message is encoded twice, since its length comes first. */
  private static long write(StoredMessage message, Object value, OutputStream out, boolean isOuter)
      throws IOException {
    long length = 0;
    List<?> values = message.split().apply(value);
    for (int i = 0; i < values.size(); i++) {
      StoredField field = message.fields().get(i);
      for (Object occurrence : field.toOccurrences().apply(values.get(i))) {
        WireWriter head = new WireWriter();
        head.unsigned(field.tag() << 3 | field.type().wireType());
        if (isOuter && field.type() instanceof StoredMessage inner) {
          head.unsigned(write(inner, occurrence, OutputStream.nullOutputStream(), false));
          length += head.writeTo(out) + write(inner, occurrence, out, false);
        } else {
          field.type().write(head, occurrence);
          length += head.writeTo(out);
        }
      }
    }
    return length;
  }

  private static final class Reader {
    private final InputStream in;
    private long position;

    Reader(InputStream in) {
      this.in = in;
    }

    /** The outer message has no length, and ends with the stream. */
    Object read(StoredMessage message, long end) throws IOException {
      boolean isOuter = end == Long.MAX_VALUE;
      Map<Integer, List<Object>> found = new HashMap<>();
      while (position < end) {
        int first = in.read();
        if (first < 0 && isOuter) {
          break;
        }
        long key = unsigned(first);
        int tag = (int) (key >>> 3);
        int wireType = (int) (key & 7);
        if (message.retiredTags().contains(tag)) {
          value(wireType);
          continue;
        }
        StoredType type = message.typeOf(tag, wireType);
        found
            .computeIfAbsent(tag, _ -> new ArrayList<>())
            .add(
                isOuter && type instanceof StoredMessage inner
                    ? read(inner, unsigned(in.read()) + position)
                    : type.read(value(wireType)));
      }
      if (position > end) {
        throw new MalformedMessage("a field runs past the end of " + message.name());
      }
      return message.assemble(found);
    }

    private WireReader value(int wireType) throws IOException {
      WireWriter copy = new WireWriter();
      switch (wireType) {
        case StoredType.VARINT -> copy.unsigned(unsigned(in.read()));
        case StoredType.FIXED64 -> {
          return new WireReader(bytes(Long.BYTES), 0, Long.BYTES);
        }
        default -> copy.bytes(bytes(unsigned(in.read())));
      }
      byte[] bytes = copy.toBytes();
      return new WireReader(bytes, 0, bytes.length);
    }

    private byte[] bytes(long length) throws IOException {
      byte[] bytes = in.readNBytes(Math.clamp(length, 0, Integer.MAX_VALUE));
      if (bytes.length != length) {
        throw new MalformedMessage("a field is cut short");
      }
      position += length;
      return bytes;
    }

    private long unsigned(int first) throws IOException {
      long value = 0;
      for (int shift = 0, next = first; shift < Long.SIZE && next >= 0; shift += 7) {
        position++;
        value |= (next & 0x7FL) << shift;
        if (next < 0x80) {
          return value;
        }
        next = in.read();
      }
      throw new MalformedMessage("a number is cut short or too long");
    }
  }
}
