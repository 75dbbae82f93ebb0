package org.accrete.cli.local;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.accrete.cli.terminal.CommandFailure;

/**
 * The ports of this user's local clusters. Each is a link, in the {@link UserHome} folder, to its
 * cluster's folder. That keeps a stopped cluster's ports from being given to a new one, and lets a
 * command that was given only an address find the token.
 */
public final class PortRegistry {
  /** Below those that systems lend to outgoing connections, so still free at a restart. */
  private static final int FIRST = 20_000;

  private static final int LAST = 32_000;
  private static final int MOST_TRIES = 100_000;

  private PortRegistry() {}

  /** Chooses free ports, which are the cluster's until its folder is deleted. */
  public static List<Integer> reserve(int count, Path cluster) {
    forgetDeletedClusters();
    List<Integer> ports = new ArrayList<>();
    for (int tries = 0; ports.size() < count; tries++) {
      if (tries == MOST_TRIES) {
        throw CommandFailure.badInput(
            "there are not " + count + " free ports. Ask for fewer nodes.");
      }
      int port = ThreadLocalRandom.current().nextInt(FIRST, LAST);
      if (!ports.contains(port) && isFree(port) && claim(port, cluster)) {
        ports.add(port);
      }
    }
    return ports.stream().sorted().toList();
  }

  static boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException inUse) {
      return false;
    }
  }

  /** The folder of the local cluster that has this port. */
  static Optional<Path> owner(int port) {
    try {
      return Optional.of(links().resolve(Integer.toString(port)).toRealPath());
    } catch (IOException noOwner) {
      return Optional.empty();
    }
  }

  static void forgetDeletedClusters() {
    try (Stream<Path> links = Files.list(links())) {
      for (Path link : links.filter(Files::notExists).toList()) {
        Files.deleteIfExists(link);
      }
    } catch (IOException noLinks) {
      // The links are a convenience, and a cluster works without them.
    }
  }

  private static boolean claim(int port, Path cluster) {
    try {
      Path folder = Files.createDirectories(links());
      Files.createSymbolicLink(folder.resolve(Integer.toString(port)), cluster);
      return true;
    } catch (FileAlreadyExistsException taken) {
      return false;
    } catch (IOException readOnlyHome) {
      return true;
    }
  }

  /** The folder that holds the links. */
  public static Path links() {
    return UserHome.folder().resolve("ports");
  }
}
