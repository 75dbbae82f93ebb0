package org.accrete.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.Terminal;
import org.accrete.client.Client;
import org.accrete.client.ClusterError;
import org.accrete.client.api.ClusterStatus;
import org.accrete.client.api.ErrorResponse;

/** Waits until the cluster takes work and counts every process that was just launched as up. */
record StartupWaiter(ClusterFolder folder, List<Launched> launched, Terminal terminal) {
  private static final Duration TIMEOUT_WITHOUT_PROGRESS = Duration.ofMinutes(2);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final int LOG_LINES_SHOWN = 5;

  record Launched(LocalClusterConfig.Node node, Process process) {
    /** The process id tells this run of the node from an earlier one that is not yet missed. */
    boolean isUpIn(ClusterStatus status) {
      return status.nodes().stream()
          .anyMatch(
              member -> member.pid() == process.pid() && member.state() == ClusterStatus.State.UP);
    }
  }

  ClusterStatus await() throws IOException {
    Client client = folder.connect(POLL_TIMEOUT);
    long mostUp = 0;
    long progressNanos = System.nanoTime();
    String notReadyBecause = "";
    while (System.nanoTime() - progressNanos < TIMEOUT_WITHOUT_PROGRESS.toNanos()) {
      requireAllRunning();
      try {
        ClusterStatus status = client.cluster();
        long up = launched.stream().filter(node -> node.isUpIn(status)).count();
        if (status.ready() && up == launched.size()) {
          return status;
        }
        requireNoneKeptOut(status);
        if (up > mostUp) {
          mostUp = up;
          progressNanos = System.nanoTime();
        }
        notReadyBecause = up + " of the " + launched.size() + " nodes that were started are up";
      } catch (ClusterError notYet) {
        if (notYet.kind() != ErrorResponse.Kind.UNAVAILABLE) {
          throw notYet;
        }
        notReadyBecause = notYet.getMessage();
      }
      terminal.progress("Starting: " + mostUp + " of " + launched.size() + " nodes are up");
      LockSupport.parkNanos(LocalCluster.POLL_INTERVAL.toNanos());
    }
    throw new CommandFailure(
        CommandFailure.UNAVAILABLE,
        "the cluster is not ready: %s\nSee the logs in %s."
            .formatted(notReadyBecause, folder.path().resolve("logs")));
  }

  private void requireNoneKeptOut(ClusterStatus status) {
    for (Launched each : launched) {
      for (String warning : status.warnings()) {
        if (warning.startsWith("node " + each.node().address() + " stays out")) {
          throw CommandFailure.badInput(warning);
        }
      }
    }
  }

  private void requireAllRunning() throws IOException {
    for (Launched each : launched) {
      if (!each.process().isAlive()) {
        List<String> log =
            new String(Files.readAllBytes(folder.log(each.node())), UTF_8).lines().toList();
        List<String> end = log.subList(Math.max(0, log.size() - LOG_LINES_SHOWN), log.size());
        throw new CommandFailure(
            each.process().exitValue() == CommandFailure.BAD_INPUT
                ? CommandFailure.BAD_INPUT
                : CommandFailure.FAILED,
            "%s stopped while starting. %s ends:\n  %s"
                .formatted(
                    each.node().name(),
                    folder.log(each.node()),
                    String.join("\n  ", end).replace("error: ", "")));
      }
    }
  }
}
