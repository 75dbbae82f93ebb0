package org.accrete.cli.local;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.accrete.cli.files.Folders;
import org.accrete.cli.terminal.Terminal;
import org.accrete.client.Client;
import org.accrete.client.ClientTransport;
import org.accrete.server.NodeProcess;
import org.accrete.server.StartFailure;

/** A cluster for one command. It leaves nothing behind, even after Ctrl-C. */
public final class TemporaryCluster implements Closeable {
  private final Path folder = Files.createTempDirectory("accrete-");
  private final Deque<Closeable> cleanUps = new ArrayDeque<>();

  public TemporaryCluster() throws IOException {
    cleanUps.push(PortRegistry::forgetDeletedClusters);
    cleanUps.push(() -> Folders.delete(folder));
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /** Starts one node inside this process, with no sockets. */
  public Client startHere(LocalClusterConfig.Settings settings) throws StartFailure {
    NodeProcess node = NodeProcess.embedded(folder, settings.threads(), settings.memoryBytes());
    onClose(node::close);
    ClientTransport direct =
        (_, request, _) -> node.answer(request.method(), request.target(), request.body());
    // No other node could answer instead, so there is no point in giving up on a slow one.
    return new Client(direct, List.of("this process"), Duration.ofDays(1));
  }

  public Client startProcesses(int nodes, LocalClusterConfig.Settings settings, Terminal terminal)
      throws IOException {
    LocalCluster cluster = processes();
    cluster.create(nodes, settings);
    onClose(cluster::stop);
    cluster.start(terminal);
    return cluster.folder().connect(Client.DEFAULT_TIMEOUT);
  }

  /** What {@link #startProcesses} starts, for whoever would restart one of them. */
  public LocalCluster processes() throws IOException {
    return new LocalCluster(folder, true);
  }

  /** A new folder that is deleted with the cluster. */
  public Path scratch() throws IOException {
    return Files.createTempDirectory(folder, "scratch");
  }

  @Override
  public synchronized void close() {
    try {
      while (!cleanUps.isEmpty()) {
        cleanUps.pop().close();
      }
    } catch (IOException | RuntimeException e) {
      System.err.println("warning: could not clean up " + folder + ": " + e.getMessage());
    }
  }

  private synchronized void onClose(Closeable cleanUp) {
    cleanUps.push(cleanUp);
  }
}
