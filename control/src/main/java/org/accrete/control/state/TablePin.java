package org.accrete.control.state;

import java.util.List;
import org.accrete.core.wire.Tag;

/**
 * Keeps the segments that a client is reading by their parts' names, though a {@link Rewrite}
 * replaces them. It does not keep those of a relation that is dropped.
 */
@Tag(81)
public record TablePin(@Tag(1) String name, @Tag(2) List<Long> tables, @Tag(3) long untilMillis)
    implements CatalogueEntry {
  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.PIN, name);
  }
}
