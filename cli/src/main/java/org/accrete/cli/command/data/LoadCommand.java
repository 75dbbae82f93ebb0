package org.accrete.cli.command.data;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.accrete.base.rows.RowSource;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.files.InputFiles;
import org.accrete.cli.files.ProgramFile;
import org.accrete.cli.terminal.Failure;
import org.accrete.cli.terminal.Reports;
import org.accrete.cli.terminal.Terminal;
import org.accrete.cli.terminal.Units;
import org.accrete.client.Client;
import org.accrete.client.Loader;
import org.accrete.cluster.api.ClusterStatus;
import org.accrete.cluster.api.Dataset;
import org.accrete.cluster.api.Load;
import org.accrete.language.program.Program;
import org.accrete.language.program.Relation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "load",
    description = "Load files into a data set, all or nothing.",
    footer =
        """

        Exit code 0 means that the rows are on the disks of two hosts.

        Examples:
          accrete load roads --schema paths.dl -F facts
          accrete load sky --schema lineage --from 'member=snapshots/*.hdf5'
          accrete load sky --schema lineage -F /data/snapshot-901 --append --on-nodes\
        """)
public final class LoadCommand extends Subcommand {
  @Parameters(paramLabel = "DATASET", description = "The data set's name.")
  private String dataset;

  @Option(
      names = "--schema",
      paramLabel = "PROGRAM",
      required = true,
      description = "A program whose .input relations say what to load.")
  private String schema;

  @Option(names = "--append", description = "Add rows to relations that the data set already has.")
  private boolean append;

  @Option(
      names = "--on-nodes",
      description = "Have the nodes read FACTS in parallel. They must all see it, and --allow it.")
  private boolean onNodes;

  @Mixin private InputFiles input;

  @Override
  public Integer call() throws IOException {
    ProgramFile file = ProgramFile.read(schema);
    Function<Loader, Dataset> load = onNodes ? onNodes(file) : fromHere(file);
    return report(dataset, append, load, connect(), terminal());
  }

  /** Runs a load, says what it came to, and returns the exit code. */
  static int report(
      String dataset,
      boolean append,
      Function<Loader, Dataset> load,
      Client client,
      Terminal terminal) {
    ClusterStatus cluster = client.cluster();
    long startNanos = System.nanoTime();
    Dataset loaded = load.apply(client.load(dataset, append, terminal.meter("Loading " + dataset)));
    terminal.note("Loaded in " + Units.seconds((System.nanoTime() - startNanos) / 1e9) + ".");
    Reports.weakness(cluster).ifPresent(terminal::warn);
    terminal.result(loaded, Reports.datasets(List.of(loaded)));
    return DONE;
  }

  private Function<Loader, Dataset> onNodes(ProgramFile file) {
    Path folder = input.folder();
    if (folder == null || input.amendsProgram()) {
      throw Failure.badInput(
          "--on-nodes takes only -F. Put file names and formats in the program's .input"
              + " directives.");
    }
    return loader ->
        loader.readOnNodes(new Load.ServerFiles(file.source(), folder.toAbsolutePath().toString()));
  }

  private Function<Loader, Dataset> fromHere(ProgramFile file) {
    Program program = file.program();
    if (program.inputs().isEmpty()) {
      throw Failure.badInput(schema + " has no .input, so there is nothing to load.");
    }
    List<RowSource> sources = input.open(file);
    List<Relation> missing = InputFiles.missing(program, sources);
    if (sources.isEmpty()) {
      throw Failure.badInput(
          "there is nothing to load: no "
              + String.join(", no ", missing.stream().map(input::expected).toList())
              + ".\n  Give the files' folder with -F, or name them with --from.");
    }
    missing.forEach(each ->
        terminal().note("Leaving out " + each.name() + ": there is no " + input.expected(each)));
    return loader -> loader.upload(sources);
  }
}
