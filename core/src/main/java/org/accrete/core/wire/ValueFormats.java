package org.accrete.core.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.List;
import java.util.Map;

/** Finds the format of a declared type, once for each class. */
final class ValueFormats {
  private static final Map<Class<?>, ValueFormat> SCALARS =
      Map.of(
          Boolean.class,
          ValueFormat.of(
              Boolean.class, (out, on) -> out.unsigned(on ? 1 : 0), in -> in.choice(2) == 1),
          Byte.class,
          ValueFormat.of(Byte.class, (out, value) -> out.signed(value), in -> (byte) in.signed()),
          Short.class,
          ValueFormat.of(Short.class, (out, value) -> out.signed(value), in -> (short) in.signed()),
          Character.class,
          ValueFormat.of(
              Character.class, (out, value) -> out.signed(value), in -> (char) in.signed()),
          Integer.class,
          ValueFormat.of(Integer.class, (out, value) -> out.signed(value), in -> (int) in.signed()),
          Long.class,
          ValueFormat.of(Long.class, WireWriter::signed, WireReader::signed),
          Float.class,
          ValueFormat.of(
              Float.class,
              (out, value) -> out.signed(Float.floatToRawIntBits(value)),
              in -> Float.intBitsToFloat((int) in.signed())),
          Double.class,
          ValueFormat.of(
              Double.class,
              (out, value) -> out.unsigned(Long.reverse(Double.doubleToRawLongBits(value))),
              in -> Double.longBitsToDouble(Long.reverse(in.unsigned()))),
          String.class,
          ValueFormat.of(
              String.class,
              (out, text) -> out.bytes(text.getBytes(UTF_8)),
              in -> new String(in.bytes(), UTF_8)),
          byte[].class,
          ValueFormat.of(byte[].class, WireWriter::bytes, WireReader::bytes));

  private static final ClassValue<ValueFormat> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected ValueFormat computeValue(Class<?> type) {
          return resolve(type);
        }
      };

  private ValueFormats() {}

  static ValueFormat of(Type type) {
    return switch (type) {
      case Class<?> plain -> BY_CLASS.get(plain);
      case WildcardType wildcard -> of(wildcard.getUpperBounds()[0]);
      case ParameterizedType generic -> ContainerFormats.of(generic);
      default -> throw unsupported(type);
    };
  }

  /** A mistake in our declarations, never in the bytes. */
  static IllegalStateException unsupported(Type type) {
    return new IllegalStateException(type.getTypeName() + " has no encoding; see Codec");
  }

  private static ValueFormat resolve(Class<?> type) {
    ValueFormat scalar = SCALARS.get(MethodType.methodType(type).wrap().returnType());
    if (scalar != null) {
      return scalar;
    } else if (type.isArray()) {
      return ContainerFormats.array(type.getComponentType());
    } else if (type.isEnum()) {
      Object[] constants = type.getEnumConstants();
      return ValueFormat.of(
          Object.class,
          (out, value) -> out.unsigned(((Enum<?>) value).ordinal()),
          in -> constants[in.choice(constants.length)]);
    } else if (type.isRecord()) {
      return new RecordFormat(type);
    } else if (type.isSealed()) {
      return oneOf(List.of(type.getPermittedSubclasses()));
    }
    throw unsupported(type);
  }

  private static ValueFormat oneOf(List<Class<?>> cases) {
    return ValueFormat.of(
        Object.class,
        (out, value) -> {
          int index = 0;
          while (!cases.get(index).isInstance(value)) {
            index++;
          }
          out.unsigned(index);
          of(cases.get(index)).write(out, value);
        },
        in -> of(cases.get(in.choice(cases.size()))).read(in));
  }
}
