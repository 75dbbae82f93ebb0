package org.accrete.control.api;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.accrete.base.columns.Type;

/** A relation's name and columns. */
public record Schema(String name, List<Column> columns) {
  /** Only the type has to agree between a data set and a program. */
  public record Column(String name, Type type) {}

  public List<Type> types() {
    return columns.stream().map(Column::type).toList();
  }

  /** As it would be declared. */
  @Override
  public String toString() {
    return columns.stream()
        .map(column -> column.name() + ": " + column.type().name().toLowerCase(Locale.ROOT))
        .collect(Collectors.joining(", ", name + "(", ")"));
  }
}
