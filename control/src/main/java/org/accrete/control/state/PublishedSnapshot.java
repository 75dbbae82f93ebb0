package org.accrete.control.state;

import java.util.Map;

/** A snapshot that was served. It keeps its tables alive while a client may be reading them. */
public record PublishedSnapshot(long query, long sequence, long atMillis, Map<String, Long> tables)
    implements CatalogueEntry {

  @Override
  public EntryKey key() {
    return new EntryKey(EntryKind.PUBLISHED_SNAPSHOT, query, Long.toString(sequence));
  }
}
