package org.accrete.cli.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Optional;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.client.Client;
import org.accrete.client.HttpTransport;
import org.accrete.client.api.Json;
import org.accrete.server.security.Credentials;
import org.accrete.server.security.Tls;

/**
 * Where a local cluster keeps things. A node's own folder holds only what a machine's disk would,
 * so wiping it is the same as replacing that disk.
 */
public record ClusterFolder(Path path) {
  public boolean exists() {
    return Files.isRegularFile(layoutFile());
  }

  public LocalClusterConfig config() throws IOException {
    if (!exists()) {
      throw new CommandFailure(
          CommandFailure.UNAVAILABLE,
          "there is no cluster in %s. Start one with: accrete cluster start --dir %s --nodes 4"
              .formatted(path, path));
    }
    try {
      return Json.decode(LocalClusterConfig.class, Files.readAllBytes(layoutFile()));
    } catch (IllegalArgumentException e) {
      throw CommandFailure.badInput(
          layoutFile() + " is damaged, and must be mended: " + e.getMessage());
    }
  }

  /** Whether any of its nodes has a process. */
  boolean isRunning() {
    try {
      return config().nodes().stream()
          .anyMatch(node -> new NodeLauncher(this, node).find().isPresent());
    } catch (IOException unreadable) {
      return false;
    }
  }

  /** Whether that is the folder of one of its nodes, which may be a link or not yet exist. */
  boolean holds(Path data) {
    return isAt(data.resolve("..")) || isAt(data.toAbsolutePath().normalize().resolveSibling("."));
  }

  private boolean isAt(Path other) {
    try {
      return Files.isSameFile(path, other);
    } catch (IOException missing) {
      return false;
    }
  }

  public Path credentials() {
    return path.resolve("credentials");
  }

  /** A client with the operator's token. */
  public Client connect(Duration timeout) throws IOException {
    return connect(new Credentials(credentials()).operatorToken(), timeout);
  }

  public Client connect(String token, Duration timeout) throws IOException {
    LocalClusterConfig config = config();
    Credentials credentials = new Credentials(credentials());
    HttpTransport transport =
        new HttpTransport(
            token,
            config.settings().tls()
                ? Optional.of(Tls.forClient(credentials.certificate()))
                : Optional.empty());
    return new Client(transport, config.addresses(), timeout);
  }

  /** Waits for any other command that is starting or stopping this cluster. Close it to let go. */
  FileChannel lock() throws IOException {
    FileChannel channel = FileChannel.open(path.resolve("lock"), CREATE, WRITE);
    channel.lock();
    return channel;
  }

  void save(LocalClusterConfig config) throws IOException {
    Path draft = path.resolve("cluster.json.new");
    Files.write(draft, Json.encode(config), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    Files.move(draft, layoutFile(), StandardCopyOption.ATOMIC_MOVE);
  }

  Path data(LocalClusterConfig.Node node) {
    return path.resolve(node.name());
  }

  Path logs() {
    return path.resolve("logs");
  }

  Path log(LocalClusterConfig.Node node) {
    return logs().resolve(node.name() + ".log");
  }

  Path pidFile(LocalClusterConfig.Node node) {
    return pids().resolve(node.name());
  }

  /** Notes whose the process ids are, and forgets those that were copied from another folder. */
  void claimPids() throws IOException {
    if (hasCopiedPids()) {
      for (LocalClusterConfig.Node node : config().nodes()) {
        Files.deleteIfExists(pidFile(node));
      }
    }
    Files.createDirectories(pids());
    Files.writeString(pidsOwnerFile(), path.toRealPath().toString());
  }

  /** A copy of a running cluster's folder must not take the original's processes for its own. */
  boolean hasCopiedPids() throws IOException {
    if (Files.notExists(pidsOwnerFile())) {
      return false;
    }
    Path owner = path.resolve(Files.readString(pidsOwnerFile()));
    return Files.exists(owner) && !Files.isSameFile(owner, path);
  }

  private Path pids() {
    return path.resolve("pids");
  }

  private Path pidsOwnerFile() {
    return path.resolve("pids.owner");
  }

  private Path layoutFile() {
    return path.resolve("cluster.json");
  }
}
