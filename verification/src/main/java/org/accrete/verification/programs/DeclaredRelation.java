package org.accrete.verification.programs;

import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import org.accrete.core.columns.Type;

/** A relation that a random program declares. */
record DeclaredRelation(String name, List<Type> types, Mark mark) {
  /** What is written before the last column. */
  enum Mark {
    NONE,
    MIN,
    MAX,
    UNION,
    COUNT
  }

  /** Whether this column's value can be replaced by a better one while the relation grows. */
  boolean improves(int column) {
    return column == types.size() - 1 && mark != Mark.NONE && mark != Mark.UNION;
  }

  /** The type that a rule body sees. */
  Type readType(int column) {
    return mark == Mark.COUNT && improves(column) ? Type.NUMBER : types.get(column);
  }

  String declaration() {
    StringJoiner columns = new StringJoiner(", ", ".decl " + name + "(", ")");
    for (int column = 0; column < types.size(); column++) {
      String prefix = column == types.size() - 1 && mark != Mark.NONE ? keyword(mark) + " " : "";
      columns.add(prefix + "c" + column + ": " + keyword(types.get(column)));
    }
    return columns.toString();
  }

  static String keyword(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
