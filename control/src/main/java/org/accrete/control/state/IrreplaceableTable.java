package org.accrete.control.state;

import org.accrete.core.wire.Tag;

/**
 * Says that a table is of a data set or an answer, so that its partitions' cold replicas keep it
 * too. It stays for as long as the table does.
 */
@Tag(50)
public record IrreplaceableTable(@Tag(1) long table) implements CatalogueEntry {
  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.IRREPLACEABLE, table);
  }
}
