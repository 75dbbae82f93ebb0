package org.accrete.control.state;

import java.util.Comparator;
import java.util.List;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;
import org.accrete.core.wire.Tag;

/**
 * So many of the tasks of one partition of a {@link PassEntry} are done, and durable in these
 * files. They are its slices, until the last task leaves the partition's own.
 */
@Tag(83)
public record MadePart(
    @Tag(1) long table,
    @Tag(2) int partition,
    @Tag(3) List<Part> parts,
    @Tag(4) Statistics statistics,
    @Tag(5) int tasks)
    implements CatalogueEntry {
  @Override
  public long heapBytes() {
    return (1L + parts.size()) * TableParts.HEAP_BYTES_EACH + statistics.heapBytes();
  }

  @Override
  public EntryKey key() {
    return keyOf(table, partition);
  }

  /** In the order of their partitions. */
  public static List<MadePart> inOrder(List<MadePart> made) {
    return made.stream().sorted(Comparator.comparingInt(MadePart::partition)).toList();
  }

  public static EntryKey keyOf(long table, int partition) {
    return new EntryKey(EntryKind.MADE_PART, table, Integer.toString(partition));
  }
}
