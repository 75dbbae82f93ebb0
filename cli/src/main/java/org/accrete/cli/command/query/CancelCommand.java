package org.accrete.cli.command.query;

import java.io.IOException;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.terminal.TextReports;
import org.accrete.client.api.QueryStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "cancel",
    description = "Stop a query, unless it has already ended.",
    footer = "%nExample:%n  accrete cancel 7")
public final class CancelCommand extends Subcommand {
  @Parameters(paramLabel = "ID", description = QUERY_ID)
  private String query;

  @Override
  public Integer call() throws IOException {
    QueryStatus status = connect().cancel(query);
    return done(status, TextReports.query(status));
  }
}
