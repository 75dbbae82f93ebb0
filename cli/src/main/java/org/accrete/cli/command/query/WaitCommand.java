package org.accrete.cli.command.query;

import java.io.IOException;
import org.accrete.cli.command.Subcommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "wait",
    description = "Wait for a query to end. The exit code is 0 only if it is complete.",
    footer = "%nExample:%n  accrete wait 7 && accrete fetch 7 -D results")
public final class WaitCommand extends Subcommand {
  @Parameters(paramLabel = "ID", description = QUERY_ID)
  private String query;

  @Override
  public Integer call() throws IOException {
    return FinishedQuery.follow(connect(), terminal(), query).report(false);
  }
}
