package org.accrete.control.state;

import java.util.Map;

/** A snapshot that was served. It keeps its tables alive while a client may be reading them. */
public record Shown(long query, long sequence, long atMillis, Map<String, Long> tables)
    implements Entry {

  @Override
  public Key key() {
    return new Key(Kind.SHOWN, query, Long.toString(sequence));
  }
}
