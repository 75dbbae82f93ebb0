package org.accrete.control.state;

import java.util.List;
import org.accrete.control.api.QueryRequest;
import org.accrete.core.wire.Tag;

/**
 * How the relations of one save were made. It is an entry of its own because a program and its
 * facts may take megabytes, and a {@link DatasetEntry} is logged whole at every append.
 *
 * @param version that of the save, which each of its relations has as {@code created}
 * @param request with the program and its facts
 * @param inputs the stored relations that the query read
 */
@Tag(20)
public record Recipe(@Tag(1) long version, @Tag(2) QueryRequest request, @Tag(3) List<Input> inputs)
    implements CatalogueEntry {
  /** A stored relation, at the version that a query read. */
  public record Input(@Tag(1) String dataset, @Tag(2) String relation, @Tag(3) long version) {}

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.RECIPE, version);
  }
}
