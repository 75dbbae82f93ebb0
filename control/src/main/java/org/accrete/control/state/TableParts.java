package org.accrete.control.state;

import java.util.List;
import org.accrete.core.table.Part;
import org.accrete.core.wire.Tag;

/** A table's files. Only while its load is open can it gain more. */
@Tag(5)
public record TableParts(@Tag(1) long table, @Tag(2) List<Part> parts) implements CatalogueEntry {
  /** Roughly what a part or a table takes on a node's heap, in the catalogue and the manifest. */
  static final int HEAP_BYTES_EACH = 100;

  @Override
  public long heapBytes() {
    return (1L + parts.size()) * HEAP_BYTES_EACH;
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.TABLE_PARTS, table);
  }
}
