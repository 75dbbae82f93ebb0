package org.accrete.cli.command.query;

import java.io.IOException;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.client.Client;
import org.accrete.client.api.WhyReply;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "why",
    description = "Show how a query derived a fact, or what kept each rule from deriving it.",
    footer =
        """

        The exit code is 1 if the fact does not hold. The rules are evaluated again, so the query's
        data sets must be as it read them.

        Example:
          accrete why 7 'ancestor(7, 42)'\
        """)
public final class WhyCommand extends Subcommand {
  @Parameters(index = "0", paramLabel = "ID", description = QUERY_ID)
  private String query;

  @Parameters(
      index = "1",
      paramLabel = "FACT",
      description = "A row of an output, or of any relation that an output depends on.")
  private String fact;

  @Option(names = "--all", description = "Print every step of a long derivation.")
  private boolean unfolded;

  @Override
  public Integer call() throws IOException {
    Client client = connect();
    WhyReply reply =
        client.why(query, fact, unfolded, next -> FinishedQuery.follow(client, terminal(), next));
    terminal().result(reply, reply.text());
    return reply.holds() ? DONE : CommandFailure.FAILED;
  }
}
