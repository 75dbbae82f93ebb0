package org.accrete.cli.command.query;

import java.io.IOException;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.terminal.TextReports;
import org.accrete.client.api.QueryStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "status",
    description = "Show how a query is doing.",
    footer = "%nExample:%n  accrete status 7 --json")
public final class StatusCommand extends Subcommand {
  @Parameters(paramLabel = "ID", description = QUERY_ID)
  private String query;

  @Override
  public Integer call() throws IOException {
    QueryStatus status = connect().status(query);
    return done(status, TextReports.query(status));
  }
}
