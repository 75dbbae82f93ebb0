package org.accrete.core.wire;

import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Derives the stored type of a Java declaration. No stored type may contain itself. */
final class StoredTypes {
  private static final ClassValue<StoredType> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected StoredType computeValue(Class<?> type) {
          return resolve(type);
        }
      };

  private StoredTypes() {}

  static StoredMessage record(Class<? extends Record> type) {
    return (StoredMessage) BY_CLASS.get(type);
  }

  static String nameOf(Class<?> type) {
    Class<?> outer = type.getEnclosingClass();
    return (outer == null ? "" : nameOf(outer)) + type.getSimpleName();
  }

  static Tag tagOf(AnnotatedElement element, String name) {
    Tag tag = element.getAnnotation(Tag.class);
    if (tag == null) {
      throw new IllegalStateException(name + " is stored on disk, so it needs a @Tag");
    }
    return tag;
  }

  private static StoredType resolve(Class<?> type) {
    StoredType scalar = StoredScalar.BUILT_IN.get(MethodType.methodType(type).wrap().returnType());
    if (scalar != null) {
      return scalar;
    } else if (type.isEnum()) {
      return new StoredEnum(type);
    } else if (type.isRecord()) {
      return components(type);
    } else if (type.isSealed()) {
      return cases(type);
    }
    throw ValueFormats.unsupported(type);
  }

  private static StoredMessage components(Class<?> type) {
    List<StoredField> fields = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      Tag tag = tagOf(component, nameOf(type) + "." + component.getName());
      String name = snakeCase(component.getName());
      Type declared = component.getGenericType();
      fields.add(
          tag.buildSpecific()
              ? StoredField.single(tag.value(), name, StoredScalar.buildSpecific(declared))
              : field(tag.value(), name, declared));
    }
    RetiredTags retired = type.getAnnotation(RetiredTags.class);
    RecordAccess access = new RecordAccess(type);
    return new StoredMessage(
        nameOf(type),
        false,
        fields,
        retired == null ? List.of() : Arrays.stream(retired.value()).boxed().toList(),
        access::components,
        values -> access.construct(values.toArray()));
  }

  private static StoredMessage cases(Class<?> type) {
    List<Class<?>> cases = List.of(type.getPermittedSubclasses());
    List<StoredField> fields = new ArrayList<>();
    for (Class<?> each : cases) {
      int tag = tagOf(each, nameOf(each)).value();
      fields.add(optional(tag, snakeCase(each.getSimpleName()), "", each));
    }
    return new StoredMessage(
        nameOf(type),
        true,
        fields,
        List.of(),
        value -> cases.stream().map(each -> Optional.of(value).filter(each::isInstance)).toList(),
        values ->
            values.stream()
                .flatMap(value -> ((Optional<?>) value).stream())
                .findAny()
                .orElseThrow(() -> new MalformedMessage("a " + nameOf(type) + " is missing")));
  }

  private static StoredField field(int tag, String name, Type type) {
    if (!(type instanceof ParameterizedType generic)) {
      return StoredField.single(tag, name, BY_CLASS.get((Class<?>) type));
    }
    Type raw = generic.getRawType();
    Type first = generic.getActualTypeArguments()[0];
    if (raw.equals(Optional.class)) {
      return optional(tag, name, "optional ", first);
    } else if (raw.equals(List.class)) {
      return repeated(tag, name, first, List::copyOf);
    } else if (raw.equals(Set.class)) {
      return repeated(
          tag, name, first, all -> Collections.unmodifiableSet(new LinkedHashSet<>(all)));
    } else if (raw.equals(Map.class)) {
      return map(tag, name, first, generic.getActualTypeArguments()[1]);
    }
    throw ValueFormats.unsupported(type);
  }

  private static StoredField optional(int tag, String name, String label, Type element) {
    return new StoredField(
        tag,
        name,
        label,
        element(element),
        value -> ((Optional<?>) value).stream().toList(),
        found -> found.stream().findAny());
  }

  private static StoredField repeated(
      int tag, String name, Type element, Function<List<Object>, Object> collect) {
    return new StoredField(
        tag, name, "repeated ", element(element), value -> (Collection<?>) value, collect);
  }

  /** A list of entries, and not a {@code map} field, because the order is kept. */
  private static StoredField map(int tag, String name, Type keys, Type values) {
    StoredField key = field(1, "key", keys);
    StoredField value = field(2, "value", values);
    StoredMessage entry =
        new StoredMessage(
            describe(key) + "To" + describe(value),
            false,
            List.of(key, value),
            List.of(),
            pair -> List.of(((Map.Entry<?, ?>) pair).getKey(), ((Map.Entry<?, ?>) pair).getValue()),
            pair -> pair);
    return new StoredField(
        tag,
        name,
        "repeated ",
        entry,
        map -> ((Map<?, ?>) map).entrySet(),
        pairs -> {
          Map<Object, Object> map = new LinkedHashMap<>();
          pairs.forEach(pair -> map.put(((List<?>) pair).get(0), ((List<?>) pair).get(1)));
          return Collections.unmodifiableMap(map);
        });
  }

  /** Protocol Buffers cannot repeat a repeated field, so an inner collection is wrapped. */
  private static StoredType element(Type type) {
    if (type instanceof Class<?> plain && !plain.equals(long[].class)) {
      return BY_CLASS.get(plain);
    }
    StoredField inner = field(1, "value", type);
    return new StoredMessage(
        describe(inner), false, List.of(inner), List.of(), List::of, List::getFirst);
  }

  /** Such as {@code RepeatedSint64}. */
  private static String describe(StoredField field) {
    StringBuilder name = new StringBuilder();
    for (String word : (field.label() + field.type().name()).split(" ", -1)) {
      name.append(Character.toUpperCase(word.charAt(0))).append(word.substring(1));
    }
    return name.toString();
  }

  private static String snakeCase(String name) {
    return name.replaceAll("(?<=.)([A-Z])", "_$1").toLowerCase(Locale.ROOT);
  }
}
