package org.accrete.cli.command.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.accrete.cli.command.ClusterLocation;
import org.accrete.cli.command.OptionConverters;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.local.ClusterFolder;
import org.accrete.cli.local.LocalCluster;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.TextReports;
import org.accrete.cli.terminal.Units;
import org.accrete.client.Client;
import org.accrete.client.api.ClusterStatus;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cluster",
    description = "Start, watch, resize and stop a cluster.",
    subcommands = {
      ClusterStartCommand.class,
      ClusterCommand.Status.class,
      ClusterCommand.Stop.class,
      ClusterCommand.Add.class,
      ClusterCommand.Drain.class
    })
public final class ClusterCommand {
  /** These commands also take the {@code --dir} that started the cluster. */
  abstract static class OfCluster extends Subcommand {
    @Option(names = "--dir", paramLabel = "DIR", description = "The same as --cluster DIR.")
    private @Nullable String dir;

    final ClusterLocation location() throws IOException {
      return ClusterLocation.of(dir != null ? dir : root().cluster());
    }

    final LocalCluster local(String otherwise) throws IOException {
      ClusterFolder folder =
          location()
              .folder()
              .orElseThrow(
                  () -> CommandFailure.badInput("this is not a local cluster. " + otherwise));
      return new LocalCluster(folder.path());
    }
  }

  @Command(
      name = "status",
      description = "Show the nodes, and whether every copy exists.",
      footer = "%nExample:%n  accrete cluster status --cluster /tmp/cluster --json")
  static final class Status extends OfCluster {
    @Override
    public Integer call() throws IOException {
      ClusterStatus status = location().connect().clusterNow();
      return done(status, TextReports.cluster(status));
    }
  }

  @Command(
      name = "stop",
      description = "Stop a local cluster's processes. Its data stays.",
      footer = "%nExample:%n  accrete cluster stop --dir /tmp/cluster")
  static final class Stop extends OfCluster {
    @Override
    public Integer call() throws IOException {
      int stopped = local("Stop each node where it was started.").stop();
      return done(Map.of("stopped", stopped), "Stopped " + Units.plural(stopped, "node") + ".");
    }
  }

  @Command(
      name = "add",
      description = "Add nodes to a local cluster, even while queries run.",
      footer = "%nExample:%n  accrete cluster add --dir /tmp/cluster --nodes 2")
  static final class Add extends OfCluster {
    @Option(
        names = "--nodes",
        paramLabel = "N",
        converter = OptionConverters.Positive.class,
        description = "How many. Default: 1.")
    private int nodes = 1;

    @Override
    public Integer call() throws IOException {
      LocalCluster cluster =
          local("Start `accrete node` on the new machine, and it joins by itself.");
      if (cluster.add(nodes, terminal())) {
        terminal()
            .warn(
                "The cluster is leaving its one host, so it restarts with new credentials. It keeps"
                    + " its data, but every analyst needs a new token.");
      }
      ClusterStatus status = cluster.startAllOrNone(terminal());
      return done(status, TextReports.cluster(status));
    }
  }

  @Command(
      name = "drain",
      description =
          "Move a node's partitions and its vote to others; wait until it can be stopped.",
      footer = "%nExample:%n  accrete cluster drain rack7-3:7400")
  static final class Drain extends OfCluster {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    @Parameters(paramLabel = "NODE", description = "Its id or its name in `cluster status`.")
    private String node;

    @Override
    public Integer call() throws IOException, InterruptedException {
      Client client = location().connect();
      client.drain(node);
      while (true) {
        ClusterStatus status = client.cluster();
        // After a move, one node's address can be the name of another that is gone.
        List<ClusterStatus.Member> named =
            status.nodes().stream()
                .filter(each -> each.id().equals(node) || each.name().equals(node))
                .toList();
        int left = named.stream().mapToInt(ClusterStatus.Member::held).sum();
        boolean votes = named.stream().anyMatch(ClusterStatus.Member::coordinator);
        if (left == 0 && !votes && status.underReplicated() == 0) {
          // Of a node whose folder conflicts with the log, only its objection is given up.
          return done(
              status,
              named.stream().anyMatch(ClusterStatus.Member::draining)
                  ? node + " is drained, and can be stopped."
                  : "The cluster goes on without " + node + ", which can be stopped.");
        }
        if (!votes && named.stream().anyMatch(each -> isHeldByLostData(each, status))) {
          throw new CommandFailure(
              CommandFailure.FAILED,
              "%s is down or sick, and may have the last copies of what is lost. Keep its disk. Bring it back, or drop what is lost, and run this again. The status warns: %s."
                  .formatted(node, String.join("; ", status.warnings())));
        }
        String rest =
            votes && left == 0
                ? "is still a coordinator"
                : "still has " + Units.plural(left, "partition");
        terminal().progress("Draining: " + node + " " + rest);
        Thread.sleep(POLL_INTERVAL);
      }
    }

    /** Once all that can be copied or moved has been, only lost parts keep a node needed. */
    static boolean isHeldByLostData(ClusterStatus.Member node, ClusterStatus status) {
      return (node.state() == ClusterStatus.State.DOWN || node.sick() != null)
          && node.draining()
          && node.held() > 0
          && node.partitions() == 0
          && status.underReplicated() == 0
          && status.moving() == 0
          && !status.warnings().isEmpty();
    }
  }
}
