package org.accrete.cli.command.query;

import java.io.IOException;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.files.InputOptions;
import org.accrete.cli.files.OutputOptions;
import org.accrete.cli.files.ProgramFile;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.TextReports;
import org.accrete.client.Client;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.QueryStatus;
import org.accrete.client.api.QuerySubmission;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "query",
    description = "Run a program on a cluster, and wait for its answer.",
    footer =
        """

        The query goes on if this command is interrupted: `wait` picks it up again.

        Examples:
          accrete query lineage --dataset sky --fact 'galaxy(42)' -D results
          accrete query trees.dl --dataset sky --save-as trees --replace --detach
          accrete query -e '?- halo(id: h, mass: m), m > 1e12.' --dataset sky --dataset trees
          accrete query paths.dl --dataset roads -F seeds --time-limit 10m -D results\
        """)
public final class QueryCommand extends Subcommand {
  @Parameters(paramLabel = "PROGRAM", arity = "0..1", description = ProgramFile.HELP)
  private @Nullable String name;

  @Mixin private ProgramOptions program;
  @Mixin private DatasetOptions datasets;

  @Option(names = "--save-as", paramLabel = "NAME", description = "Keep the outputs as a data set.")
  private @Nullable String saveAs;

  @Option(
      names = "--replace",
      description =
          "With --save-as: take the place of its relations of the same names, all at once.")
  private boolean replace;

  @Option(names = "--detach", description = "Print the status and return at once.")
  private boolean detach;

  @Mixin private InputOptions input;
  @Mixin private OutputOptions output;
  @Mixin private QueryOptions options;

  @Override
  public Integer call() throws IOException {
    if (replace && saveAs == null) {
      throw CommandFailure.badInput("--replace goes with --save-as NAME.");
    }
    ProgramFile file = program.read(name, datasets, this::connect);
    QueryOptions.Save save = saveAs == null ? null : new QueryOptions.Save(saveAs, replace);
    QuerySubmission submission =
        input.readToKeep(file, rows -> options.submission(file, program.facts(), rows, save));
    output.prepare(terminal());
    Client client = connect();
    QueryStatus submitted = client.submit(submission);
    program.warn(terminal(), submitted.warnings().stream().map(ErrorResponse.Diagnostic::text));
    String fetch = "accrete fetch " + submitted.id() + " -D OUT";
    if (detach) {
      terminal()
          .note("Follow it with `accrete wait " + submitted.id() + "`, then `" + fetch + "`.");
      return done(submitted, TextReports.query(submitted));
    }
    terminal().note("Submitted query " + submitted.id() + ".");
    FinishedQuery finished = FinishedQuery.follow(client, terminal(), submitted.id());
    if (finished.status().hasAnswer()) {
      if (output.wanted()) {
        finished.write(output, OutputOptions.Content.OWN_ANSWER);
      } else if (saveAs == null && !finished.status().outputs().isEmpty()) {
        if (program.hasText() && !terminal().json()) {
          finished.preview(RowPreview.USUAL_ROWS);
        }
        terminal().note("For the rows: " + fetch);
      }
    }
    return finished.report(output.printed(), output.printed());
  }
}
