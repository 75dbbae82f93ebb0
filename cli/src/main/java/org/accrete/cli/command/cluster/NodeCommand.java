package org.accrete.cli.command.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.accrete.cli.command.ClusterLocation;
import org.accrete.cli.command.NodeFolderOptions;
import org.accrete.cli.command.NodeSizeOptions;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.local.LocalClusterConfig;
import org.accrete.cli.local.UserHome;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.server.MemoryPlan;
import org.accrete.server.NodeProcess;
import org.accrete.server.ServerSettings;
import org.accrete.server.StartFailure;
import org.accrete.server.identity.AddressBook;
import org.accrete.server.identity.Moves;
import org.accrete.server.security.Credentials;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description = "Run one node in the foreground, on a real machine.",
    footer =
        """

        Every node needs a copy of the credentials that `accrete init` made.

        Example:
          accrete node --data /scratch/accrete --listen 0.0.0.0:7400 --advertise rack1-1 \\
              --coordinators rack1-1:7400,rack2-1:7400,rack3-1:7400 \\
              --credentials /etc/accrete/credentials\
        """)
public final class NodeCommand extends Subcommand {
  @Option(
      names = "--data",
      paramLabel = "DIR",
      required = true,
      description = "This node's own folder.")
  private Path data;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      required = true,
      description = "For clients and other nodes.")
  private String listen;

  @Option(
      names = "--coordinators",
      paramLabel = "A,B,C",
      required = true,
      split = ",",
      hideParamSyntax = true,
      description =
          "Where to find the cluster: the HOST:PORT of its coordinators, or of any members.")
  private List<String> coordinators;

  @Option(
      names = "--advertise",
      paramLabel = "NAME",
      description = "The HOST or HOST:PORT by which others reach this node.")
  private @Nullable String advertise;

  @Option(
      names = "--host-id",
      paramLabel = "ID",
      description = "Nodes with the same one may be lost together. Default: the advertised host.")
  private @Nullable String hostId;

  @Option(
      names = "--rack",
      paramLabel = "NAME",
      description = "Hosts with the same one may be lost together, so copies go to different ones.")
  private String rack = "";

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "Default: $ACCRETE_CREDENTIALS, or ~/.accrete/credentials.")
  private @Nullable Path credentials;

  // Sizes the partitions and the limits on silence for the whole cluster, and not for the nodes
  // that start first. Its gain was not measured alone. Off by default because a node cannot guess
  // the number. Set it on every cluster of real machines. See journal/decisions/scale.md.
  @Option(
      names = "--expect-nodes",
      paramLabel = "N",
      description = "Take no work until so many nodes have joined.")
  private int expectedNodes;

  @Mixin private NodeFolderOptions folders;

  // Hides traffic from the machine's other users, and lets a browser check which node serves the
  // console. Off by default on loopback, where it cost first runs up to a fifth (6.3 s became 7.7).
  // Turn it on if the machine is shared. See journal/runs/performance-runs.md.
  @Option(names = "--tls", description = "Use TLS even on loopback.")
  private boolean tls;

  // Saves what TLS costs: on one machine, first runs took 6.3, 2.9 and 2.3 s for 7.7, 3.1 and 2.3.
  // The gain between machines was not measured. Off by default because it exposes data and tokens.
  // Turn it on only if nobody else can reach the network. See journal/runs/performance-runs.md.
  @Option(
      names = "--insecure-plaintext",
      description = "Use no TLS even off loopback. Anyone on the network can then take over.")
  private boolean plaintext;

  @Mixin private NodeSizeOptions size;

  /** For the launcher, which asks for these before it starts the node's own JVM. */
  @Option(names = "--print-jvm-flags", hidden = true)
  private boolean printFlags;

  /** For temporary clusters: the process whose end is also this one's. */
  @Option(names = "--exit-with", hidden = true)
  private @Nullable Long parent;

  /** For a job's nodes: the move that gave them their addresses. */
  @Option(names = "--move", hidden = true)
  private @Nullable Integer move;

  @Override
  public Integer call() throws IOException, StartFailure, InterruptedException {
    LocalClusterConfig.Settings sized = size.applyTo(LocalClusterConfig.Settings.defaultsFor(1));
    if (printFlags) {
      terminal()
          .print(String.join(" ", MemoryPlan.of(sized.memoryBytes()).jvmFlags(sized.threads())));
      return DONE;
    }
    if (parent != null) {
      exitWith(ProcessHandle.of(parent));
    }
    NodeProcess node = NodeProcess.start(settings(sized));
    Runtime.getRuntime().addShutdownHook(new Thread(node::close));
    node.await();
    return DONE;
  }

  private static void exitWith(Optional<ProcessHandle> parent) {
    Thread.startVirtualThread(() -> {
      parent.ifPresent(process -> process.onExit().join());
      Runtime.getRuntime().halt(CommandFailure.FAILED);
    });
  }

  private ServerSettings settings(LocalClusterConfig.Settings sized) throws IOException {
    coordinators.forEach(each -> requireAddress("--coordinators", each));
    String advertised = advertised();
    ServerSettings.Encryption encryption =
        tls
            ? ServerSettings.Encryption.ALWAYS
            : plaintext
                ? ServerSettings.Encryption.INSECURE_PLAINTEXT
                : ServerSettings.Encryption.OFF_LOOPBACK;
    Path folder = credentials != null ? credentials : UserHome.credentialsFor(data, coordinators);
    return new ServerSettings(
        data.toAbsolutePath(),
        listen,
        advertised,
        coordinators,
        hostId != null ? hostId : AdvertisedAddress.host(advertised),
        rack,
        sized.threads(),
        sized.memoryBytes(),
        sized.diskBytes(),
        Math.max(expectedNodes, coordinators.size()),
        sized.partitions(),
        sized.copies() > 0 ? sized.copies() : ServerSettings.DEFAULT_COPIES,
        folder,
        addressesIn(folder),
        encryption,
        folders.allowed(),
        folders.backups(),
        Optional.of(Duration.ofMillis(sized.failureTimeoutMillis())).filter(Duration::isPositive));
  }

  private AddressBook addressesIn(Path folder) throws IOException {
    AddressBook book = new Moves(new Credentials(folder)).latest();
    if (move != null && move != book.number()) {
      throw CommandFailure.badInput("the cluster has moved since this node's job began.");
    }
    return book;
  }

  private String advertised() throws IOException {
    requireAddress("--listen", listen);
    String port = listen.substring(listen.lastIndexOf(':'));
    if (advertise == null) {
      return AdvertisedAddress.of(listen, coordinators);
    }
    String address = advertise.matches(".*:[0-9]+") ? advertise : advertise + port;
    requireAddress("--advertise", address);
    return address;
  }

  static void requireAddress(String option, String address) {
    if (!ClusterLocation.ADDRESS.matcher(address).matches()) {
      throw CommandFailure.badInput(option + ": '" + address + "' is not HOST:PORT");
    }
  }
}
