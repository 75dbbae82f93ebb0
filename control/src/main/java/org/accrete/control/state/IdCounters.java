package org.accrete.control.state;

import org.accrete.core.wire.Tag;

/**
 * The lowest ids not yet issued. A stage or a load takes its first table's id as its own.
 *
 * @param lastVersion the highest version that any change has been given
 */
@Tag(2)
public record IdCounters(@Tag(1) long nextTable, @Tag(2) long nextQuery, @Tag(3) long lastVersion)
    implements CatalogueEntry {
  static final IdCounters FIRST = new IdCounters(1, 1, 0);

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.COUNTERS, 0);
  }
}
