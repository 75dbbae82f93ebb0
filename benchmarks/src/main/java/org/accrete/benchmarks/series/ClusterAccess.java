package org.accrete.benchmarks.series;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.accrete.cli.command.ClusterLocation;
import org.accrete.cli.local.ClusterFolder;
import org.accrete.cli.local.UserHome;
import org.accrete.client.Client;
import org.accrete.client.HttpTransport;
import org.accrete.server.security.Credentials;
import org.accrete.server.security.Tls;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that lead to a running cluster. */
final class ClusterAccess {
  @Option(
      names = "--cluster",
      paramLabel = "DIR-or-ADDRESSES",
      description = "The HOST:PORT of some nodes, with commas between them.")
  private @Nullable String cluster;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "The folder that `accrete init` made. Default: as for `accrete`.")
  private @Nullable Path credentials;

  /** As the operator, or as {@code accrete} would if no credentials are given. */
  Client connect() throws IOException {
    return credentials == null
        ? ClusterLocation.of(cluster).connect()
        : connect(new Credentials(credentials).operatorToken());
  }

  Client connect(String token) throws IOException {
    ClusterLocation where = ClusterLocation.of(cluster);
    Path folder =
        credentials != null
            ? credentials
            : where.folder().map(ClusterFolder::credentials).orElseGet(UserHome::credentials);
    HttpTransport transport =
        new HttpTransport(
            token,
            where.tls()
                ? Optional.of(Tls.forClient(new Credentials(folder).certificate()))
                : Optional.empty());
    return new Client(transport, where.addresses(), Client.DEFAULT_TIMEOUT);
  }
}
