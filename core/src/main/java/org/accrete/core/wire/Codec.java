package org.accrete.core.wire;

import java.util.Optional;

/**
 * Turns values into compact bytes and back, with their declarations as the only schema.
 *
 * <p>It handles records, sealed interfaces, enums, {@code List}, {@code Set}, {@code Map}, {@code
 * Optional}, strings, primitives, their boxes, and arrays. Nothing may be null. Collections keep
 * their iteration order and come back unmodifiable.
 *
 * <p>The bytes follow the order of the declarations, so they pass only between nodes of one build.
 * What must outlast a build is written with {@link StoredCodec}.
 */
public final class Codec {
  private Codec() {}

  public static <T> byte[] encode(Class<T> type, T value) {
    WireWriter out = new WireWriter();
    ValueFormats.of(type).write(out, value);
    return out.toBytes();
  }

  /** Gives up as soon as the bytes come within a few of the limit. */
  public static <T> Optional<byte[]> encodeWithin(long limit, Class<T> type, T value) {
    WireWriter out = new WireWriter(limit);
    try {
      ValueFormats.of(type).write(out, value);
    } catch (WireWriter.TooLong _) {
      return Optional.empty();
    }
    return Optional.of(out.toBytes());
  }

  /**
   * Reads untrusted bytes. What it allocates is in proportion to their length.
   *
   * @throws MalformedMessage if they are not exactly one value of the type
   */
  public static <T> T decode(Class<T> type, byte[] bytes) {
    return decode(type, bytes, 0, bytes.length);
  }

  /** Like {@link #decode(Class, byte[])}, for a value that fills {@code bytes[from..to)}. */
  public static <T> T decode(Class<T> type, byte[] bytes, int from, int to) {
    WireReader in = new WireReader(bytes, from, to);
    Object value = ValueFormats.of(type).read(in);
    in.expectEnd();
    return type.cast(value);
  }
}
