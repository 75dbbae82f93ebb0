package org.accrete.control.state;

import java.util.List;
import java.util.Optional;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.wire.Tag;

/** Named relations, loaded or saved from queries. */
@Tag(10)
public record DatasetEntry(
    @Tag(1) String name, @Tag(2) String owner, @Tag(3) List<StoredRelation> relations)
    implements CatalogueEntry {
  /** A relation, with one table for its first load and one for each append. */
  public record StoredRelation(@Tag(1) RelationSchema schema, @Tag(2) List<Long> tables) {}

  public Optional<StoredRelation> find(String relation) {
    return relations.stream().filter(stored -> stored.schema.relation().equals(relation)).findAny();
  }

  public List<Long> tables() {
    return relations.stream().flatMap(stored -> stored.tables.stream()).toList();
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.DATASET, name);
  }
}
