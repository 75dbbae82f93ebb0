package org.accrete.cluster.api;

import java.util.List;
import org.accrete.base.columns.Type;

/** A relation's name and columns. */
public record Relation(String name, List<Column> columns) {

  /** One column. */
  public record Column(String name, Type type) {}

  public List<Type> types() {
    return columns.stream().map(Column::type).toList();
  }
}
