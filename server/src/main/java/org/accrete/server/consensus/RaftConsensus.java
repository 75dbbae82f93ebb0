package org.accrete.server.consensus;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.accrete.control.port.Consensus;
import org.accrete.core.env.Network;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;
import org.accrete.server.process.Halt;
import org.accrete.server.rpc.RpcChannel;
import org.apache.ratis.util.ExitUtils;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's part in the replicated log, kept going whatever happens to its disk: a log that
 * fails is opened again, one that is damaged is set aside and fetched from the others, and a full
 * disk is waited out.
 */
public final class RaftConsensus implements Consensus, AutoCloseable {
  private static final Logger LOG = Logger.getLogger(RaftConsensus.class.getName());
  private static final long REOPEN_NANOS = 1_000_000_000;

  private final ExecutorService serving =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("consensus-", 0).daemon().factory());
  private final Thread watcher =
      Thread.ofPlatform().name("coordinator").daemon().unstarted(this::run);
  private final CompletableFuture<AppliedState> applied = new CompletableFuture<>();
  private final LogFolder folder;
  private final CoordinatorPeers peers;
  private volatile @Nullable ElectionMonitor monitor;
  private volatile boolean caughtUp;
  private volatile boolean closed;
  private volatile String complaint = "";

  /** A silent leader is tolerated for {@code slack} times as long as is usual. */
  public RaftConsensus(
      Path folder, NodeId self, List<NodeId> coordinators, Network network, int slack) {
    this.folder = new LogFolder(folder);
    List<NodeId> others = coordinators.stream().filter(node -> !node.equals(self)).toList();
    peers =
        new CoordinatorPeers(
            self, others, new RpcChannel(network, Traffic.CONSENSUS, serving, this::serve), slack);
  }

  /** Opens the log in the background. */
  public void start(StateMachine machine) {
    ExitUtils.disableSystemExit();
    applied.complete(new AppliedState(machine));
    watcher.setUncaughtExceptionHandler((_, failure) -> Halt.because("a coordinator", failure));
    watcher.start();
  }

  public void receive(NodeId from, byte[] frame) {
    if (!closed) {
      peers.rpc().receive(from, frame);
    }
  }

  public void unreachable(NodeId node) {
    peers.rpc().unreachable(node);
    ElectionMonitor current = monitor;
    if (current != null && current.unreachable(node)) {
      LockSupport.unpark(watcher);
    }
  }

  

  /** Whether this coordinator has caught up since the process started. */
  public boolean caughtUp() {
    caughtUp = caughtUp || proven().isPresent();
    return caughtUp;
  }

  /** What this coordinator can see that may keep the group from having a leader. */
  public Optional<String> obstacle() {
    ElectionMonitor current = monitor;
    return current == null
        ? Optional.of(complaint).filter(text -> !text.isEmpty())
        : current.obstacle();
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
  public void close() {
    closed = true;
    LockSupport.unpark(watcher);
    try {
      watcher.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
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

  private byte[] serve(NodeId from, byte[] request) throws IOException {
    ElectionMonitor current = monitor;
    if (current == null || !peers.others().contains(from)) {
      throw new IOException("not serving " + from + " as a coordinator");
    }
    RatisServer server = current.server();
    return switch (Codec.decode(ConsensusRequest.class, request)) {
      case ConsensusRequest.GetStatus _ -> Codec.encode(CoordinatorStatus.class, current.status());
      case ConsensusRequest.Vote(byte[] message) -> server.vote(message);
      case ConsensusRequest.Append(byte[] message) -> server.appendEntries(message);
      case ConsensusRequest.Install(byte[] message) -> server.installSnapshot(message);
      case ConsensusRequest.ReadIndex(byte[] message) -> server.readIndex(message);
    };
  }

  private void run() {
    while (!closed) {
      try (RatisServer server = open()) {
        live(new ElectionMonitor(peers, server));
      } catch (IOException e) {
        String cause = folder.isFull() ? "the disk is full; free some space" : cause(e);
        complain("the coordinators' log in " + folder.root() + " is out of use: " + cause);
        LockSupport.parkNanos(REOPEN_NANOS);
      }
    }
  }

  private RatisServer open() throws IOException {
    folder.prepare();
    try {
      return new RatisServer(folder, peers, applied.join());
    } catch (IOException e) {
      if (peers.others().isEmpty() || folder.isFull() || isPassing(cause(e))) {
        throw e;
      }
      folder.setLogAside();
      complain(
          "the coordinators' log is damaged (%s); moved it to %s, and fetching it from the others"
              .formatted(cause(e), folder.damaged()));
      folder.prepare();
      return new RatisServer(folder, peers, applied.join());
    }
  }

  private void live(ElectionMonitor current) throws IOException {
    monitor = current;
    try {
      while (!closed) {
        current.server().mustBeAlive();
        RestartGuard restartGuard = current.server().restartGuard();
        if (Files.deleteIfExists(folder.trustFile()) && !restartGuard.proven()) {
          LOG.warning("voting at once, on the operator's word that this disk is not an old one");
          restartGuard.admit(restartGuard.openingId());
        }
        LockSupport.parkNanos(current.round());
      }
    } finally {
      monitor = null;
    }
  }

  private void complain(String message) {
    if (!message.equals(complaint)) {
      LOG.warning(message);
    }
    complaint = message;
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
