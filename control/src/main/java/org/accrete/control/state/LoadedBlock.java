package org.accrete.control.state;

import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;
import org.accrete.core.wire.Tag;

/** A durable part of an open load. Its ordinal is the client's block number. */
@Tag(8)
public record LoadedBlock(@Tag(1) Part part, @Tag(2) Statistics statistics)
    implements CatalogueEntry {
  @Override
  public long heapBytes() {
    return TableParts.HEAP_BYTES_EACH + statistics.heapBytes();
  }

  @Override
  public EntryKey key() {
    return new EntryKey(EntryKind.BLOCK, part.table(), Integer.toString(part.ordinal()));
  }
}
