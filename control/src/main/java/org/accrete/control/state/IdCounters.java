package org.accrete.control.state;

/** The lowest ids not yet issued. A stage or a load takes its first table's id as its own. */
public record IdCounters(long nextTable, long nextQuery) implements CatalogueEntry {
  static final IdCounters FIRST = new IdCounters(1, 1);

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.COUNTERS, 0);
  }
}
