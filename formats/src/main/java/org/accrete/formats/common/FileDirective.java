package org.accrete.formats.common;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;

/** An {@code .input} or {@code .output}: the relation, and the options given in brackets. */
public record FileDirective(RelationSchema schema, Map<String, String> options) {
  /** An option that tells a reader that its rows' positions are used. Users do not give it. */
  public static final String NUMBERED = "numbered";

  /** Another such option, which names a column that is read only for its missing values. */
  public static final String DISCARDED = "discarded";

  public Optional<String> option(String name) {
    return Optional.ofNullable(options.get(name));
  }

  public boolean flag(String name, boolean fallback) {
    return switch (options.getOrDefault(name, String.valueOf(fallback))) {
      case "true" -> true;
      case "false" -> false;
      default -> throw error(name + " cannot be " + options.get(name), "Write true or false.");
    };
  }

  /** What the file calls each of the relation's columns: their own names, unless told otherwise. */
  public List<String> wantedColumns() {
    List<String> wanted =
        option("columns")
            .map(list -> Arrays.stream(list.split("[:,]", -1)).map(String::strip).toList())
            .orElse(schema.columns());
    if (wanted.size() != schema.arity()) {
      throw error(
          "columns lists " + wanted.size() + " but the relation has " + schema.arity(),
          "List one for each of " + schema.columns() + ", separated by colons.");
    }
    return wanted;
  }

  /** What one of the relation's columns accepts. */
  public DeclaredColumn declared(int column) {
    if (!options.getOrDefault("unsigned", "wrap").equals("wrap")) {
      throw error("unsigned cannot be " + options.get("unsigned"), "Write wrap, or leave it out.");
    }
    return new DeclaredColumn(
        schema.types().get(column),
        option("nan"),
        options.containsKey("unsigned"),
        schema.columns().get(column).equals(options.get(DISCARDED)));
  }

  /**
   * The types of the rows that a reader gives. Rows that are to be skipped must still be counted,
   * so they are marked by NaN in one more column.
   */
  public List<Type> readTypes() {
    return option("nan").equals(DeclaredColumn.SKIP)
        ? Stream.concat(schema.types().stream(), Stream.of(Type.FLOAT)).toList()
        : schema.types();
  }

  public InputError error(String problem, String remedy) {
    return new InputError(schema.relation(), problem, remedy);
  }
}
