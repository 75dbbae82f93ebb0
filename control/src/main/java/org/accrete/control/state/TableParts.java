package org.accrete.control.state;

import java.util.List;
import org.accrete.core.table.Part;

/** A table's files. Only while its load is open can it gain more. */
public record TableParts(long table, List<Part> parts) implements CatalogueEntry {
  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.TABLE_PARTS, table);
  }
}
