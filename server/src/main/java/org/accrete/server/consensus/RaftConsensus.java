package org.accrete.server.consensus;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.logging.Logger;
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
 * opened again, what {@link LogRecovery} finds damaged is fetched from the others, and a full disk
 * is waited out.
 *
 * <p>Invariant: logs of two clusters never meet, and no node begins a log by itself. Every log
 * descends from a {@link FirstLog}, which only an operator's command writes.
 */
public final class RaftConsensus implements Consensus, AutoCloseable {
  private static final Logger LOG = Logger.getLogger(RaftConsensus.class.getName());
  private static final long REOPEN_NANOS = 1_000_000_000;

  private static final long REPLAY_POLL_NANOS = 2_000_000;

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
  private final Replacement replacement;
  private final TermCheck termCheck;
  private final SuccessorReset reset = new SuccessorReset();

  private volatile @Nullable ElectionMonitor monitor;
  private volatile boolean resting;
  private volatile boolean wasCalled;

  private volatile long calledAtNanos = System.nanoTime();
  private volatile long standByAtNanos = System.nanoTime() - IDLE_NANOS;
  private volatile boolean closed;
  private volatile String lastWarning = "";

  /**
   * Opens nothing until {@link #start}.
   *
   * @param seeds the addresses that the operator gave
   */
  public RaftConsensus(
      Path folder,
      NodeId self,
      String host,
      List<NodeId> seeds,
      FolderIdentity identity,
      Network network,
      HeartbeatSettings timings) {
    this(folder, self, host, seeds, identity, network, timings, Replacement.Timer.REAL);
  }

