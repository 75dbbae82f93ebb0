package org.accrete.control.state;

import org.accrete.control.api.Timeline;
import org.accrete.core.wire.Tag;

/** A query's timeline, if it ran for long enough to have one. Nothing is decided from it. */
@Tag(31)
public record TimelineEntry(@Tag(1) long query, @Tag(2) Timeline timeline)
    implements CatalogueEntry {
  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.TIMELINE, query);
  }
}
