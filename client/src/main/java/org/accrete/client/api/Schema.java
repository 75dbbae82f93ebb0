package org.accrete.client.api;

import java.util.List;
import java.util.stream.IntStream;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.Heading;

/** A relation's name and columns. */
public record Schema(String name, List<Column> columns) {

  /** One column. */
  public record Column(String name, Type type) {}

  public static Schema of(Heading heading) {
    return new Schema(
        heading.relation(),
        IntStream.range(0, heading.arity())
            .mapToObj(i -> new Column(heading.columns().get(i), heading.types().get(i)))
            .toList());
  }

  public List<Type> types() {
    return columns.stream().map(Column::type).toList();
  }

  public Heading heading() {
    return new Heading(name, columns.stream().map(Column::name).toList(), types());
  }
}
