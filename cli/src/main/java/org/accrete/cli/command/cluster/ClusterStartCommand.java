package org.accrete.cli.command.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.accrete.cli.command.NodeFolderOptions;
import org.accrete.cli.command.NodeSizeOptions;
import org.accrete.cli.command.OptionConverters;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.local.ClusterFolder;
import org.accrete.cli.local.LocalCluster;
import org.accrete.cli.local.LocalClusterConfig;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.TextReports;
import org.accrete.cli.terminal.Units;
import org.accrete.client.api.ClusterStatus;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "start",
    description = "Start a cluster on this machine, or restart those of its nodes that are down.",
    footer =
        """

        Examples:
          accrete cluster start --dir /tmp/cluster --nodes 4 --threads 4 --memory 4G
          accrete cluster start --dir /tmp/cluster\
        """)
final class ClusterStartCommand extends Subcommand {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Holds the nodes' data, logs and ports.")
  private @Nullable String dir;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      converter = OptionConverters.Positive.class,
      description = "How many processes.")
  private @Nullable Integer nodes;

  @Option(
      names = "--nodes-per-host",
      paramLabel = "K",
      converter = OptionConverters.Positive.class,
      description = "Treat each K nodes as one machine, which may be lost as a whole. Default: 1.")
  private int nodesPerHost = 1;

  @Option(
      names = "--hosts-per-rack",
      paramLabel = "K",
      converter = OptionConverters.Positive.class,
      description = "Treat each K hosts as one rack, which may be lost as a whole. Default: none.")
  private @Nullable Integer hostsPerRack;

  @Mixin private NodeFolderOptions folders;

  // Lets a browser tell the console from an impostor on a dead node's port. Off by default because
  // browsers warn of the certificate, and first runs took up to a fifth longer. Turn it on to use
  // the console on a shared machine. See journal/bugs/forged-answers-on-loopback.md and
  // journal/runs/performance-runs.md.
  @Option(names = "--tls", description = "Encrypt all traffic, as a cluster of real machines does.")
  private boolean tls;

  @Mixin private NodeSizeOptions size;

  @Override
  public Integer call() throws IOException {
    String named = dir != null ? dir : root().cluster();
    if (named == null) {
      throw CommandFailure.badInput("give the cluster a folder with --dir DIR.");
    }
    ClusterFolder folder = new ClusterFolder(Path.of(named));
    LocalCluster cluster = folder.exists() ? reopen(folder) : create(folder);
    ClusterStatus status = cluster.startAllOrNone(terminal());
    if (terminal().json()) {
      Optional.ofNullable(status.redundancyWarning()).ifPresent(terminal()::warn);
    }
    terminal().result(status, TextReports.cluster(status));
    terminal().note("To use it: export ACCRETE_CLUSTER=" + cluster.folder().path());
    return DONE;
  }

  private LocalCluster create(ClusterFolder folder) throws IOException {
    if (nodes == null) {
      throw CommandFailure.badInput(
          "there is no cluster in " + folder.path() + " yet. Give --nodes N to make one.");
    }
    LocalClusterConfig.Settings settings =
        settings(LocalClusterConfig.Settings.defaultsFor(nodes), nodesPerHost, tls);
    LocalCluster cluster = new LocalCluster(folder.path());
    cluster.create(nodes, settings);
    return cluster;
  }

  private LocalCluster reopen(ClusterFolder folder) throws IOException {
    LocalClusterConfig config = folder.config();
    LocalClusterConfig.Settings before = config.settings();
    if (nodes != null && nodes != config.nodes().size()) {
      throw CommandFailure.badInput(
          "%s already holds a cluster of %s. Leave out --nodes to restart it, or use `cluster add`."
              .formatted(folder.path(), Units.plural(config.nodes().size(), "node")));
    }
    if ((tls && !before.tls()) || (nodesPerHost > 1 && nodesPerHost != before.nodesPerHost())) {
      throw CommandFailure.badInput("--tls and --nodes-per-host cannot change. Use a new --dir.");
    }
    LocalCluster cluster = new LocalCluster(folder.path());
    cluster.reconfigure(settings(before, before.nodesPerHost(), before.tls()), 0);
    return cluster;
  }

  private LocalClusterConfig.Settings settings(
      LocalClusterConfig.Settings usual, int perHost, boolean encrypted) {
    List<String> allowed =
        folders.allowed().isEmpty()
            ? usual.allowedFolders()
            : folders.allowed().stream().map(each -> each.toAbsolutePath().toString()).toList();
    return size.applyTo(
        new LocalClusterConfig.Settings(
            usual.threads(),
            usual.memoryBytes(),
            usual.diskBytes(),
            perHost,
            usual.partitions(),
            encrypted,
            allowed,
            folders
                .backups()
                .map(each -> each.toAbsolutePath().toString())
                .orElse(usual.backupFolder()),
            usual.failureTimeoutMillis(),
            Objects.requireNonNullElse(hostsPerRack, usual.hostsPerRack()),
            usual.copies()));
  }
}
