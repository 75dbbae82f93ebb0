package org.accrete.server.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.logging.Logger;
import org.accrete.control.port.Consensus;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of replacing, adding or removing a coordinator, one at a time.
 *
 * <p>A successor may have a log from an earlier time as a coordinator, even from a history that was
 * given up for a backup, so it is first told to drop it. That is safe only if it is no coordinator
 * now, which a deposed leader cannot know. So the leader asks it for a token, which changes with
 * every vote or entry that it is asked for, then proves that it still leads, and then sends the
 * token back.
 */
final class Replacement {
  /** The clock by which a copy is given up. */
  interface Timer {
    Timer REAL =
        (delay, executor) ->
            CompletableFuture.delayedExecutor(delay.toMillis(), MILLISECONDS, executor);

    Executor after(Duration delay, Executor executor);
  }

  private static final Logger LOG = Logger.getLogger(Replacement.class.getName());

  /** A successor opens its log when it is first asked, and has so many failure timeouts for it. */
  private static final int TIMEOUTS_TO_OPEN = 7;

  private static final long OPENING_POLL_MILLIS = 30;

  private static final int TIMEOUTS_TO_COPY = 20;

  /** All that one chunk of a snapshot may take: its write, and the check of those who stay. */
  private static final int TIMEOUTS_PER_CHUNK = LinkRpc.TIMEOUTS_TO_WRITE + 1;

  private final CoordinatorPeers peers;
  private final Executor executor;
  private final Timer timer;
  private volatile CompletableFuture<?> running = CompletableFuture.completedFuture(null);
  private volatile @Nullable NodeId successor;

  Replacement(CoordinatorPeers peers, Executor executor, Timer timer) {
    this.peers = peers;
    this.executor = executor;
    this.timer = timer;
  }

  boolean isUnderWay() {
    return !running.isDone();
  }

  boolean isUnderWayFor(NodeId node) {
    return isUnderWay() && node.equals(successor);
  }

  /** See {@link Consensus#replace}, {@link Consensus#add} and {@link Consensus#remove}. */
  boolean begin(ElectionMonitor monitor, Optional<NodeId> leaving, Optional<NodeId> successor) {
    if (isUnderWay()) {
      return false;
    }
    this.successor = successor.orElse(null);
    running =
        running
            .thenComposeAsync(_ -> run(monitor, leaving, successor), executor)
            .exceptionally(failure -> {
              LOG.warning(describe(leaving, successor) + ": " + Failures.cause(failure));
              return null;
            });
    return true;
  }

  private static String describe(Optional<NodeId> leaving, Optional<NodeId> successor) {
    return successor
        .map(node -> node + " could not " + leaving.map(old -> "replace " + old).orElse("be added"))
        .orElseGet(() -> leaving.orElseThrow() + " could not be removed");
  }

  private CompletableFuture<Void> run(
      ElectionMonitor monitor, Optional<NodeId> leaving, Optional<NodeId> successor) {
    RatisServer server = monitor.server();
    List<NodeId> staying =
        monitor.voters().voting().stream()
            .filter(node -> !leaving.equals(Optional.of(node)))
            .sorted()
            .toList();
    if (!server.configuration().isMajority(staying)) {
      // The successor may follow nobody until it has heard from them.
      return CompletableFuture.failedFuture(new IOException("too few of the others can vote"));
    }
    // Ratis would not let a leader that is leaving stand again, though it had the longest log.
    return leaving.equals(Optional.of(peers.self()))
        ? server.client().handOver(staying.getFirst())
        : successor
            .map(node -> swap(server, staying, leaving, node))
            .orElseGet(() -> remove(server, staying, leaving));
  }

  private CompletableFuture<Void> remove(
      RatisServer server, List<NodeId> staying, Optional<NodeId> leaving) {
    VoterConfiguration before = server.configuration();
    VoterConfiguration after = before.replacing(leaving, Optional.empty());
    return before.isJoint()
        ? CompletableFuture.completedFuture(null)
        : allAnswer(staying, before)
            .thenComposeAsync(
                _ -> server.client().replace(before.current(), after.current()), executor);
  }

