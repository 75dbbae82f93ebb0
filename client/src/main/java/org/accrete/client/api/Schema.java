package org.accrete.client.api;

import java.util.List;
import java.util.stream.IntStream;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.RelationSchema;

/** A relation's name and columns. */
public record Schema(String name, List<Column> columns) {

  /** One column. */
  public record Column(String name, Type type) {}

  public static Schema of(RelationSchema schema) {
    return new Schema(
        schema.relation(),
        IntStream.range(0, schema.arity())
            .mapToObj(i -> new Column(schema.columns().get(i), schema.types().get(i)))
            .toList());
  }

  public List<Type> types() {
    return columns.stream().map(Column::type).toList();
  }

  public RelationSchema toRelationSchema() {
    return new RelationSchema(name, columns.stream().map(Column::name).toList(), types());
  }
}
