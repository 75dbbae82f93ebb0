package org.accrete.verification.faults.local;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.accrete.cli.files.Folders;
import org.accrete.cli.local.LocalCluster;
import org.accrete.client.Client;
import org.accrete.client.ClusterError;
import org.accrete.client.api.ClusterStatus;

/**
 * The coordinators are started on empty folders, as when a volume is not mounted, and are left
 * running for long enough to found a cluster, which they must not do. The other nodes and the
 * clients carry on: the nodes must delete nothing, and the clients must be told nothing that is
 * final.
 */
final class WrongStart {
  private static final Duration TIME_TO_START = Duration.ofMinutes(2);
  private static final Duration TIME_LEFT_RUNNING = Duration.ofSeconds(15);

  private WrongStart() {}

  /** Returns with the victims stopped, and their own folders back in place. */
  static void play(LocalCluster cluster, List<ClusterStatus.Member> victims)
      throws IOException, InterruptedException {
    List<ProcessBuilder> launchers = new ArrayList<>();
    for (ClusterStatus.Member victim : victims) {
      launchers.add(launcher(victim, cluster.folder().path().resolve("logs/wrong-start.log")));
    }
    ProcessSignals.kill(victims);
    for (ClusterStatus.Member victim : victims) {
      Files.move(Path.of(victim.dataDir()), aside(victim));
    }
    List<Process> wrong = new ArrayList<>();
    try {
      for (ProcessBuilder launcher : launchers) {
        wrong.add(launcher.start());
      }
      for (ClusterStatus.Member victim : victims) {
        awaitListening(victim);
      }
      requireNoCluster(cluster.folder().connect(TIME_LEFT_RUNNING));
    } finally {
      wrong.forEach(process -> process.destroyForcibly().onExit().join());
    }
    for (ClusterStatus.Member victim : victims) {
      Folders.delete(Path.of(victim.dataDir()));
      Files.move(aside(victim), Path.of(victim.dataDir()));
    }
  }

  /** The node's own command, except that it does not wait for the nodes that will stay out. */
  private static ProcessBuilder launcher(ClusterStatus.Member node, Path log) throws IOException {
    String command = Files.readString(Path.of("/proc", Long.toString(node.pid()), "cmdline"));
    return new ProcessBuilder(
            Stream.of(command.split("\0"))
                .filter(word -> !word.startsWith("--expect-nodes"))
                .toList())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
  }

  private static void awaitListening(ClusterStatus.Member node) throws InterruptedException {
    URI address = URI.create("tcp://" + node.id());
    long deadline = System.nanoTime() + TIME_TO_START.toNanos();
    while (true) {
      try (Socket _ = new Socket(address.getHost(), address.getPort())) {
        return;
      } catch (IOException notYet) {
        if (System.nanoTime() - deadline > 0) {
          throw new IllegalStateException(node.id() + " did not start on an empty folder", notYet);
        }
        Thread.sleep(100);
      }
    }
  }

  private static void requireNoCluster(Client operator) {
    try {
      throw new IllegalStateException("cluster " + operator.cluster().clusterId() + " answered");
    } catch (ClusterError noLeader) {
      // The client has asked for all of its time.
    }
  }

  private static Path aside(ClusterStatus.Member node) {
    return Path.of(node.dataDir() + ".unmounted");
  }
}
