package org.accrete.cli.command.data;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.accrete.cli.command.OptionConverters;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.files.OutputOptions;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.TextTable;
import org.accrete.cli.terminal.Units;
import org.accrete.client.Client;
import org.accrete.core.rows.RowSource;
import org.accrete.workloads.GeneratorKind;
import org.accrete.workloads.GeneratorSpec;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "generate",
    description = "Make synthetic data, as files or on the workers straight into a data set.",
    footer =
        """

        Examples:
          accrete generate universe --seed 1 --rows 100M --dataset sky
          accrete generate graph --seed 2 --rows 10M --hub 1000000 -D facts
        """)
public final class GenerateCommand extends Subcommand {
  private enum Format {
    FACTS,
    PARQUET
  }

  @Parameters(paramLabel = "KIND", description = "One of those below.")
  private String kind;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The same seed gives the same rows. Default: 1.")
  private long seed = 1;

  @Option(
      names = "--rows",
      paramLabel = "N",
      converter = OptionConverters.Count.class,
      description = "Roughly how many, such as 100M. Default: 1M.")
  private long rows = 1_000_000;

  @Option(
      names = "--dataset",
      paramLabel = "DATASET",
      description = "Make the rows in this data set.")
  private @Nullable String dataset;

  @Option(names = "--append", description = "Add to the data set's relations.")
  private boolean append;

  @Option(
      names = {"-D", "--output-dir"},
      paramLabel = "FACTS",
      description = "Write NAME.facts files here instead.")
  private @Nullable Path folder;

  @Option(
      names = "--format",
      paramLabel = "facts|parquet",
      description = "The format of those files, and their extension. Default: facts.")
  private Format format = Format.FACTS;

  @Mixin private ClusteringOption clustering;

  @Override
  public Integer call() throws IOException {
    Map<String, String> options = new LinkedHashMap<>();
    for (OptionSpec given : spec().commandLine().getParseResult().matchedOptions()) {
      if (given.userObject() instanceof org.accrete.workloads.GeneratorOption option) {
        options.put(option.name(), given.getValue());
      }
    }
    GeneratorSpec spec = new GeneratorSpec(kind, seed, rows, options);
    List<RowSource> sources = spec.sources();
    if (dataset != null && folder == null) {
      Client client = connect();
      String name = dataset;
      return LoadCommand.report(
          name,
          progress -> clustering.apply(client.load(name, append, progress)).generate(spec),
          client,
          terminal());
    }
    if (folder == null || dataset != null) {
      throw CommandFailure.badInput(
          "say where the rows should go: either --dataset DATASET or -D FACTS.");
    }
    Files.createDirectories(folder);
    Map<String, Long> written = new LinkedHashMap<>();
    TextTable text = new TextTable();
    for (RowSource source : sources) {
      Path file =
          folder.resolve(source.schema().relation() + "." + format.name().toLowerCase(Locale.ROOT));
      long count =
          OutputOptions.write(source, file, terminal().progressListener("Writing " + file));
      written.put(file.toString(), count);
      text.row(file, Units.plural(count, "row"));
    }
    return done(Map.of("files", written), text.toString());
  }

  /** Gives the command each generator's options, and lists the generators in its help. */
  public static void addKinds(CommandSpec command) {
    TextTable kinds = new TextTable();
    for (GeneratorKind kind : GeneratorKind.values()) {
      kinds.row("", kind.label(), kind.summary());
      for (org.accrete.workloads.GeneratorOption option : kind.options()) {
        if (command.findOption(option.name()) == null) {
          command.addOption(
              OptionSpec.builder("--" + option.name())
                  .type(String.class)
                  .paramLabel("VALUE")
                  .userObject(option)
                  .description(option.description() + " (default: " + option.fallback() + ")")
                  .build());
        }
      }
    }
    command.usageMessage().footerHeading("%nKinds:%n" + kinds);
  }
}
