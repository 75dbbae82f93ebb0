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
import org.accrete.client.api.LoadInfo;
import org.accrete.client.api.QueryStatus;

/** The cluster being timed. */
public final class BenchmarkCluster {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);
  private static final Duration TIME_TO_HEAL = Duration.ofMinutes(10);

  private volatile Client client;
  private final Optional<LocalCluster> processes;
  private final Terminal terminal;
  private final Optional<NodeControl> control;
  private int lostForGood;

  private BenchmarkCluster(
      Client client,
      Optional<LocalCluster> processes,
      BenchmarkOptions options,
      Terminal terminal) {
    this.client = client;
    this.processes = processes;
    this.terminal = terminal;
    if (options.loseCommand != null) {
      Optional<String> restoring = Optional.ofNullable(options.restoreCommand);
      control = Optional.of(new NodeControl.ShellCommands(options.loseCommand, restoring));
    } else if (options.loss == NodeLoss.ANNOUNCED) {
      control = Optional.of(new NodeControl.Announcement(terminal));
    } else {
      control = processes.map(local -> new NodeControl.Signals(local, options.loss, terminal));
    }
  }

  static BenchmarkCluster open(
      BenchmarkOptions options, TemporaryCluster temporary, Terminal terminal) throws IOException {
    if (options.cluster == null) {
      LocalClusterConfig.Settings size =
          new LocalClusterConfig.Settings(
              options.threads,
              options.memoryBytes,
              0,
              1,
              options.partitions,
              options.tls,
              List.of(),
              null,
              0,
              options.hostsPerRack,
              0);
      Client client = temporary.startProcesses(options.nodes, size, terminal);
      return new BenchmarkCluster(client, Optional.of(temporary.processes()), options, terminal);
    }
    ClusterLocation where = ClusterLocation.of(options.cluster);
    Optional<LocalCluster> processes =
        where.folder().isEmpty()
            ? Optional.empty()
            : Optional.of(new LocalCluster(where.folder().get().path()));
    return new BenchmarkCluster(where.connect(), processes, options, terminal);
  }

  public Client client() {
    return client;
  }

  /** Present if the nodes are on this machine. */
  public Optional<LocalCluster> processes() {
    return processes;
  }

  public Terminal terminal() {
    return terminal;
  }

  void requireLosable() {
    if (control.isEmpty()) {
      throw CommandFailure.badInput(
          "the nodes are on other machines. Say how to lose one, with --lose-command or --loss"
              + " announced, or say --loss none.");
    } else if (client.cluster().nodes().size() < 3) {
      throw CommandFailure.badInput(
          "losing a machine takes three or more nodes. Add nodes, or say --loss none.");
    }
  }

  public void lose(Member victim) throws IOException, InterruptedException {
    control.orElseThrow().lose(victim);
  }

  public void restore(Member victim) throws IOException, InterruptedException {
    lostForGood += control.orElseThrow().restore(victim) ? 0 : 1;
  }

  /** Starts the stopped nodes of this machine at other addresses, which the client then uses. */
  public void startElsewhere() throws IOException {
    LocalCluster local = processes.orElseThrow();
    local.move();
    local.start(terminal);
    client = local.folder().connect(Client.DEFAULT_TIMEOUT);
  }

  /**
   * Waits until every node that can be is up, every copy is made, and no partition is moving.
   * Returns the nodes that are up.
   */
  public List<Member> awaitHealth() throws InterruptedException {
    Instant deadline = Instant.now().plus(TIME_TO_HEAL);
    while (true) {
      ClusterStatus status = client.cluster();
      List<Member> up =
          status.nodes().stream().filter(node -> node.state() == ClusterStatus.State.UP).toList();
      if (status.ready()
          && (status.underReplicated() == 0 || !status.redundant())
          && status.moving() == 0
          && up.size() + lostForGood >= status.nodes().size()
          && up.stream().allMatch(Member::takesWork)
          && isBalanced(up.stream().filter(node -> !status.spares(node)).toList())) {
        return up;
      }
      if (Instant.now().isAfter(deadline)) {
        throw new CommandFailure(
            CommandFailure.UNAVAILABLE, "the cluster does not return to health: " + status);
      }
      terminal.progress("Waiting for the cluster to return to health");
      Thread.sleep(BETWEEN_LOOKS);
    }
  }

  /** What a load cost, with all its copies. */
  LoadInfo awaitCost(String load) throws InterruptedException {
    LoadInfo status = client.loadStatus(load);
    for (; !status.complete(); status = client.loadStatus(load)) {
      Thread.sleep(BETWEEN_LOOKS);
      awaitHealth();
    }
    return status;
  }

  /** Real machines differ in speed, so there it is enough that each has some partitions. */
  private boolean isBalanced(List<Member> up) {
    IntSummaryStatistics owned = up.stream().mapToInt(Member::partitions).summaryStatistics();
    return owned.getMax() - owned.getMin() <= 1 || (processes.isEmpty() && owned.getMin() > 0);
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
}
