package org.accrete.formats.common;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.core.rows.Heading;
import org.accrete.core.rows.InputError;

/** An {@code .input} or {@code .output}: the relation, and the options given in brackets. */
public record FileDirective(Heading heading, Map<String, String> options) {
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
            .orElse(heading.columns());
    if (wanted.size() != heading.arity()) {
      throw error(
          "columns lists " + wanted.size() + " but the relation has " + heading.arity(),
          "List one for each of " + heading.columns() + ", separated by colons.");
    }
    return wanted;
  }

  /** What one of the relation's columns accepts. */
  public DeclaredColumn declared(int column) {
    if (!options.getOrDefault("unsigned", "wrap").equals("wrap")) {
      throw error("unsigned cannot be " + options.get("unsigned"), "Write wrap, or leave it out.");
    }
    return new DeclaredColumn(
        heading.types().get(column), options.containsKey("nan"), options.containsKey("unsigned"));
  }

  public InputError error(String problem, String remedy) {
    return new InputError(heading.relation(), problem, remedy);
  }
}
