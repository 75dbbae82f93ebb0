package org.accrete.core.rows;

import java.util.Collections;
import java.util.List;
import org.accrete.core.columns.Type;
import org.accrete.core.wire.Tag;

/** A relation's name, and the names and types of its columns. */
public record RelationSchema(
    @Tag(1) String relation, @Tag(2) List<String> columns, @Tag(3) List<Type> types) {
  public RelationSchema {
    if (columns.size() != types.size()) {
      throw new IllegalArgumentException(relation + " needs one type for each of " + columns);
    }
  }

  /** A relation whose columns all hold numbers. */
  public static RelationSchema ofNumbers(String relation, String... columns) {
    return new RelationSchema(
        relation, List.of(columns), Collections.nCopies(columns.length, Type.NUMBER));
  }

  public int arity() {
    return types.size();
  }
}
