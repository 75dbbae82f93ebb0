package org.accrete.control.state;

import java.util.List;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;
import org.accrete.core.wire.Tag;

/**
 * A stored part of an open load. Its ordinal is the client's block number.
 *
 * @param holders the nodes that stored it
 */
@Tag(8)
public record LoadedBlock(
    @Tag(1) Part part, @Tag(2) Statistics statistics, @Tag(3) List<NodeId> holders)
    implements CatalogueEntry {
  public LoadedBlock with(Statistics fewer) {
    return new LoadedBlock(part, fewer, holders);
  }

  @Override
  public long heapBytes() {
    return TableParts.HEAP_BYTES_EACH + statistics.heapBytes();
  }

  @Override
  public EntryKey key() {
    return new EntryKey(EntryKind.BLOCK, part.table(), Integer.toString(part.ordinal()));
  }
}
