package org.accrete.cli.command.query;

import java.io.IOException;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.files.OutputOptions;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.TextReports;
import org.accrete.client.Client;
import org.accrete.core.query.QueryState;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "fetch",
    description = "Write a complete query's outputs to files.",
    footer =
        "%nExamples:%n  accrete fetch 7 -D results%n  accrete fetch 7 -D results --format parquet")
public final class FetchCommand extends Subcommand {
  @Parameters(paramLabel = "ID", description = QUERY_ID)
  private String query;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    Client client = connect();
    FinishedQuery finished = new FinishedQuery(client, terminal(), client.status(query));
    if (!finished.status().hasAnswer()) {
      QueryState state = finished.status().state();
      throw new CommandFailure(
          CommandFailure.FAILED,
          "only a complete query can be fetched. "
              + TextReports.headline(finished.status())
              + (state.ended()
                  ? ""
                  : "\nUse `accrete wait`, or `accrete snapshot` for the rows so far."));
    }
    output.defaultToWorkingFolder();
    output.prepare(terminal());
    finished.write(output, OutputOptions.Content.ANSWER);
    return finished.reportAnswer(output.printed(), output.printed());
  }
}
