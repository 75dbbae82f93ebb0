package org.accrete.cli.command.query;

import java.io.IOException;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.files.InputOptions;
import org.accrete.cli.files.OutputOptions;
import org.accrete.cli.files.ProgramFile;
import org.accrete.cli.terminal.TextReports;
import org.accrete.client.Client;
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
          accrete query trees.dl --dataset sky --save-as trees --detach
          accrete query paths.dl --dataset roads -F seeds --time-limit 10m -D results\
        """)
public final class QueryCommand extends Subcommand {
  @Parameters(paramLabel = "PROGRAM", description = ProgramFile.HELP)
  private String name;

  @Option(names = "--dataset", paramLabel = "DATASET", description = "Where the inputs are loaded.")
  private @Nullable String dataset;

  @Option(names = "--save-as", paramLabel = "NAME", description = "Keep the outputs as a data set.")
  private @Nullable String saveAs;

  @Option(names = "--detach", description = "Print the status and return at once.")
  private boolean detach;

  @Mixin private InputOptions input;
  @Mixin private OutputOptions output;
  @Mixin private QueryOptions options;

  @Override
  public Integer call() throws IOException {
    ProgramFile file = ProgramFile.read(name);

    QuerySubmission submission = options.submission(file, input.open(file), dataset, saveAs);
    output.prepare(terminal());
    Client client = connect();
    QueryStatus submitted = client.submit(submission);
    String fetch = "accrete fetch " + submitted.id() + " -D OUT";
    if (detach) {
      terminal()
          .note("Follow it with `accrete wait " + submitted.id() + "`, then `" + fetch + "`.");
      return done(submitted, TextReports.query(submitted));
    }
    terminal().note("Submitted query " + submitted.id() + ".");
    FinishedQuery finished = FinishedQuery.await(client, terminal(), submitted.id());
    if (finished.complete()) {
      if (output.wanted()) {
        finished.write(output, OutputOptions.Content.OWN_ANSWER);
      } else if (saveAs == null && !finished.status().outputs().isEmpty()) {
        terminal().note("For the rows: " + fetch);
      }
      finished.explainEmptiness(file, submission);
    }
    return finished.report(output.printed());
  }
}
