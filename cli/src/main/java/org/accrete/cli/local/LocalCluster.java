package org.accrete.cli.local;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.Terminal;
import org.accrete.client.api.ClusterStatus;
import org.accrete.server.identity.Moves;
import org.accrete.server.identity.Survivor;
import org.accrete.server.security.Credentials;
import org.accrete.server.security.OwnerOnly;

/** Creates, starts and stops the processes of a cluster on this machine. */
public final class LocalCluster {
  private static final Duration TIME_TO_EXIT = Duration.ofSeconds(5);

  private static final Duration TIME_TO_SERVE = Duration.ofSeconds(30);

  /** How often a command looks at processes of this machine that it waits for. */
  public static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final ClusterFolder folder;
  private final boolean temporary;

  public LocalCluster(Path path) throws IOException {
    this(path, false);
  }

  LocalCluster(Path path, boolean temporary) throws IOException {
    this.folder = new ClusterFolder(Files.createDirectories(path).toRealPath());
    this.temporary = temporary;
  }

  public ClusterFolder folder() {
    return folder;
  }

  /** Chooses ports and makes a cluster, unless the folder holds a cluster already. */
  public void create(int nodes, LocalClusterConfig.Settings settings) throws IOException {
    try (FileChannel _ = folder.lock()) {
      if (!folder.exists()) {
        save(LocalClusterConfig.of(settings, PortRegistry.reserve(nodes, folder.path())));
      }
    }
  }

  /** Changes the settings that nodes get when they next start, and adds workers. */
  public void reconfigure(LocalClusterConfig.Settings settings, int moreNodes) throws IOException {
    try (FileChannel _ = folder.lock()) {
      LocalClusterConfig config = new LocalClusterConfig(settings, folder.config().nodes());
      save(config.plus(PortRegistry.reserve(moreNodes, folder.path())));
    }
  }

  /**
   * Adds nodes, and does not start them. A cluster that thereby leaves its one host is stopped, and
   * recovered with coordinators on several. Returns whether that was so.
   */
  public boolean add(int nodes, Terminal terminal) throws IOException {
    LocalClusterConfig before = folder.config();
    if (!before.leavesItsHostWith(nodes)) {
      reconfigure(before.settings(), nodes);
      return false;
    }
    // A recovery gives up whatever the log lacks, and a cluster serves only if it lacks nothing.
    startAllOrNone(terminal);
    var _ = folder.connect(TIME_TO_SERVE).datasets();
    stop();
    Survivor survivor = latestLog();
    reconfigure(before.settings(), nodes);
    recover(survivor);
    return true;
  }

  /** The latest of the logs in the nodes' folders. The nodes must be stopped. */
  public Survivor latestLog() throws IOException {
    return new LocalIdentity(folder, folder.config()).latestLog();
  }

  /** Gives the stopped cluster a new identity and this log's data, and returns its id. */
  public long recover(Survivor survivor) throws IOException {
    try (FileChannel _ = folder.lock()) {
      LocalClusterConfig config = folder.config();
      config =
          LocalClusterConfig.of(
              config.settings(),
              config.nodes().stream().map(LocalClusterConfig.Node::port).toList());
      folder.save(config);
      return new LocalIdentity(folder, config).recover(survivor);
    }
  }

  /** Gives every node of the stopped cluster another port. */
  public void move() throws IOException {
    try (FileChannel _ = folder.lock()) {
      LocalClusterConfig config = folder.config();
      Iterator<Integer> ports =
          PortRegistry.reserve(config.nodes().size(), folder.path()).iterator();
      List<LocalClusterConfig.Node> moved = new ArrayList<>();
      Map<String, String> changes = new HashMap<>();
      for (LocalClusterConfig.Node node : config.nodes()) {
        moved.add(
            new LocalClusterConfig.Node(
                node.name(), ports.next(), node.host(), node.coordinator()));
        changes.put(node.address(), moved.getLast().address());
      }
      var _ = new Moves(new Credentials(folder.credentials())).add(changes);
      folder.save(new LocalClusterConfig(config.settings(), moved));
    }
  }

