package org.accrete.benchmarks;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.accrete.cli.command.ClusterLocation;
import org.accrete.cli.local.LocalCluster;
import org.accrete.cli.local.LocalClusterConfig;
import org.accrete.cli.local.TemporaryCluster;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.Terminal;
import org.accrete.cli.terminal.Units;
import org.accrete.client.Client;
import org.accrete.client.api.ClusterStatus;
import org.accrete.client.api.ClusterStatus.Member;
import org.accrete.client.api.QueryStatus;

/**
 * The cluster being timed.
 *
 * @param processes present if its nodes are on this machine, and so can be lost and brought back
 */
public record BenchmarkCluster(Client client, Optional<LocalCluster> processes, Terminal terminal) {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);
  private static final Duration TIME_TO_HEAL = Duration.ofMinutes(10);

  static BenchmarkCluster open(
      BenchmarkOptions options, TemporaryCluster temporary, Terminal terminal) throws IOException {
    if (options.cluster == null) {
      LocalClusterConfig.Settings size =
          new LocalClusterConfig.Settings(
              options.threads, options.memoryBytes, 1, options.partitions, options.tls, List.of());
      Client client = temporary.startProcesses(options.nodes, size, terminal);
      return new BenchmarkCluster(client, Optional.of(temporary.processes()), terminal);
    }
    ClusterLocation where = ClusterLocation.of(options.cluster);
    Optional<LocalCluster> processes =
        where.folder().isEmpty()
            ? Optional.empty()
            : Optional.of(new LocalCluster(where.folder().get().path()));
    return new BenchmarkCluster(where.connect(), processes, terminal);
  }

  void requireLosable() {
    if (processes.isEmpty() || client.cluster().nodes().size() < 3) {
      throw CommandFailure.badInput(
          "losing a machine takes three or more nodes on this machine. Add nodes, or say --loss"
              + " none.");
    }
  }

  public void lose(Member victim, NodeLoss how) throws IOException, InterruptedException {
    signal(how == NodeLoss.SILENT ? "STOP" : "KILL", victim);
  }

  public void bringBack(Member victim, NodeLoss how) throws IOException, InterruptedException {
    if (how == NodeLoss.SILENT) {
      signal("CONT", victim);
    }
    processes.orElseThrow().start(terminal);
  }

  /** Waits until every node is up, every copy is made, and partitions are shared out evenly. */
  public List<Member> awaitHealth() throws InterruptedException {
    Instant deadline = Instant.now().plus(TIME_TO_HEAL);
    while (true) {
      ClusterStatus status = client.cluster();
      IntSummaryStatistics shares =
          status.nodes().stream()
              .filter(node -> !hasMinimalLoad(node))
              .mapToInt(Member::partitions)
              .summaryStatistics();
      if (status.ready()
          && (status.underReplicated() == 0 || !status.redundant())
          && status.nodes().stream().allMatch(node -> node.state() == ClusterStatus.State.UP)
          && shares.getMax() - shares.getMin() <= 1) {
        return status.nodes();
      }
      if (Instant.now().isAfter(deadline)) {
        throw new CommandFailure(
            CommandFailure.UNAVAILABLE, "the cluster does not return to health: " + status);
      }
      terminal.progress("Waiting for the cluster to return to health");
      Thread.sleep(BETWEEN_LOOKS);
    }
  }

  /** How unevenly the query's stages loaded the workers, and the most memory that one held. */
  public String describeLoad(QueryStatus status) {
    int workers = client.cluster().nodes().stream().mapToInt(Member::threads).sum();
    List<QueryStatus.Stage> stages = status.stages();
    double work = stages.stream().mapToLong(QueryStatus.Stage::work).sum();
    double busiest = stages.stream().mapToLong(QueryStatus.Stage::busiestWork).sum();
    long givenUp = stages.stream().filter(stage -> !stage.sealed()).count();
    long peakBytes = stages.stream().mapToLong(QueryStatus.Stage::peakMemoryBytes).max().orElse(0);
    return String.format(
        Locale.ROOT,
        "busiest worker %.2fx, peak %s%s",
        busiest * workers / work,
        Units.bytes(peakBytes),
        givenUp == 0 ? "" : ", " + givenUp + " given up");
  }

  /** Among many nodes, that is all that a coordinator with one thread is given. */
  private static boolean hasMinimalLoad(Member node) {
    return node.coordinator() && node.threads() == 1 && node.partitions() == 1;
  }

  private static void signal(String name, Member node) throws IOException, InterruptedException {
    String command = "kill -" + name + " " + node.pid();
    if (new ProcessBuilder("sh", "-c", command).start().waitFor() != 0) {
      throw new IOException("`" + command + "` failed: " + node.id() + " has died by itself");
    }
  }
}
