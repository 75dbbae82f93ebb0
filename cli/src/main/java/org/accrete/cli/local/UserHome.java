package org.accrete.cli.local;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.accrete.server.security.OwnerOnly;

/** What Accrete keeps for a user rather than for a cluster, in {@code ~/.accrete}. */
public final class UserHome {
  private static final Pattern LOOPBACK =
      Pattern.compile("(?:127\\.[0-9.]+|localhost|\\[::1\\]):([0-9]{1,5})");

  private static final String CREDENTIALS = "ACCRETE_CREDENTIALS";

  private static final int PROBE_MILLIS = 1000;

  private UserHome() {}

  static Path folder() {
    String home =
        Objects.requireNonNullElse(System.getenv("HOME"), System.getProperty("user.home"));
    return Path.of(home, ".accrete");
  }

  /** The history holds programs and facts, so its folder is closed to other users. */
  public static Path shellHistory() throws IOException {
    return OwnerOnly.folder(folder()).resolve("history");
  }

  /** Holds the credentials and logs of clusters that last for one Slurm job. */
  public static Path jobs() {
    return folder().resolve("jobs");
  }

  /** Holds how far this user has seen each cluster get. The Python client shares it. */
  public static Path seenPositions() {
    return folder().resolve("seen");
  }

  /** Holds the console of each release that this user has opened. The Python client shares it. */
  public static Path consoles() throws IOException {
    return OwnerOnly.folder(OwnerOnly.folder(folder()).resolve("console"));
  }

  public static Path signInPage() {
    return folder().resolve("sign-in.html");
  }

  public static boolean isLoopback(String address) {
    return LOOPBACK.matcher(address).matches();
  }

  /** The local cluster that a client means by these addresses. */
  public static Optional<ClusterFolder> clusterAt(List<String> addresses) {
    return clusterAt(addresses, _ -> addresses.stream().noneMatch(UserHome::isListenedOn));
  }

  /**
   * Other clusters may take the ports of one that is stopped. So that counts only if it has all of
   * the addresses and no credentials are named. If there are default ones, it must be plausible.
   */
  private static Optional<ClusterFolder> clusterAt(
      List<String> addresses, Predicate<ClusterFolder> isPlausible) {
    List<Optional<ClusterFolder>> owners = addresses.stream().map(UserHome::ownerOf).toList();
    boolean needNotRun =
        System.getenv(CREDENTIALS) == null && owners.stream().distinct().count() == 1;
    Predicate<ClusterFolder> mayBeStopped =
        folder -> needNotRun && (Files.notExists(credentials()) || isPlausible.test(folder));
    return owners.stream()
        .flatMap(Optional::stream)
        .distinct()
        .filter(folder -> folder.isRunning() || mayBeStopped.test(folder))
        .findFirst();
  }

  private static Optional<ClusterFolder> ownerOf(String address) {
    return Optional.of(LOOPBACK.matcher(address))
        .filter(Matcher::matches)
        .flatMap(port -> PortRegistry.owner(Integer.parseInt(port.group(1))))
        .map(ClusterFolder::new)
        .filter(ClusterFolder::exists);
  }

  private static boolean isListenedOn(String address) {
    try (Socket socket = new Socket()) {
      URI uri = URI.create("//" + address);
      socket.connect(new InetSocketAddress(uri.getHost(), uri.getPort()), PROBE_MILLIS);
      return true;
    } catch (IOException | IllegalArgumentException nobody) {
      return false;
    }
  }

  /** The credentials for a cluster that is not local, when the command line names none. */
  public static Path credentials() {
    String chosen = System.getenv(CREDENTIALS);
    return chosen != null ? Path.of(chosen) : folder().resolve("credentials");
  }

  /** The credentials for the node that has this folder, when the command line names none. */
  public static Path credentialsFor(Path data, List<String> coordinators) {
    return clusterAt(coordinators, local -> local.holds(data))
        .filter(_ -> System.getenv(CREDENTIALS) == null)
        .map(ClusterFolder::credentials)
        .orElseGet(UserHome::credentials);
  }
}