  /** Starts the nodes that are not running, and returns when they are up. */
  public ClusterStatus start(Terminal terminal) throws IOException {
    return start(terminal, new ArrayList<>());
  }

  /** As {@link #start}, but a failure leaves none of the processes that this call launched. */
  public ClusterStatus startAllOrNone(Terminal terminal) throws IOException {
    List<StartupWaiter.Launched> launched = new ArrayList<>();
    try {
      return start(terminal, launched);
    } catch (IOException | RuntimeException failure) {
      launched.forEach(node -> node.process().destroyForcibly());
      eventually(() -> launched.stream().noneMatch(node -> node.process().isAlive()));
      throw failure;
    }
  }

  private ClusterStatus start(Terminal terminal, List<StartupWaiter.Launched> launched)
      throws IOException {
    try (FileChannel _ = folder.lock()) {
      LocalClusterConfig config = folder.config();
      List<NodeLauncher> down = launchers().stream().filter(each -> each.find().isEmpty()).toList();
      if (down.size() == config.nodes().size()) {
        new LocalIdentity(folder, config).requireALog();
      }
      if (config.nodes().stream().map(LocalClusterConfig.Node::host).distinct().count() == 1) {
        new Credentials(folder.credentials()).markOneHost();
      }
      MachineResources.overcommitment(config.nodes().size(), config.settings().memoryBytes())
          .ifPresent(terminal::warn);
      down.forEach(launcher -> requireFreePort(launcher.node()));
      OwnerOnly.folder(folder.logs());
      folder.claimPids();
      for (NodeLauncher launcher : down) {
        launched.add(
            new StartupWaiter.Launched(launcher.node(), launcher.launch(config, temporary)));
      }
    }
    return new StartupWaiter(folder, launched, terminal).await();
  }

  /** Returns how many nodes were running, once none is. Their data stays. */
  public int stop() throws IOException {
    try (FileChannel _ = folder.lock()) {
      List<NodeLauncher> nodes = launchers();
      List<ProcessHandle> running = running(nodes);
      running.forEach(ProcessHandle::destroy);
      if (!eventually(() -> running(nodes).isEmpty())) {
        running(nodes).forEach(ProcessHandle::destroyForcibly);
      }
      if (!eventually(() -> running(nodes).isEmpty())) {
        throw new CommandFailure(
            CommandFailure.FAILED,
            "these processes of the cluster will not stop: " + running(nodes));
      }
      nodes.forEach(
          node -> eventually(() -> running.isEmpty() || PortRegistry.isFree(node.node().port())));
      return running.size();
    }
  }

  private void save(LocalClusterConfig config) throws IOException {
    folder.save(config);
    new LocalIdentity(folder, config).initIfAbsent();
    // Without --tls the key is for curl and Prometheus, which never see a temporary cluster.
    if (config.settings().tls() || !temporary) {
      Credentials.createWithTls(folder.credentials());
    }
  }

  private List<NodeLauncher> launchers() throws IOException {
    return folder.config().nodes().stream().map(node -> new NodeLauncher(folder, node)).toList();
  }

  private static List<ProcessHandle> running(List<NodeLauncher> nodes) {
    return nodes.stream().flatMap(node -> node.find().stream()).toList();
  }

  /** A node that has just been killed holds its port for a moment longer. */
  private static void requireFreePort(LocalClusterConfig.Node node) {
    if (!eventually(() -> PortRegistry.isFree(node.port()))) {
      throw CommandFailure.badInput(
          "%s cannot start, because its port %d is in use. Stop whatever listens on %s."
              .formatted(node.name(), node.port(), node.address()));
    }
  }

  private static boolean eventually(BooleanSupplier condition) {
    long deadline = System.nanoTime() + TIME_TO_EXIT.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadline > 0) {
        return false;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    return true;
  }
}
