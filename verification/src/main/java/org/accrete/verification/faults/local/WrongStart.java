package org.accrete.verification.faults.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.accrete.cli.files.Folders;
import org.accrete.cli.local.LocalCluster;
import org.accrete.client.Client;
import org.accrete.client.api.ClusterStatus;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QuerySubmission;

/**
 * The coordinators are started on empty folders, as when a volume is not mounted, and the cluster
 * that they found is used for a while. The other nodes keep running, and must delete nothing.
 */
final class WrongStart {
  private static final int QUERIES = 12;
  private static final ProgramText PROGRAM =
      new ProgramText("small.dl", ".decl n(x: number) .output n n(0). n(x + 1) :- n(x), x < 3.");

  private WrongStart() {}

  /** Returns with the victims stopped, and their own folders back in place. */
  static void play(LocalCluster cluster, List<ClusterStatus.Member> victims) throws IOException {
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
      runQueries(cluster.folder().connect(Duration.ofMinutes(2)));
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

  private static void runQueries(Client client) {
    for (int query = 0; query < QUERIES; query++) {
      QuerySubmission submission =
          new QuerySubmission(
              UUID.randomUUID().toString(), PROGRAM, null, null, null, null, null, null);
      client.await(client.submit(submission).id(), _ -> {});
    }
  }

  private static Path aside(ClusterStatus.Member node) {
    return Path.of(node.dataDir() + ".unmounted");
  }
}
