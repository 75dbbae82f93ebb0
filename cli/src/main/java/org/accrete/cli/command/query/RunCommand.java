package org.accrete.cli.command.query;

import java.io.IOException;
import java.util.List;
import org.accrete.cli.command.NodeSizeOptions;
import org.accrete.cli.command.OptionConverters;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.files.InputOptions;
import org.accrete.cli.files.OutputOptions;
import org.accrete.cli.files.ProgramFile;
import org.accrete.cli.local.LocalClusterConfig;
import org.accrete.cli.local.TemporaryCluster;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.client.Client;
import org.accrete.client.api.QuerySubmission;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Diagnostic;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.core.rows.RowSource;
import org.accrete.server.StartFailure;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "run",
    description = "Run a program over files, with no cluster to set up.",
    footer =
        """

        Examples:
          accrete run paths.dl -F facts -D results
          accrete run shortest-paths -F facts --fact 'source(1)' -D -
          accrete run components -F facts -D results --nodes 4\
        """)
public final class RunCommand extends Subcommand {
  private static final String DATASET = "input";

  @Parameters(paramLabel = "PROGRAM", arity = "0..1", description = ProgramFile.HELP)
  private @Nullable String name;

  @Mixin private ProgramOptions program;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      converter = OptionConverters.Positive.class,
      description = "Use a temporary cluster of N processes, instead of this one.")
  private @Nullable Integer nodes;

  /** Soufflé's flags that change no answer, so that its users' scripts work as they are. */
  @Option(
      names = {"-c", "--compile"},
      hidden = true)
  @SuppressWarnings("UnusedVariable")
  private boolean compile;

  @Mixin private InputOptions input;
  @Mixin private OutputOptions output;
  @Mixin private QueryOptions options;
  @Mixin private NodeSizeOptions size;

  @Override
  public Integer call() throws IOException, StartFailure {
    ProgramFile file = program.read(name, new DatasetOptions(), this::connect);
    Program checked = file.program();
    program.facts().forEach(fact -> Compiler.fact(checked, fact));
    program.warn(terminal(), checked.warnings().stream().map(Diagnostic::render));
    input.defaultToWorkingFolder();
    output.defaultToWorkingFolder();
    List<RowSource> sources = input.open(file);
    for (Relation missing : InputOptions.missing(checked, sources)) {
      if (!file.options().supplied().contains(missing.name())) {
        throw CommandFailure.badInput(
            "%s: there is no such file, and the program reads %s from it.\n  Give its folder with -F, or its rows with --fact."
                .formatted(input.expected(missing), missing.name()));
      }
    }
    QuerySubmission submission =
        options.submission(
            sources.isEmpty() ? file : file.over(DATASET), program.facts(), List.of(), null);
    output.prepare(terminal());
    LocalClusterConfig.Settings settings =
        size.applyTo(LocalClusterConfig.Settings.defaultsFor(nodes == null ? 1 : nodes));
    try (TemporaryCluster cluster = new TemporaryCluster()) {
      Client client =
          nodes == null
              ? cluster.startHere(settings)
              : cluster.startProcesses(nodes, settings, terminal());
      if (!sources.isEmpty()) {
        client.load(DATASET, false, terminal().progressListener("Reading")).upload(sources);
      }
      FinishedQuery finished =
          FinishedQuery.await(client, terminal(), client.submit(submission).id());
      if (finished.complete()) {
        finished.write(output, OutputOptions.Content.OWN_ANSWER);
      }
      return finished.report(true, output.printed());
    }
  }
}
