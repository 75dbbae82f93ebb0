package org.accrete.cli.command.data;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.files.InputOptions;
import org.accrete.cli.files.ProgramFile;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.Terminal;
import org.accrete.cli.terminal.TextReports;
import org.accrete.cli.terminal.Units;
import org.accrete.client.Client;
import org.accrete.client.Loader;
import org.accrete.client.ProgressListener;
import org.accrete.client.api.ClusterStatus;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.LoadApi;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.core.rows.RowSource;
import org.jspecify.annotations.Nullable;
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
          accrete load box --simulation /data/run/output --snapshots 50-99
          accrete load box --simulation /data/run/output --snapshots 53 --replace
          accrete load box --simulation /data/run/output --append --fields Subhalo/SubhaloSpin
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
      description = "A program whose .input relations say what to load.")
  private @Nullable String schema;

  @Option(
      names = "-e",
      paramLabel = "TEXT",
      description = "The schema itself, in place of --schema.")
  private List<String> lines = new ArrayList<>();

  @Option(
      names = "--append",
      description =
          "Add rows to relations that the data set already has. Of a simulation, add the snapshots"
              + " and the --fields that it lacks.")
  private boolean append;

  @Option(
      names = "--replace",
      description =
          "Replace the relations of the same names. Of a simulation, replace only the snapshots"
              + " that are loaded.")
  private boolean replace;

  // The rows no longer pass through the client: 2.2 GB of text took 8 to 12 s on small machines,
  // but the gain over an upload was not measured. Off by default because every node must see the
  // same files. Turn it on for large input on a shared file system. See journal/runs/scale-runs.md
  // and
  // journal/decisions/copies-of-input.md.
  @Option(
      names = "--on-nodes",
      description = "Have the nodes read FACTS in parallel. They must all see it, and --allow it.")
  private boolean onNodes;

  @Option(
      names = "--on-each-node",
      description = "Like --on-nodes, but each node has different files in FACTS, on its own disk.")
  private boolean onEachNode;

  @Mixin private ClusteringOption clustering;
  @Mixin private InputOptions input;
  @Mixin private SimulationOptions simulation;

  @Override
  public Integer call() throws IOException {
    boolean hasSchema = schema != null || !lines.isEmpty();
    if (simulation.given() ? hasSchema || input.given() : !hasSchema) {
      throw CommandFailure.badInput(
          "say what to load: either --simulation FOLDER, or --schema PROGRAM with its files.");
    }
    if (append && replace) {
      throw CommandFailure.badInput("give either --append or --replace.");
    }
    if (onEachNode && (onNodes || !hasSchema)) {
      throw CommandFailure.badInput("--on-each-node cannot go with --on-nodes or --simulation.");
    }
    if (!hasSchema) {
      return loadSimulation(connect());
    }
    ProgramFile file = ProgramFile.read(schema, lines);
    Function<Loader, DatasetInfo> load = onNodes || onEachNode ? onNodes(file) : fromHere(file);
    Client client = connect();
    Optional<DatasetInfo> existing = replace ? find(client) : Optional.empty();
    return report(
        dataset,
        progress -> load.apply(loader(client, append, existing, progress)),
        client,
        terminal());
  }

  private Optional<DatasetInfo> find(Client client) {
    return client.datasets().stream().filter(each -> each.name().equals(dataset)).findAny();
  }

  private Loader loader(
      Client client, boolean appends, Optional<DatasetInfo> existing, ProgressListener progress) {
    return clustering.apply(
        replace
            ? client.replace(dataset, existing.map(DatasetInfo::version), progress)
            : client.load(dataset, appends, progress));
  }

  /** Runs a load, says what it came to, and returns the exit code. */
  static int report(
      String dataset,
      Function<ProgressListener, DatasetInfo> load,
      Client client,
      Terminal terminal) {
    ClusterStatus cluster = client.cluster();
    long startNanos = System.nanoTime();
    DatasetInfo loaded = load.apply(terminal.progressListener("Loading " + dataset));
    // An append that finds nothing new makes no load, and so has no cost.
    String cost = loaded.cpuSeconds() == null ? "" : ": " + TextReports.cost(loaded);
    terminal.note(
        "Loaded in " + Units.seconds((System.nanoTime() - startNanos) / 1e9) + cost + ".");
    Optional.ofNullable(cluster.redundancyWarning()).ifPresent(terminal::warn);
    Optional.ofNullable(loaded.simulation()).stream()
        .flatMap(run -> DescribeCommand.partialFields(run).stream())
        .forEach(line -> terminal.note("Not loaded: " + line + "."));
    terminal.result(loaded, TextReports.datasets(List.of(loaded)));
    return DONE;
  }

  private int loadSimulation(Client client) {
    Optional<DatasetInfo> existing = append || replace ? find(client) : Optional.empty();
    LoadApi.Simulation request = simulation.request(existing, replace, client);
    List<Integer> loaded =
        Objects.requireNonNull(request.skipSnapshots()).stream()
            .filter(number -> !replace || !request.chosen().contains(number))
            .toList();
    if (!loaded.isEmpty()) {
      terminal()
          .note(
              "Keeping the "
                  + Units.plural(loaded.size(), "snapshot")
                  + " that "
                  + dataset
                  + " has.");
    }
    return report(
        dataset,
        progress ->
            SimulationOptions.load(
                    loader(client, existing.isPresent(), existing, progress),
                    request,
                    onNodes,
                    terminal())
                .orElseGet(() -> {
                  terminal()
                      .note(
                          Objects.requireNonNull(request.fields()).isEmpty()
                              ? "There are no new snapshots."
                              : "There are no new snapshots or fields.");
                  return existing.orElseThrow();
                }),
        client,
        terminal());
  }

  private Function<Loader, DatasetInfo> onNodes(ProgramFile file) {
    Path folder = input.folder();
    if (folder == null || input.overridesDirectives()) {
      throw CommandFailure.badInput(
          (onEachNode ? "--on-each-node" : "--on-nodes")
              + " takes only -F. Put file names and formats in the program's .input directives.");
    }
    var files = new LoadApi.ServerFiles(file.source(), folder.toAbsolutePath().toString());
    Consumer<String> leftOut =
        relation -> terminal().warn("Leaving out " + relation + ": the nodes have no file for it");
    return loader ->
        onEachNode ? loader.readOnEachNode(files, leftOut) : loader.readOnNodes(files, leftOut);
  }

  private Function<Loader, DatasetInfo> fromHere(ProgramFile file) {
    Program program = file.program();
    if (program.inputs().isEmpty()) {
      throw CommandFailure.badInput(
          file.source().name() + " has no .input, so there is nothing to load.");
    }
    List<RowSource> sources = input.openToStore(file);
    List<Relation> missing = InputOptions.missing(program, sources);
    if (sources.isEmpty()) {
      throw CommandFailure.badInput(
          "there is nothing to load: no "
              + String.join(", no ", missing.stream().map(input::expected).toList())
              + ".\n  Give the files' folder with -F, or name them with --from.");
    }
    missing.forEach(each ->
        terminal().warn("Leaving out " + each.name() + ": there is no " + input.expected(each)));
    return loader -> loader.upload(sources);
  }
}
