package org.accrete.core.wire;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Map;
import java.util.TreeMap;

/**
 * Encodes records that are kept on disk, in the wire format of Protocol Buffers. Unlike {@link
 * Codec}'s, these bytes depend only on {@link Tag}s, and not on any Java name or order.
 *
 * <p>A field that the bytes lack reads as zero, false or empty, so fields can be added; one of an
 * enum or a sealed interface has no such default, and must be added as an {@code Optional}. A field
 * that this build does not know is refused, since writing the record back would lose it.
 */
public final class StoredCodec {
  private StoredCodec() {}

  public static <T extends Record> byte[] encode(Class<T> type, T value) {
    return StoredTypes.record(type).encode(value);
  }

  /**
   * Reads one record.
   *
   * @throws MalformedMessage if the bytes are damaged, or were written with a later schema
   */
  public static <T extends Record> T decode(Class<T> type, byte[] bytes) {
    return type.cast(StoredTypes.record(type).decode(new WireReader(bytes, 0, bytes.length)));
  }

  /** Writes what {@link #encode} returns, for a record that is too large to copy on the heap. */
  public static <T extends Record> void write(Class<T> type, T value, OutputStream out)
      throws IOException {
    StoredStreams.write(StoredTypes.record(type), value, out);
  }

  /** Like {@link #decode}, for a record that takes the rest of the stream. */
  public static <T extends Record> T read(Class<T> type, InputStream in) throws IOException {
    return type.cast(StoredStreams.read(StoredTypes.record(type), in));
  }

  /** The {@code .proto} definitions of the record and of all that it contains, by name. */
  public static Map<String, String> schema(Class<? extends Record> type) {
    Map<String, String> definitions = new TreeMap<>();
    StoredTypes.record(type).define(definitions);
    return definitions;
  }
}