  private CompletableFuture<Void> swap(
      RatisServer server, List<NodeId> staying, Optional<NodeId> leaving, NodeId successor) {
    VoterConfiguration before = server.configuration();
    if (before.contains(successor) || before.isJoint()) {
      return CompletableFuture.completedFuture(null);
    }
    server.staging().require(() -> allAnswer(staying, before));
    VoterConfiguration after = before.replacing(leaving, Optional.of(successor));
    Duration timeout = peers.timeout().multipliedBy(3);
    return peers
        .ask(successor, before, new ConsensusRequest.GetToken(), timeout)
        .thenComposeAsync(
            token ->
                server
                    .client()
                    .append(RatisStateMachine.NO_CHANGE)
                    .thenApply(_ -> new ConsensusRequest.DropLog(token)),
            executor)
        .thenCompose(drop ->
            before.equals(server.configuration())
                ? peers.ask(successor, before, drop, timeout)
                : CompletableFuture.failedFuture(new IOException("the leader changed")))
        .thenComposeAsync(_ -> admit(server, successor, after, System.nanoTime()), executor)
        .thenCompose(_ -> allAnswer(staying, before))
        .thenComposeAsync(_ -> change(server, before, after), executor);
  }

  /**
   * Ratis drops a successor's sender if that fails, as when a snapshot purges what it is reading,
   * and then waits for it for ever. Only the end of the term cancels the change.
   */
  private CompletableFuture<Void> change(
      RatisServer server, VoterConfiguration before, VoterConfiguration after) {
    CompletableFuture<Void> change = server.client().replace(before.current(), after.current());
    long bytes = server.snapshotFile().map(file -> file.toFile().length()).orElse(0L);
    timer
        .after(timeToCopy(bytes), executor)
        .execute(() -> {
          if (!change.isDone() && before.equals(server.configuration())) {
            LOG.warning("the log has not reached " + successor + ": stepping down, to try again");
            var _ = server.client().stepDown();
          }
        });
    return change;
  }

  /** A copy that is only slow must end in this time, since the next would begin from nothing. */
  private Duration timeToCopy(long snapshotBytes) {
    long chunks = snapshotBytes / RatisSettings.SNAPSHOT_CHUNK_BYTES;
    long timeoutNanos =
        Math.max(peers.timings().silenceNanos(), HeartbeatSettings.DEFAULT.silenceNanos());
    return Duration.ofNanos(timeoutNanos)
        .multipliedBy(TIMEOUTS_TO_COPY + chunks * TIMEOUTS_PER_CHUNK);
  }

  /**
   * Puts the successor's admission in the log that it is about to be sent. It can then vote from
   * the moment that it is a member, which makes up for a coordinator that is lost just then.
   */
  private CompletableFuture<Void> admit(
      RatisServer server, NodeId successor, VoterConfiguration after, long beganNanos) {
    Executor later = CompletableFuture.delayedExecutor(OPENING_POLL_MILLIS, MILLISECONDS, executor);
    return peers
        .ask(successor, after, new ConsensusRequest.GetStatus(), peers.timeout())
        .thenComposeAsync(
            answer -> {
              long opening = Codec.decode(CoordinatorStatus.class, answer).openingId();
              return server.client().append(RatisStateMachine.admission(opening));
            },
            executor)
        .exceptionallyComposeAsync(
            failure ->
                System.nanoTime() - beganNanos < TIMEOUTS_TO_OPEN * peers.timeout().toNanos()
                    ? admit(server, successor, after, beganNanos)
                    : CompletableFuture.failedFuture(failure),
            later);
  }

  /** The change should not begin without them, and one may have gone silent only a moment ago. */
  private CompletableFuture<Void> allAnswer(List<NodeId> staying, VoterConfiguration own) {
    return CompletableFuture.allOf(
        staying.stream()
            .filter(node -> !node.equals(peers.self()))
            .map(node -> peers.ask(node, own, new ConsensusRequest.GetStatus(), peers.timeout()))
            .toArray(CompletableFuture<?>[]::new));
  }
}
