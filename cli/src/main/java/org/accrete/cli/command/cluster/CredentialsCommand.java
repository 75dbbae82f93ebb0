package org.accrete.cli.command.cluster;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import org.accrete.cli.command.Subcommand;
import org.accrete.server.security.Credentials;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "credentials",
    description = "Make the secrets and the certificate for a cluster of real machines.",
    footer =
        """

        Copy the folder to every node, and give it to `node --credentials`. Analysts need only its
        cluster.pem, and a token.

        Example:
          accrete credentials /etc/accrete/credentials\
        """)
public final class CredentialsCommand extends Subcommand {
  @Parameters(paramLabel = "DIR", description = "Credentials that are already there are kept.")
  private Path folder;

  @Override
  public Integer call() throws IOException {
    Credentials credentials = create(folder, true);
    return done(
        Map.of(
            "credentials", folder.toString(), "certificate", credentials.certificate().toString()),
        "The credentials are in %s. Keep them secret, except for %s."
            .formatted(folder, credentials.certificate()));
  }

  /** Several nodes may be starting at once, and must all end up with the same. */
  static Credentials create(Path folder, boolean tls) throws IOException {
    Path lock = Files.createDirectories(folder).resolve(".lock");
    try (FileChannel channel =
        FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      channel.lock();
      return tls ? Credentials.createWithTls(folder) : Credentials.create(folder);
    }
  }
}
