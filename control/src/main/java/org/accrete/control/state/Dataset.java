package org.accrete.control.state;

import java.util.List;
import java.util.Optional;
import org.accrete.base.rows.Heading;

/** Named relations, loaded or saved from queries. */
public record Dataset(String name, String owner, List<Stored> relations) implements Entry {
  /** A relation, with one table for its first load and one for each append. */
  public record Stored(Heading heading, List<Long> tables) {}

  public Optional<Stored> find(String relation) {
    return relations.stream()
        .filter(stored -> stored.heading.relation().equals(relation))
        .findAny();
  }

  public List<Long> tables() {
    return relations.stream().flatMap(stored -> stored.tables.stream()).toList();
  }

  @Override
  public Key key() {
    return Key.of(Kind.DATASET, name);
  }
}
