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
import org.accrete.cli.terminal.Failure;
import org.accrete.client.Client;
import org.accrete.client.HttpTransport;
import org.accrete.cluster.api.Json;
import org.accrete.cluster.security.Credentials;
import org.accrete.cluster.security.Tls;

/**
 * Where a local cluster keeps things. A node's own folder holds only what a machine's disk would,
 * so wiping it is the same as replacing that disk.
 */
public record ClusterFolder(Path path) {
  public boolean exists() {
    return Files.isRegularFile(layoutFile());
  }

  public Layout layout() throws IOException {
    if (!exists()) {
      throw new Failure(
          Failure.UNAVAILABLE,
          "there is no cluster in %s. Start one with: accrete cluster start --dir %s --nodes 4"
              .formatted(path, path));
    }
    try {
      return Json.decode(Layout.class, Files.readAllBytes(layoutFile()));
    } catch (IllegalArgumentException e) {
      throw Failure.badInput(layoutFile() + " is damaged, and must be mended: " + e.getMessage());
    }
  }

  public Path credentials() {
    return path.resolve("credentials");
  }

  /** A client with the operator's token. */
  public Client connect(Duration patience) throws IOException {
    return connect(new Credentials(credentials()).operatorToken(), patience);
  }

  public Client connect(String token, Duration patience) throws IOException {
    Layout layout = layout();
    Credentials credentials = new Credentials(credentials());
    HttpTransport transport =
        new HttpTransport(
            token,
            layout.settings().tls()
                ? Optional.of(Tls.forClient(credentials.certificate()))
                : Optional.empty());
    return new Client(transport, layout.addresses(), patience);
  }

  /** Waits for any other command that is starting or stopping this cluster. Close it to let go. */
  FileChannel lock() throws IOException {
    FileChannel channel = FileChannel.open(path.resolve("lock"), CREATE, WRITE);
    channel.lock();
    return channel;
  }

  void save(Layout layout) throws IOException {
    Path draft = path.resolve("cluster.json.new");
    Files.write(draft, Json.encode(layout), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    Files.move(draft, layoutFile(), StandardCopyOption.ATOMIC_MOVE);
  }

  Path data(Layout.Node node) {
    return path.resolve(node.name());
  }

  Path log(Layout.Node node) {
    return path.resolve("logs").resolve(node.name() + ".log");
  }

  Path pidFile(Layout.Node node) {
    return path.resolve("pids").resolve(node.name());
  }

  private Path layoutFile() {
    return path.resolve("cluster.json");
  }
}
