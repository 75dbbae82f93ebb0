package org.accrete.core.wire;

import java.lang.reflect.Array;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Formats that are a count followed by so many elements. */
final class ContainerFormats {
  private ContainerFormats() {}

  static ValueFormat of(ParameterizedType type) {
    Type raw = type.getRawType();
    ValueFormat first = ValueFormats.of(type.getActualTypeArguments()[0]);
    if (raw.equals(List.class)) {
      return collection(first, List::copyOf);
    } else if (raw.equals(Set.class)) {
      return collection(first, all -> Collections.unmodifiableSet(new LinkedHashSet<>(all)));
    } else if (raw.equals(Optional.class)) {
      return optional(first);
    } else if (raw.equals(Map.class)) {
      return map(first, ValueFormats.of(type.getActualTypeArguments()[1]));
    }
    throw ValueFormats.unsupported(type);
  }

  static ValueFormat array(Class<?> elementType) {
    ValueFormat element = ValueFormats.of(elementType);
    return ValueFormat.of(
        Object.class,
        (out, array) -> {
          int length = Array.getLength(array);
          out.unsigned(length);
          for (int i = 0; i < length; i++) {
            if (array instanceof long[] longs) {
              out.signed(longs[i]);
            } else {
              element.write(out, Array.get(array, i));
            }
          }
        },
        in -> {
          int length = in.count();
          Object array = Array.newInstance(elementType, length);
          for (int i = 0; i < length; i++) {
            if (array instanceof long[] longs) {
              longs[i] = in.signed();
            } else {
              Array.set(array, i, element.read(in));
            }
          }
          return array;
        });
  }

  private static ValueFormat collection(
      ValueFormat element, Function<List<Object>, Object> finish) {
    return ValueFormat.of(
        Object.class,
        (out, value) -> {
          Collection<?> elements = (Collection<?>) value;
          out.unsigned(elements.size());
          elements.forEach(each -> element.write(out, each));
        },
        in -> {
          int count = in.count();
          List<Object> elements = new ArrayList<>(count);
          for (int i = 0; i < count; i++) {
            elements.add(element.read(in));
          }
          return finish.apply(elements);
        });
  }

  private static ValueFormat optional(ValueFormat element) {
    return ValueFormat.of(
        Object.class,
        (out, value) -> {
          Optional<?> optional = (Optional<?>) value;
          out.unsigned(optional.isPresent() ? 1 : 0);
          optional.ifPresent(present -> element.write(out, present));
        },
        in -> in.choice(2) == 1 ? Optional.of(element.read(in)) : Optional.empty());
  }

  private static ValueFormat map(ValueFormat keys, ValueFormat values) {
    return ValueFormat.of(
        Object.class,
        (out, value) -> {
          Map<?, ?> entries = (Map<?, ?>) value;
          out.unsigned(entries.size());
          entries.forEach((key, each) -> {
            keys.write(out, key);
            values.write(out, each);
          });
        },
        in -> {
          Map<Object, Object> entries = new LinkedHashMap<>();
          for (int left = in.count(); left > 0; left--) {
            entries.put(keys.read(in), values.read(in));
          }
          return Collections.unmodifiableMap(entries);
        });
  }
}
