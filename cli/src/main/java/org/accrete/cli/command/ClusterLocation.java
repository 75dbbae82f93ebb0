package org.accrete.cli.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.accrete.cli.local.ClusterFolder;
import org.accrete.cli.local.UserHome;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.Units;
import org.accrete.client.Client;
import org.accrete.client.ClientTransport;
import org.accrete.client.HttpTransport;
import org.accrete.client.PositionMemory;
import org.accrete.server.security.Credentials;
import org.accrete.server.security.Tls;
import org.jspecify.annotations.Nullable;

/**
 * What {@code --cluster} leads to.
 *
 * @param folder present for a local cluster, even one that was named by an address
 */
public record ClusterLocation(List<String> addresses, boolean tls, Optional<ClusterFolder> folder) {
  public static final Pattern ADDRESS =
      Pattern.compile("([A-Za-z0-9.-]+|\\[[0-9A-Fa-f:]+\\]):([0-5]?[0-9]{1,4}|6[0-5][0-9]{3})");

  public static ClusterLocation of(@Nullable String cluster) throws IOException {
    if (cluster == null || cluster.isBlank()) {
      throw CommandFailure.badInput(
          "which cluster? Give --cluster DIR-or-ADDRESSES, or set ACCRETE_CLUSTER.\n"
              + "To start one: accrete cluster start --dir DIR --nodes 4");
    }
    List<String> addresses =
        Stream.of(cluster.split(","))
            .map(each -> each.strip().replaceAll("^https?://|/.*", ""))
            .toList();
    if (Files.isDirectory(Path.of(cluster))
        || !addresses.stream().allMatch(ADDRESS.asMatchPredicate())) {
      ClusterFolder folder = new ClusterFolder(Path.of(cluster));
      return new ClusterLocation(
          folder.config().addresses(), folder.config().settings().tls(), Optional.of(folder));
    }
    Optional<ClusterFolder> local = UserHome.clusterAt(addresses);
    boolean tls =
        cluster.contains("://")
            ? cluster.startsWith("https://")
            : local.isPresent()
                ? local.get().config().settings().tls()
                : !addresses.stream().allMatch(UserHome::isLoopback) || hasCertificate();
    return new ClusterLocation(addresses, tls, local);
  }

  public Client connect() throws IOException {
    Credentials credentials =
        new Credentials(folder.map(ClusterFolder::credentials).orElseGet(UserHome::credentials));
    return new Client(transport(credentials), addresses, timeout());
  }

  private ClientTransport transport(Credentials credentials) throws IOException {
    String token = token(credentials);
    return new HttpTransport(
        token,
        tls ? Optional.of(trust(credentials)) : Optional.empty(),
        PositionMemory.in(UserHome.seenPositions(), token));
  }

  /** Whoever has one never tries plain text, which anybody on a dead node's port could answer. */
  private static boolean hasCertificate() {
    Path certificate = certificate(new Credentials(UserHome.credentials()));
    return Files.isRegularFile(certificate);
  }

  /** With no token at all, the cluster is still asked: it may be down, or say how to get one. */
  private static String token(Credentials credentials) throws IOException {
    String given = System.getenv("ACCRETE_TOKEN");
    return given != null ? given.strip() : credentials.exist() ? credentials.operatorToken() : "";
  }

  private static Path certificate(Credentials credentials) {
    String given = System.getenv("ACCRETE_CERTIFICATE");
    return given != null ? Path.of(given) : credentials.certificate();
  }

  private static SSLContext trust(Credentials credentials) throws IOException {
    Path certificate = certificate(credentials);
    if (!Files.isReadable(certificate)) {
      throw new CommandFailure(
          CommandFailure.UNAVAILABLE,
          "cannot reach the cluster without its certificate, which is not at "
              + certificate
              + "\nAsk its operator for cluster.pem, and set ACCRETE_CERTIFICATE to that file.");
    }
    return Tls.forClient(certificate);
  }

  private static Duration timeout() {
    String given = System.getenv("ACCRETE_PATIENCE");
    try {
      return given == null ? Client.DEFAULT_TIMEOUT : Units.parseTime(given);
    } catch (IllegalArgumentException e) {
      throw CommandFailure.badInput("ACCRETE_PATIENCE: " + e.getMessage());
    }
  }
}