  RaftConsensus(
      Path folder,
      NodeId self,
      String host,
      List<NodeId> seeds,
      FolderIdentity identity,
      Network network,
      HeartbeatSettings timings,
      Replacement.Timer timer) {
    this.folder = new LogFolder(folder);
    this.seeds = seeds;
    RpcChannel rpc = new RpcChannel(network, Traffic.CONSENSUS, serving, this::serve);
    peers =
        new CoordinatorPeers(
            self, host, rpc, identity, timings, new HistoryCheck(self, applied::join));
    replacement = new Replacement(peers, serving, timer);
    termCheck = new TermCheck(peers);
    resting = !this.folder.hasLog();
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
    if (!closed && applied.isDone()) {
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
    Optional<String> foreigner = peers.histories().obstacle();
    if (foreigner.isPresent() || current != null) {
      return foreigner.or(() -> Objects.requireNonNull(current).obstacle());
    }
    if (resting && !folder.hasLog() && wasCoordinator()) {
      return Optional.of(
          "the coordinator " + peers.self() + " has lost its log" + ElectionMonitor.SEE);
    } else if (resting
        && !folder.hasLog()
        && seeds.contains(peers.self())
        && knownCoordinators().isEmpty()) {
      return Optional.of(
          ("%s has no log, and waits for a coordinator that has one. If a volume is missing, mount"
                  + " it. Only `accrete init` makes a new cluster")
              .formatted(peers.self()));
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
    return whenProven(server -> server.client().append(RatisStateMachine.change(entry)));
  }

  @Override
  public CompletableFuture<Void> confirm() {
    return whenProven(server -> {
      CompletableFuture<Void> stillLatest = termCheck.begin(server);
      return server.client().read().thenCompose(_ -> stillLatest);
    });
  }

  @Override
  public Voters voters() {
    ElectionMonitor current = monitor;
    return current == null ? Voters.NONE : current.voters();
  }

  @Override
  public boolean replace(NodeId leaving, NodeId successor) {
    return change(Optional.of(leaving), Optional.of(successor));
  }

  @Override
  public void handOver(NodeId successor) {
    // Ratis may hold a lock while it waits for a hung disk.
    serving.execute(() -> {
      var _ = whenProven(server -> server.client().handOver(successor));
    });
  }

  @Override
  public boolean isResizable() {
    return true;
  }

  @Override
  public boolean add(NodeId successor) {
    return change(Optional.empty(), Optional.of(successor));
  }

  @Override
  public boolean remove(NodeId leaving) {
    return change(Optional.of(leaving), Optional.empty());
  }

  private boolean change(Optional<NodeId> leaving, Optional<NodeId> successor) {
    ElectionMonitor current = monitor;
    return current != null && caughtUp() && replacement.begin(current, leaving, successor);
  }

  @Override
  public boolean isSuccessor(NodeId node) {
    return replacement.isUnderWayFor(node)
        || proven()
            .map(RatisServer::configuration)
            .filter(voters -> voters.isJoint() && !voters.previous().contains(node))
            .filter(voters -> voters.contains(node))
            .isPresent();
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
  @Override
  public boolean caughtUp() {
    return proven().isPresent();
  }

  /** Whether this node would refuse a pre-vote, since another leads and is well. */
  boolean hearsALeader() {
    return Optional.ofNullable(monitor).filter(ElectionMonitor::hearsALeader).isPresent();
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
    if (!envelope.addressee().equals(peers.self())) {
      throw new IOException(peers.self() + " does not answer for " + envelope.addressee());
    }
    peers.histories().requireSameCluster(from, envelope.cluster(), peers.cluster());

    ConsensusRequest.Answer answer =
        switch (envelope.request()) {
          case ConsensusRequest.GetToken _ ->
              new ConsensusRequest.Answer(HistoryPosition.NONE, reset.token());
          case ConsensusRequest.DropLog(byte[] token) -> {
            CompletableFuture<Void> dropped = reset.request(token);
            LockSupport.unpark(watcher);
            RpcChannel.await(dropped);
            yield new ConsensusRequest.Answer(HistoryPosition.NONE, new byte[0]);
          }
          case ConsensusRequest.ForLog request -> serveFromLog(from, envelope, request);
        };
    return Codec.encode(ConsensusRequest.Answer.class, answer);
  }

  private ConsensusRequest.Answer serveFromLog(
      NodeId from, ConsensusRequest.Envelope envelope, ConsensusRequest.ForLog request)
      throws IOException {
    ElectionMonitor current = monitor;
    peers.histories().requireSameHistory(from, envelope.applied());
    if (!(request instanceof ConsensusRequest.GetStatus)) {
      reset.noteUse();
    }
    wakeFor(envelope);
    if (current == null) {
      throw new IOException(peers.self() + " has no log open");
    }
    byte[] body = current.serve(request, envelope.configuration());
    return new ConsensusRequest.Answer(peers.histories().position(), body);
  }

  /** A node is needed if the sender counts it as a coordinator, or is copying the log to it. */
  private void wakeFor(ConsensusRequest.Envelope envelope) {
    if (envelope.configuration().contains(peers.self())
        || envelope.request() instanceof ConsensusRequest.Append
        || envelope.request() instanceof ConsensusRequest.Install) {
      calledAtNanos = System.nanoTime();
      wasCalled = true;
      if (resting) {
        resting = false;
        LockSupport.unpark(watcher);
      }
    }
  }

  private void run() {
    while (!closed) {
      reset.requested().ifPresent(this::dropLog);
      if (resting) {
        LockSupport.park();
        continue;
      }
      try {
        openAndLive();

      } catch (IOException | RuntimeException e) {
        // Ratis throws unchecked exceptions too, for a full disk or a log that it has closed.
        String cause =
            folder.reserve().isDiskFull() ? "the disk is full; free some space" : Failures.cause(e);
        warnOnce("the coordinators' log in " + folder.root() + " is out of use: " + cause);
        LockSupport.parkNanos(REOPEN_NANOS);
        resting = isUnneeded();
      }
    }
  }

  private void openAndLive() throws IOException {
    RatisServer server = open();
    try (server) {
      live(server);
    } catch (IOException | RuntimeException e) {
      if (!server.wasDismissed()) {
        throw e;
      }
      LOG.info("this node has been replaced as a coordinator, and closes its log");
      LockSupport.parkNanos(REOPEN_NANOS);
      resting = isUnneeded();
    }
  }

  private void dropLog(CompletableFuture<Void> dropped) {
    try {
      folder.retireLog();
      applied.join().clear();

      resting = true;
      dropped.complete(null);
    } catch (IOException e) {
      dropped.completeExceptionally(e);
    }
  }

  private RatisServer open() throws IOException {
    boolean knowsNoOther =
        !wasCalled && knownCoordinators().stream().allMatch(peers.self()::equals);
    LogRecovery.Outcome found = LogRecovery.run(folder, knowsNoOther);
    folder.reserve().keep();
    return new RatisServer(folder, found, peers, applied.join());
  }

  /** Returns when the server should be closed, and opened again unless this node rests. */
  private void live(RatisServer server) throws IOException {
    // Until then, HistoryCheck would judge this log by its beginning.
    while (!closed && !server.hasReplayed()) {
      server.mustBeAlive();
      LockSupport.parkNanos(REPLAY_POLL_NANOS);
    }

    ElectionMonitor current = new ElectionMonitor(peers, server);
    LogScrubber scrubber = new LogScrubber(folder, server, serving);
    LogCompactor compactor = new LogCompactor(folder, server, serving);
    LogMirror mirror = new LogMirror(folder);
    boolean wasListed = wasCoordinator();
    monitor = current;
    try {
      while (!closed && !resting && reset.requested().isEmpty()) {
        server.mustBeAlive();
        folder.reserve().watch();

        Voters voters = current.voters();
        scrubber.step(
            server.leads()
                && (replacement.isUnderWay() || voters.voting().size() < voters.members().size()));
        compactor.step();
        mirror.step(server);
        LockSupport.parkNanos(current.round());
        // A successor that is cut off may not have heard that it is one, and must keep its vote.
        wasListed |= wasCoordinator();
        boolean mayBeNew = !wasListed && server.configuration().contains(peers.self());
        resting = isUnneeded() && !(server.restartGuard().proven() && mayBeNew);
      }
      mirror.update(server);
    } finally {
      monitor = null;
    }
  }

  private boolean isUnneeded() {
    long now = System.nanoTime();
    return now - standByAtNanos < IDLE_NANOS && now - calledAtNanos > IDLE_NANOS;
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
}
