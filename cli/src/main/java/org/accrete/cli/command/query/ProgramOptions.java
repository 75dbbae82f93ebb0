package org.accrete.cli.command.query;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.cli.command.ClientSupplier;
import org.accrete.cli.files.ProgramFile;
import org.accrete.cli.terminal.Terminal;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.link.LinkOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that complete a program: its text, parameters, facts and outputs. */
final class ProgramOptions {
  @Option(names = "-e", paramLabel = "TEXT", description = ProgramFile.TEXT_HELP)
  private List<String> lines = new ArrayList<>();

  @Option(
      names = "--param",
      paramLabel = "NAME=VALUE",
      description = "Set a parameter that the program declares with .param.")
  private Map<String, String> parameters = new LinkedHashMap<>();

  @Option(
      names = "--fact",
      paramLabel = "FACT",
      description =
          "A row for this query alone, such as 'galaxy(42)'. Such rows take the place of the loaded"
              + " ones.")
  private List<String> facts = new ArrayList<>();

  @Option(
      names = "--only",
      paramLabel = "RELATION",
      split = ",",
      description = "Write these relations, which need not be outputs, and no others.")
  private List<String> only = new ArrayList<>();

  @Option(
      names = {"-w", "--no-warn"},
      description = "Show no warnings.")
  private boolean noWarnings;

  /** The program that was named, or else the text that was given. */
  ProgramFile read(@Nullable String name, DatasetOptions datasets, ClientSupplier cluster) {
    Set<String> supplied = facts.stream().map(Compiler::relationOf).collect(Collectors.toSet());
    return ProgramFile.read(name, lines)
        .with(
            new LinkOptions(parameters, only, supplied, datasets.names(), datasets.use()),
            cluster::relationsOf);
  }

  boolean hasText() {
    return !lines.isEmpty();
  }

  List<String> facts() {
    return facts;
  }

  void writeOnly(String relation) {
    only = List.of(relation);
  }

  void warn(Terminal terminal, Stream<String> warnings) {
    if (!noWarnings) {
      warnings.forEach(terminal::warn);
    }
  }
}
