package org.accrete.cli.command.cluster;

import java.io.IOException;
import org.accrete.cli.command.OptionConverters;
import org.accrete.cli.command.Subcommand;
import org.accrete.client.api.AccessToken;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    description = "Make an analyst's token. For the operator.",
    footer =
        """

        The analyst sets ACCRETE_TOKEN to it, and can then cancel and drop only their own work.

        Examples:
          accrete token vera --days 365
          accrete token prometheus --monitoring\
        """)
public final class TokenCommand extends Subcommand {
  @Parameters(
      paramLabel = "ANALYST",
      description = "The name that their work goes by. `operator` makes another operator's token.")
  private String analyst;

  @Option(
      names = "--days",
      paramLabel = "N",
      converter = OptionConverters.Positive.class,
      description = "Default: it never expires.")
  private @Nullable Integer days;

  @Option(names = "--monitoring", description = "For Prometheus: it reads only /metrics.")
  private boolean monitoring;

  @Override
  public Integer call() throws IOException {
    AccessToken token = connect().token(new AccessToken.Request(analyst, days, monitoring));
    return done(token, token.token());
  }
}
