package org.accrete.control.state;

import java.util.List;
import org.accrete.core.wire.Tag;

/** An index, or other table derived from {@code sources} alone, that any query may use. */
@Tag(11)
public record CachedIndex(
    @Tag(1) String name,
    @Tag(2) long table,
    @Tag(3) List<Long> sources,
    @Tag(4) boolean survivesAppends)
    implements CatalogueEntry {
  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.CACHED_INDEX, name);
  }
}
