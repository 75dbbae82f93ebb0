package org.accrete.control.state;

import org.accrete.core.wire.Tag;

/** Names an {@link CatalogueEntry}: by a number, a name, or both. */
public record EntryKey(@Tag(1) EntryKind kind, @Tag(2) long number, @Tag(3) String name)
    implements Comparable<EntryKey> {
  static EntryKey of(EntryKind kind, long number) {
    return new EntryKey(kind, number, "");
  }

  static EntryKey of(EntryKind kind, String name) {
    return new EntryKey(kind, 0, name);
  }

  @Override
  public int compareTo(EntryKey other) {
    int order =
        kind != other.kind ? kind.compareTo(other.kind) : Long.compare(number, other.number);
    return order != 0 ? order : name.compareTo(other.name);
  }
}
