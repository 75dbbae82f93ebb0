package org.accrete.control.state;

import java.util.List;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;
import org.accrete.core.wire.Tag;

/** One partition of a {@link PassEntry}'s table is durable, in these files. */
@Tag(83)
public record MadePart(
    @Tag(1) long table,
    @Tag(2) int partition,
    @Tag(3) List<Part> parts,
    @Tag(4) Statistics statistics)
    implements CatalogueEntry {
  @Override
  public long heapBytes() {
    return (1L + parts.size()) * TableParts.HEAP_BYTES_EACH + statistics.heapBytes();
  }

  @Override
  public EntryKey key() {
    return new EntryKey(EntryKind.MADE_PART, table, Integer.toString(partition));
  }
}
