package org.accrete.cli.command.query;

import java.io.IOException;
import org.accrete.base.query.QueryState;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.files.OutputFiles;
import org.accrete.cli.terminal.Failure;
import org.accrete.cli.terminal.Reports;
import org.accrete.client.Client;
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

  @Mixin private OutputFiles output;

  @Override
  public Integer call() throws IOException {
    Client client = connect();
    Conclusion conclusion = new Conclusion(client, terminal(), client.status(query));
    if (!conclusion.complete()) {
      QueryState state = conclusion.status().state();
      throw new Failure(
          Failure.FAILED,
          "only a complete query can be fetched. "
              + Reports.headline(conclusion.status())
              + (state.ended()
                  ? ""
                  : "\nUse `accrete wait`, or `accrete snapshot` for the rows so far."));
    }
    output.defaultToWorkingFolder();
    output.prepare(terminal());
    conclusion.write(output, OutputFiles.Content.ANSWER);
    return conclusion.report(output.printed());
  }
}
