package org.accrete.core.wire;

import java.util.Collection;
import java.util.List;
import java.util.function.Function;

/**
 * One numbered field of a {@link StoredMessage}.
 *
 * @param label {@code "optional "}, {@code "repeated "} or nothing
 * @param toOccurrences turns the Java value into the values that are written under this tag
 * @param fromOccurrences the reverse
 */
record StoredField(
    int tag,
    String name,
    String label,
    StoredType type,
    Function<Object, Collection<?>> toOccurrences,
    Function<List<Object>, Object> fromOccurrences) {

  /** A field with exactly one value. */
  static StoredField single(int tag, String name, StoredType type) {
    return new StoredField(
        tag, name, "", type, List::of, found -> found.isEmpty() ? type.absent() : found.getLast());
  }

  String definition() {
    return "%s%s %s = %d;".formatted(label, type.name(), name, tag);
  }
}
