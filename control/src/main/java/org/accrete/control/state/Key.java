package org.accrete.control.state;

/** Names an {@link Entry}: by a number, a name, or both. */
public record Key(Kind kind, long number, String name) implements Comparable<Key> {
  static Key of(Kind kind, long number) {
    return new Key(kind, number, "");
  }

  static Key of(Kind kind, String name) {
    return new Key(kind, 0, name);
  }

  @Override
  public int compareTo(Key other) {
    int order =
        kind != other.kind ? kind.compareTo(other.kind) : Long.compare(number, other.number);
    return order != 0 ? order : name.compareTo(other.name);
  }
}
