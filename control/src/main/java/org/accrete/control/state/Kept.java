package org.accrete.control.state;

import java.util.List;

/** An index, or other table derived from {@code sources} alone, that any query may use. */
public record Kept(String name, long table, List<Long> sources) implements Entry {
  @Override
  public Key key() {
    return Key.of(Kind.KEPT, name);
  }
}
