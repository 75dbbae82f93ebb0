package org.accrete.control.state;

import java.util.List;

/** An index, or other table derived from {@code sources} alone, that any query may use. */
public record CachedIndex(String name, long table, List<Long> sources) implements CatalogueEntry {
  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.CACHED_INDEX, name);
  }
}
