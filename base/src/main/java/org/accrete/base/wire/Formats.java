package org.accrete.base.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.List;
import java.util.Map;

/** Finds the format of a declared type, once for each class. */
final class Formats {
  private static final Map<Class<?>, Format> SCALARS =
      Map.of(
          Boolean.class,
          Format.of(Boolean.class, (out, on) -> out.unsigned(on ? 1 : 0), in -> in.choice(2) == 1),
          Byte.class,
          Format.of(Byte.class, (out, value) -> out.signed(value), in -> (byte) in.signed()),
          Short.class,
          Format.of(Short.class, (out, value) -> out.signed(value), in -> (short) in.signed()),
          Character.class,
          Format.of(Character.class, (out, value) -> out.signed(value), in -> (char) in.signed()),
          Integer.class,
          Format.of(Integer.class, (out, value) -> out.signed(value), in -> (int) in.signed()),
          Long.class,
          Format.of(Long.class, Output::signed, Input::signed),
          Float.class,
          Format.of(
              Float.class,
              (out, value) -> out.signed(Float.floatToRawIntBits(value)),
              in -> Float.intBitsToFloat((int) in.signed())),
          Double.class,
          Format.of(
              Double.class,
              (out, value) -> out.unsigned(Long.reverse(Double.doubleToRawLongBits(value))),
              in -> Double.longBitsToDouble(Long.reverse(in.unsigned()))),
          String.class,
          Format.of(
              String.class,
              (out, text) -> out.bytes(text.getBytes(UTF_8)),
              in -> new String(in.bytes(), UTF_8)),
          byte[].class,
          Format.of(byte[].class, Output::bytes, Input::bytes));

  private static final ClassValue<Format> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected Format computeValue(Class<?> type) {
          return resolve(type);
        }
      };

  private Formats() {}

  static Format of(Type type) {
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

  private static Format resolve(Class<?> type) {
    Format scalar = SCALARS.get(MethodType.methodType(type).wrap().returnType());
    if (scalar != null) {
      return scalar;
    } else if (type.isArray()) {
      return ContainerFormats.array(type.getComponentType());
    } else if (type.isEnum()) {
      Object[] constants = type.getEnumConstants();
      return Format.of(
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

  private static Format oneOf(List<Class<?>> cases) {
    return Format.of(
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
