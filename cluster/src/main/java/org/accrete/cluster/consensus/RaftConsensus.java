package org.accrete.cluster.consensus;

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
import org.accrete.base.wire.Codec;
import org.accrete.base.world.Network;
import org.accrete.base.world.Network.Traffic;
import org.accrete.base.world.NodeId;
import org.accrete.cluster.calls.Calls;
import org.accrete.cluster.process.Halt;
import org.accrete.control.port.Consensus;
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
  private final CompletableFuture<Applied> applied = new CompletableFuture<>();
  private final LogFolder folder;
  private final Fellows fellows;
  private volatile @Nullable Watch watch;
  private volatile boolean caughtUp;
  private volatile boolean closed;
  private volatile String complaint = "";

  /** A silent leader is borne for {@code slack} times as long as is usual. */
  public RaftConsensus(
      Path folder, NodeId self, List<NodeId> coordinators, Network network, int slack) {
    this.folder = new LogFolder(folder);
    List<NodeId> others = coordinators.stream().filter(node -> !node.equals(self)).toList();
    fellows =
        new Fellows(
            self, others, new Calls(network, Traffic.CONSENSUS, serving, this::serve), slack);
  }

  /** Opens the log in the background. */
  public void start(StateMachine machine) {
    ExitUtils.disableSystemExit();
    applied.complete(new Applied(machine));
    watcher.setUncaughtExceptionHandler((_, failure) -> Halt.because("a coordinator", failure));
    watcher.start();
  }

  public void receive(NodeId from, byte[] frame) {
    if (!closed) {
      fellows.calls().receive(from, frame);
    }
  }

  public void unreachable(NodeId node) {
    fellows.calls().unreachable(node);
    Watch current = watch;
    if (current != null && current.unreachable(node)) {
      LockSupport.unpark(watcher);
    }
  }

  @Override
  public void suspect(NodeId leader, long silentNanos) {
    Watch current = watch;
    if (current != null && current.overdue(leader, silentNanos)) {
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
    Watch current = watch;
    return current == null
        ? Optional.of(complaint).filter(text -> !text.isEmpty())
        : current.obstacle();
  }

  @Override
  public OptionalLong leadingTerm() {
    Replica replica = proven().orElse(null);
    if (replica == null) {
      return OptionalLong.empty();
    }
    long term = replica.term();
    return replica.leads() && replica.term() == term ? OptionalLong.of(term) : OptionalLong.empty();
  }

  @Override
  public CompletableFuture<Void> propose(byte[] entry) {
    return whenProven(replica -> replica.append(LogReader.change(entry)));
  }

  @Override
  public CompletableFuture<Void> confirm() {
    return whenProven(Replica::read);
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

  private Optional<Replica> proven() {
    return Optional.ofNullable(watch)
        .map(Watch::replica)
        .filter(replica -> replica.probation().proven());
  }

  private CompletableFuture<Void> whenProven(Function<Replica, CompletableFuture<Void>> action) {
    return proven()
        .map(action)
        .orElseGet(() -> CompletableFuture.failedFuture(new IOException("not caught up yet")));
  }

  private byte[] serve(NodeId from, byte[] request) throws IOException {
    Watch current = watch;
    if (current == null || !fellows.others().contains(from)) {
      throw new IOException("not serving " + from + " as a coordinator");
    }
    Replica replica = current.replica();
    return switch (Codec.decode(Request.class, request)) {
      case Request.Ask _ -> Codec.encode(Standing.class, current.standing());
      case Request.Vote(byte[] message) -> replica.vote(message);
      case Request.Append(byte[] message) -> replica.appendEntries(message);
      case Request.Install(byte[] message) -> replica.installSnapshot(message);
      case Request.ReadIndex(byte[] message) -> replica.readIndex(message);
    };
  }

  private void run() {
    while (!closed) {
      try (Replica replica = open()) {
        live(new Watch(fellows, replica));
      } catch (IOException e) {
        String cause = folder.isFull() ? "the disk is full; free some space" : cause(e);
        complain("the coordinators' log in " + folder.root() + " is out of use: " + cause);
        LockSupport.parkNanos(REOPEN_NANOS);
      }
    }
  }

  private Replica open() throws IOException {
    folder.prepare();
    try {
      return new Replica(folder, fellows, applied.join());
    } catch (IOException e) {
      if (fellows.others().isEmpty() || folder.isFull() || isPassing(cause(e))) {
        throw e;
      }
      folder.setLogAside();
      complain(
          "the coordinators' log is damaged (%s); moved it to %s, and fetching it from the others"
              .formatted(cause(e), folder.damaged()));
      folder.prepare();
      return new Replica(folder, fellows, applied.join());
    }
  }

  private void live(Watch current) throws IOException {
    watch = current;
    try {
      while (!closed) {
        current.replica().mustBeAlive();
        Probation probation = current.replica().probation();
        if (Files.deleteIfExists(folder.voucher()) && !probation.proven()) {
          LOG.warning("voting at once, on the operator's word that this disk is not an old one");
          probation.admit(probation.life());
        }
        LockSupport.parkNanos(current.round());
      }
    } finally {
      watch = null;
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
