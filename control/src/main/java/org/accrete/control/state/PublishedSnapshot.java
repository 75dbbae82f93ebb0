package org.accrete.control.state;

import java.util.Map;
import org.accrete.core.wire.Tag;

/**
 * A snapshot that was served. It keeps its tables alive while a client may be reading them.
 *
 * @param analyst who asked for it
 */
@Tag(17)
public record PublishedSnapshot(
    @Tag(1) long query,
    @Tag(2) long sequence,
    @Tag(3) long atMillis,
    @Tag(4) Map<String, Long> tables,
    @Tag(5) String analyst)
    implements CatalogueEntry {

  @Override
  public EntryKey key() {
    return new EntryKey(EntryKind.PUBLISHED_SNAPSHOT, query, Long.toString(sequence));
  }
}
