package org.accrete.control.state;

import org.accrete.core.wire.Tag;

/** The number of partitions that the operator chose. Without one, it follows the cluster's size. */
@Tag(41)
public record FixedPartitions(@Tag(1) int count) implements CatalogueEntry {
  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.FIXED_PARTITIONS, 0);
  }
}
