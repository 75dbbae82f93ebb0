package org.accrete.core.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** A stored type that has no fields. */
record StoredScalar(String name, int wireType, ValueFormat format, Supplier<Object> zero)
    implements StoredType {

  /** By boxed class. An array of longs is a packed repeated field. */
  static final Map<Class<?>, StoredScalar> BUILT_IN =
      Map.of(
          Boolean.class,
          new StoredScalar("bool", VARINT, ValueFormats.of(Boolean.class), () -> false),
          Integer.class,
          new StoredScalar("sint32", VARINT, ValueFormats.of(Integer.class), () -> 0),
          Long.class,
          new StoredScalar("sint64", VARINT, ValueFormats.of(Long.class), () -> 0L),
          Double.class,
          of(
              "double",
              FIXED64,
              0.0,
              (out, value) -> out.fixed64(Double.doubleToRawLongBits(value)),
              in -> Double.longBitsToDouble(in.fixed64())),
          String.class,
          of(
              "string",
              DELIMITED,
              "",
              (out, text) -> out.bytes(text.getBytes(UTF_8)),
              in -> new String(in.bytes(), UTF_8)),
          byte[].class,
          of("bytes", DELIMITED, new byte[0], WireWriter::bytes, WireReader::bytes),
          long[].class,
          of("repeated sint64", DELIMITED, new long[0], StoredScalar::pack, StoredScalar::unpack));

  /** Enough for {@link Codec} to read the empty value of any type. */
  private static final int ZEROS = 256;

  /** A value in {@link Codec}'s encoding; see {@link Tag#buildSpecific}. */
  static StoredScalar buildSpecific(Type type) {
    ValueFormat format = ValueFormats.of(type);
    Supplier<Object> empty = () -> format.read(new WireReader(new byte[ZEROS], 0, ZEROS));
    BiConsumer<WireWriter, Object> writer =
        (out, value) -> {
          WireWriter inner = new WireWriter();
          format.write(inner, value);
          out.bytes(inner.toBytes());
        };
    Function<WireReader, Object> reader =
        in -> {
          WireReader inner = in.delimited();
          try {
            return format.read(inner);
          } catch (MalformedMessage fromAnotherBuild) {
            return empty.get();
          }
        };
    return new StoredScalar(
        "bytes /* build-specific */",
        DELIMITED,
        ValueFormat.of(Object.class, writer, reader),
        empty);
  }

  @Override
  public void write(WireWriter out, Object value) {
    format.write(out, value);
  }

  @Override
  public Object read(WireReader in) {
    return format.read(in);
  }

  @Override
  public Object absent() {
    return zero.get();
  }

  private static <T> StoredScalar of(
      String name,
      int wireType,
      T zero,
      BiConsumer<WireWriter, T> writer,
      Function<WireReader, T> reader) {
    @SuppressWarnings("unchecked") // Each T above is a final class.
    Class<T> type = (Class<T>) zero.getClass();
    return new StoredScalar(name, wireType, ValueFormat.of(type, writer, reader), () -> zero);
  }

  private static void pack(WireWriter out, long[] values) {
    WireWriter packed = new WireWriter();
    Arrays.stream(values).forEach(packed::signed);
    out.bytes(packed.toBytes());
  }

  private static long[] unpack(WireReader in) {
    LongStream.Builder values = LongStream.builder();
    for (WireReader packed = in.delimited(); packed.hasMore(); ) {
      values.add(packed.signed());
    }
    return values.build().toArray();
  }
}
