package org.accrete.cli.command.query;

import java.io.IOException;
import java.util.List;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.terminal.TextReports;
import org.accrete.client.api.QueryStatus;
import picocli.CommandLine.Command;

@Command(
    name = "queries",
    description = "List the queries, newest first.",
    footer = "%nExample:%n  accrete queries --json")
public final class QueriesCommand extends Subcommand {
  @Override
  public Integer call() throws IOException {
    List<QueryStatus> queries = connect().queries();
    return done(new QueryStatus.Listing(queries), TextReports.queries(queries));
  }
}
