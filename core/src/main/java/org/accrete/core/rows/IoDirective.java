package org.accrete.core.rows;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Where and how an {@code .input} or {@code .output} relation is read or written.
 *
 * @param filename as given, or else {@code NAME.facts} or {@code NAME.csv}
 * @param parameters every parameter as written, in order, such as {@code IO} and {@code rfc4180}
 */
public record IoDirective(String filename, Map<String, String> parameters) {
  public static final String SNAPSHOTS_OF = "snapshots_of";

  /** The options of an input that can be read from a file. */
  public static final List<String> FILE_INPUT_OPTIONS =
      List.of(
          "IO",
          "filename",
          "format",
          "columns",
          "delimiter",
          "headers",
          "comment",
          "rfc4180",
          "group",
          "nan",
          "default",
          "default_always",
          "unsigned",
          "compress",
          "dataset",
          "relation");

  /** Whether the rows come from a stored relation, and never from a file. */
  public boolean namesDataset() {
    return parameters.containsKey("dataset");
  }

  /** The input whose simulation's snapshots are the rows, which then never come from a file. */
  public Optional<String> snapshotsOf() {
    return Optional.ofNullable(parameters.get(SNAPSHOTS_OF));
  }

  /** Whether an output's rows must be kept in the order in which its pages number them. */
  public boolean hasOrder() {
    return parameters.containsKey("order");
  }

  /** Those of a relation's inputs that files are read for. A file may stand in for a data set. */
  public static List<IoDirective> ofFiles(List<IoDirective> inputs) {
    List<IoDirective> ofFiles = inputs.stream().filter(each -> !each.namesDataset()).toList();
    return ofFiles.isEmpty() ? inputs.subList(0, 1) : ofFiles;
  }
}
