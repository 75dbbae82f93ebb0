package org.accrete.cli.command.query;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options that say where a program's stored relations are. */
final class DatasetOptions {
  @Option(
      names = "--dataset",
      paramLabel = "DATASET",
      description = "Where the inputs are stored; they need no .decl or .input. May be repeated.")
  private List<String> names = new ArrayList<>();

  @Option(
      names = "--use",
      paramLabel = "RELATION=DATASET",
      description = "Choose the data set for a relation that several of them have.")
  private Map<String, String> use = new LinkedHashMap<>();

  List<String> names() {
    return names;
  }

  Map<String, String> use() {
    return use;
  }
}
