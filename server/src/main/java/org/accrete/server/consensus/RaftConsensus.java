package org.accrete.server.consensus;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.accrete.control.port.Consensus;
import org.accrete.control.port.FolderIdentity;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.port.HistoryPosition;
import org.accrete.core.env.Network;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;
import org.accrete.server.process.FatalExit;
import org.accrete.server.rpc.RpcChannel;
import org.apache.ratis.util.ExitUtils;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in the replicated log. On a worker it rests, with no log open, until a coordinator
 * calls on it. On a coordinator it is kept going whatever happens to the disk: a log that fails is
 * opened again, one that is damaged is set aside and fetched from the others, and a full disk is
 * waited out.
 *
 * <p>Invariant: logs of two clusters never meet, and a node that has belonged to a cluster never
 * helps to found another.
 */
public final class RaftConsensus implements Consensus, AutoCloseable {
  private static final Logger LOG = Logger.getLogger(RaftConsensus.class.getName());
  private static final long REOPEN_NANOS = 1_000_000_000;

  /** How long {@link #standBy} holds, and how long nobody must have called before resting. */
  private static final long IDLE_NANOS = 5_000_000_000L;

  private final ExecutorService serving =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("consensus-", 0).daemon().factory());
  private final Thread watcher =
      Thread.ofPlatform().name("coordinator").daemon().unstarted(this::run);
  private final CompletableFuture<AppliedState> applied = new CompletableFuture<>();
  private final LogFolder folder;
  private final CoordinatorPeers peers;
  private final List<NodeId> seeds;
  private final Map<NodeId, Long> peersOfOtherClusters = new ConcurrentHashMap<>();

  private volatile CompletableFuture<?> replacement = CompletableFuture.completedFuture(null);
  private volatile @Nullable ElectionMonitor monitor;
  private volatile boolean resting;

  /** Whether this node began as a founder, and has not given that up. */
  private volatile boolean founding;

  private volatile boolean heardOfAnotherCluster;

  private volatile long calledAtNanos = System.nanoTime();
  private volatile long standByAtNanos = System.nanoTime() - IDLE_NANOS;
  private volatile boolean closed;
  private volatile String lastWarning = "";

  /**
   * Opens nothing until {@link #start}.
   *
   * @param seeds if they include this node, and it has never joined a cluster, it founds one with
   *     the others
   */
  public RaftConsensus(
      Path folder,
      NodeId self,
      List<NodeId> seeds,
      FolderIdentity identity,
      Network network,
      HeartbeatSettings timings) {
    this.folder = new LogFolder(folder);
    this.seeds = seeds;
    RpcChannel rpc = new RpcChannel(network, Traffic.CONSENSUS, serving, this::serve);
    peers = new CoordinatorPeers(self, rpc, identity, timings);
    founding = peers.cluster() == 0 && seeds.contains(self);
    resting = !this.folder.hasLog() && !founding;
  }

  /** Opens the log in the background, if there is or should be one. */
  public void start(StateMachine machine) {
    ExitUtils.disableSystemExit();
    applied.complete(new AppliedState(machine));
    watcher.setUncaughtExceptionHandler(
        (_, failure) -> FatalExit.because("a coordinator", failure));
    watcher.start();
  }

  public void receive(NodeId from, byte[] frame) {
    if (!closed) {
      peers.rpc().receive(from, frame);
    }
  }

  /** Says nothing about the node: links to one that has just restarted break while it is well. */
  public void linkBroken(NodeId node) {
    peers.rpc().unreachable(node);
  }

  /** The node's port refuses connections, so its process has ended. */
  public void unreachable(NodeId node) {
    linkBroken(node);
    ElectionMonitor current = monitor;
    if (current != null && current.unreachable(node)) {
      LockSupport.unpark(watcher);
    }
  }

  /** What this node can see that may keep the coordinators from having a leader. */
  public Optional<String> obstacle() {
    ElectionMonitor current = monitor;
    Optional<String> foreigner =
        peersOfOtherClusters.keySet().stream().findAny().map(this::foreign);
    if (foreigner.isPresent() || current != null) {
      return foreigner.or(() -> Objects.requireNonNull(current).obstacle());
    }
    if (resting && !folder.hasLog() && wasCoordinator()) {
      return Optional.of(
          "the coordinator " + peers.self() + " has lost its log" + ElectionMonitor.SEE);
    }
    return Optional.of(lastWarning).filter(text -> !resting && !text.isEmpty());
  }

  @Override
  public OptionalLong leadingTerm() {
    RatisServer server = proven().orElse(null);
    if (server == null) {
      return OptionalLong.empty();
    }
    long term = server.term();
    return server.leads() && server.term() == term ? OptionalLong.of(term) : OptionalLong.empty();
  }

  @Override
  public CompletableFuture<Void> propose(byte[] entry) {
    return whenProven(server -> server.append(RatisStateMachine.change(entry)));
  }

  @Override
  public CompletableFuture<Void> confirm() {
    return whenProven(RatisServer::read);
  }

  @Override
  public Voters voters() {
    ElectionMonitor current = monitor;
    return current == null ? Voters.NONE : current.voters();
  }

  @Override
  public boolean replace(NodeId lost, NodeId successor) {
    RatisServer server = proven().orElse(null);
    if (server == null || !replacement.isDone()) {
      return false;
    }
    replacement =
        replacement
            .thenComposeAsync(_ -> server.replace(lost, successor), serving)
            .exceptionally(failure -> {
              LOG.warning(successor + " could not replace " + lost + ": " + cause(failure));
              return null;
            });
    return true;
  }

  /** A cluster whose coordinators are all among the founders cannot be a rival: it is theirs. */
  @Override
  public boolean mayJoin(List<NodeId> coordinators) {
    if (!founding || peers.cluster() != 0 || seeds.containsAll(coordinators)) {
      return true;
    }
    heardOfAnotherCluster = true;
    LockSupport.unpark(watcher);
    return false;
  }

  @Override
  public void standBy() {
    standByAtNanos = System.nanoTime();
  }

  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(watcher);
    try {
      watcher.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Whether this node has its log open, and has caught up since it opened it. */
  boolean caughtUp() {
    return proven().isPresent();
  }

  private Optional<RatisServer> proven() {
    return Optional.ofNullable(monitor)
        .map(ElectionMonitor::server)
        .filter(server -> server.restartGuard().proven());
  }

  private CompletableFuture<Void> whenProven(
      Function<RatisServer, CompletableFuture<Void>> action) {
    return proven()
        .map(action)
        .orElseGet(() -> CompletableFuture.failedFuture(new IOException("not caught up yet")));
  }

  private byte[] serve(NodeId from, byte[] bytes) throws IOException {
    ConsensusRequest.Envelope envelope = Codec.decode(ConsensusRequest.Envelope.class, bytes);
    requireSameCluster(from, envelope.cluster());
    if (envelope.cluster() != 0 && !mayJoin(envelope.configuration().all())) {
      throw new IOException(peers.self() + " is founding another cluster");
    }
    if (envelope.cluster() == 0
        && heardOfAnotherCluster
        && !founding
        && seeds.containsAll(envelope.configuration().all())) {
      throw new IOException(peers.self() + " no longer helps to found a cluster");
    }
    wakeFor(envelope);
    ElectionMonitor current = monitor;
    if (current == null) {
      throw new IOException(peers.self() + " has no log open");
    }
    RatisServer server = current.server();
    VoterConfiguration senders = envelope.configuration();
    return switch (envelope.request()) {
      case ConsensusRequest.GetStatus _ ->
          Codec.encode(CoordinatorStatus.class, current.status(senders));
      case ConsensusRequest.Vote(byte[] message) ->
          server.vote(message, senders, current.hearsALeader());
      case ConsensusRequest.Append(byte[] message) -> server.appendEntries(message, senders);
      case ConsensusRequest.Install(byte[] message) -> server.installSnapshot(message, senders);
      case ConsensusRequest.ReadIndex(byte[] message) -> server.readIndex(message);
    };
  }

  private void requireSameCluster(NodeId from, long cluster) throws IOException {
    if (cluster == 0 || peers.cluster() == 0 || cluster == peers.cluster()) {
      peersOfOtherClusters.remove(from);
      return;
    }
    if (peersOfOtherClusters.put(from, cluster) == null) {
      LOG.warning(foreign(from));
    }
    throw new IOException(foreign(from));
  }

  private String foreign(NodeId node) {
    return "the folder of %s belongs to cluster %s, and that of %s to cluster %s, so they refuse each other; see 'A wrong folder' in docs/operations.md"
        .formatted(
            node,
            HistoryPosition.format(peersOfOtherClusters.getOrDefault(node, 0L)),
            peers.self(),
            HistoryPosition.format(peers.cluster()));
  }

  /** A node is needed if the sender counts it as a coordinator, or is copying the log to it. */
  private void wakeFor(ConsensusRequest.Envelope envelope) {
    if (envelope.configuration().contains(peers.self())
        || envelope.request() instanceof ConsensusRequest.Append
        || envelope.request() instanceof ConsensusRequest.Install) {
      calledAtNanos = System.nanoTime();
      if (resting) {
        resting = false;
        LockSupport.unpark(watcher);
      }
    }
  }

  private void run() {
    while (!closed) {
      if (resting) {
        LockSupport.park();
        continue;
      }
      try {
        try (RatisServer server = open()) {
          live(new ElectionMonitor(peers, server));
        }
        if (mustStopFounding()) {
          folder.setLogAside();
          founding = false;
          resting = true;
        }
      } catch (IOException e) {
        String cause = folder.isFull() ? "the disk is full; free some space" : cause(e);
        warnOnce("the coordinators' log in " + folder.root() + " is out of use: " + cause);
        LockSupport.parkNanos(REOPEN_NANOS);
        resting = isUnneeded();
      }
    }
  }

  private RatisServer open() throws IOException {
    // The log's own configuration takes precedence, so this counts only while the log is empty.
    List<NodeId> group = founding ? seeds : List.of();
    boolean alone = seeds.equals(List.of(peers.self())) && knownCoordinators().size() <= 1;
    folder.prepare();
    try {
      return new RatisServer(folder, peers, group, alone, applied.join());
    } catch (IOException e) {
      if (alone || folder.isFull() || isPassing(cause(e))) {
        throw e;
      }
      folder.setLogAside();
      warnOnce(
          "the coordinators' log is damaged (%s); moved it to %s, and fetching it from the others"
              .formatted(cause(e), folder.damaged()));
      folder.prepare();
      return new RatisServer(folder, peers, group, alone, applied.join());
    }
  }

  /** Returns when the server should be closed, and opened again unless this node rests. */
  private void live(ElectionMonitor current) throws IOException {
    RestartGuard restartGuard = current.server().restartGuard();
    monitor = current;
    try {
      while (!closed && !resting && !mustStopFounding()) {
        current.server().mustBeAlive();
        if (Files.deleteIfExists(folder.trustFile()) && !restartGuard.proven()) {
          LOG.warning("voting at once, on the operator's word that this disk is not an old one");
          restartGuard.admit(restartGuard.openingId());
        }
        LockSupport.parkNanos(current.round());
        resting = !restartGuard.proven() && isUnneeded();
      }
    } finally {
      monitor = null;
    }
  }

  private boolean isUnneeded() {
    long now = System.nanoTime();
    return now - standByAtNanos < IDLE_NANOS && now - calledAtNanos > IDLE_NANOS;
  }

  private boolean mustStopFounding() {
    return founding && heardOfAnotherCluster && peers.cluster() == 0 && applied.join().isEmpty();
  }

  private boolean wasCoordinator() {
    return knownCoordinators().contains(peers.self());
  }

  private List<NodeId> knownCoordinators() {
    return peers.identity().lastSeen().coordinators();
  }

  private void warnOnce(String message) {
    if (!message.equals(lastWarning)) {
      LOG.warning(message);
    }
    lastWarning = message;
  }

  /** Whether the system, and not the log's contents, is at fault. */
  private static boolean isPassing(String cause) {
    return Stream.of(
            "No space left", "quota exceeded", "Too many open", "Permission denied", "Read-only")
        .anyMatch(cause::contains);
  }

  private static String cause(Throwable failure) {
    Throwable cause = failure.getCause();
    return cause == null ? String.valueOf(failure.getMessage()) : cause(cause);
  }
}
