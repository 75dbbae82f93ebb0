package org.accrete.control.state;

/** The lowest ids not yet issued. A stage or a load takes its first table's id as its own. */
public record Counters(long nextTable, long nextQuery) implements Entry {
  static final Counters FIRST = new Counters(1, 1);

  @Override
  public Key key() {
    return Key.of(Kind.COUNTERS, 0);
  }
}
