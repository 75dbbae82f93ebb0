package org.accrete.cli.command.cluster;

import java.io.IOException;
import java.util.Map;
import org.accrete.cli.command.Subcommand;
import org.accrete.client.api.AccessToken;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "revoke",
    description = "Revoke one token, or all of an analyst's. For the operator.",
    footer =
        """

        Every node refuses the token from then on. The analyst's queries and data sets stay.

        Examples:
          accrete revoke --token "$LEAKED"
          accrete revoke --analyst vera\
        """)
public final class RevokeCommand extends Subcommand {
  @Option(names = "--token", paramLabel = "TOKEN", description = "This token alone.")
  private @Nullable String token;

  @Option(
      names = "--analyst",
      paramLabel = "NAME",
      description = "Every token that this analyst has been given so far.")
  private @Nullable String analyst;

  @Override
  public Integer call() throws IOException {
    connect().revoke(new AccessToken.Revoke(token, analyst));
    return done(Map.of(), "Revoked.");
  }
}
