package org.accrete.server.consensus;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.control.membership.AdaptiveTimeout;
import org.accrete.control.port.Consensus;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;

/**
 * Asks the other coordinators how they stand, ten times a second, and acts on the answers: as
 * leader it admits the unproven, and as follower it calls an election without waiting for Ratis's
 * timeout.
 *
 * <p>Only speed depends on the suspicions here. An election is called only if a quorum lacks a
 * leader, so one bad link deposes nobody, and only by the best placed, so votes do not split.
 */
final class ElectionMonitor {
  private static final Logger LOG = Logger.getLogger(ElectionMonitor.class.getName());

  /** A disk may be this many failure timeouts behind the others before its leader is replaced. */
  private static final int TIMEOUTS_OF_DISK_LAG = 3;

  private static final long ROUND_NANOS = 100_000_000;
  private static final long HURRIED_ROUND_NANOS = 10_000_000;
  private static final long FRESH_NANOS = 3 * ROUND_NANOS;

  static final String SEE = "; see 'A coordinator that is gone' in docs/operations/repair.md";

  private record PeerStatus(CoordinatorStatus status, long atNanos) {}

  private final CoordinatorPeers peers;
  private final RatisServer server;
  private final Map<NodeId, PeerStatus> heard = new ConcurrentHashMap<>();
  private final Map<NodeId, AdaptiveTimeout> timeouts = new ConcurrentHashMap<>();
  private final Set<NodeId> broken = ConcurrentHashMap.newKeySet();
  private final Map<NodeId, CompletableFuture<?>> asking = new HashMap<>();
  private final Map<NodeId, CompletableFuture<?>> admitting = new HashMap<>();
  private volatile long awakeSinceNanos = System.nanoTime();
  private volatile long lastRoundNanos = System.nanoTime();
  private long enoughStayedAtNanos = System.nanoTime();
  private final LeaderDiskLag diskLag = new LeaderDiskLag();
  private volatile boolean leaderLags;
  private volatile List<NodeId> settledMembers = List.of();
  private Optional<NodeId> reported = Optional.empty();

  ElectionMonitor(CoordinatorPeers peers, RatisServer server) {
    this.peers = peers;
    this.server = server;
    server.secondHost().observe(this::votingFollowers);
  }

  RatisServer server() {
    return server;
  }

  byte[] serve(ConsensusRequest.ForLog request, VoterConfiguration senders) throws IOException {
    return switch (request) {
      case ConsensusRequest.GetStatus _ -> Codec.encode(CoordinatorStatus.class, status(senders));
      case ConsensusRequest.Vote vote -> server.vote(vote, senders, hearsALeader());
      case ConsensusRequest.Append(byte[] message) -> server.appendEntries(message, senders);
      case ConsensusRequest.Install(byte[] message) -> server.installSnapshot(message, senders);
      case ConsensusRequest.ReadIndex(byte[] message) -> server.readIndex(message);
      case ConsensusRequest.TakeOver(byte[] message) -> server.takeOver(message);
    };
  }

  private CoordinatorStatus status() {
    return status(server.configuration());
  }

  private CoordinatorStatus status(VoterConfiguration askers) {
    return server.status(
        askers,
        () -> leaderLags || server.leader().map(this::isLost).orElseGet(() -> !hearsALeader()));
  }

  /**
   * Whether a coordinator has said within its failure timeout that it leads, and its disk keeps up.
   * This node's own pauses count, or one that stutters would refuse every election.
   */
  boolean hearsALeader() {
    long now = System.nanoTime();
    return !leaderLags
        && heardWithin(node -> timeout(node).nanos(now)).values().stream()
            .anyMatch(other -> other.leads() && other.term() >= server.term());
  }

  /**
   * A leader reports the new group only once that is committed. Until then the others may have only
   * the joint configuration, and would need a majority of the old group to elect a successor.
   */
  Consensus.Voters voters() {
    VoterConfiguration voters = server.configuration();
    List<NodeId> members = settledMembers;
    if (members.isEmpty() || voters.isJoint() || !server.leads() || server.isCommitted(voters)) {
      members = voters.isJoint() ? voters.previous() : voters.current();
      settledMembers = members;
    }
    return new Consensus.Voters(
        members, members.stream().filter(this::isVoting).collect(Collectors.toSet()));
  }

  /** What may be keeping the group from having a leader, in words for the operator. */
  Optional<String> obstacle() {
    Map<NodeId, CoordinatorStatus> all = fresh();
    try {
      all.put(peers.self(), status());
    } catch (IllegalArgumentException | IllegalStateException closed) {
      return Optional.empty(); // Ratis has just closed the log.
    }
    List<NodeId> empty =
        all.entrySet().stream()
            .filter(each -> each.getValue().lastTerm() == 0)
            .map(Map.Entry::getKey)
            .toList();
    List<NodeId> mayHaveLogs =
        server.configuration().all().stream().filter(node -> !empty.contains(node)).toList();
    List<NodeId> missing = missing();
    if (server.isUnused() && !server.configuration().contains(peers.self())) {
      return Optional.of(
          "%s has the cluster's first log, which names only the coordinators %s. Advertise one of those addresses, or name this one in `accrete recover --coordinators`"
              .formatted(peers.self(), server.configuration().all()));
    } else if (!missing.isEmpty() && hasMoved()) {
      return Optional.of(
          "the log of %s names the coordinators %s, which do not answer. If their addresses have changed, see 'New addresses' in docs/operations/repair.md"
              .formatted(peers.self(), missing));
    } else if (!empty.isEmpty()
        && !server.configuration().isMajority(mayHaveLogs)
        && !empty.contains(peers.self())
        && !server.isUnused()) {
      return Optional.of(
          "the coordinators %s have lost their logs. Mount their folders, or run `accrete recover`; see 'Recovering a cluster' in docs/operations/repair.md"
              .formatted(empty));
    } else if (missing.isEmpty()) {
      return Optional.empty();
    }
    String silent = "the coordinators " + missing + " do not answer";
    return Optional.of(
        server.restartGuard().proven()
            ? silent
            : "%s, and %s has restarted and cannot vote until they do. Start them, if need be with empty disks%s"
                .formatted(silent, peers.self(), SEE));
  }

  private boolean hasMoved() {
    return !server.configuration().contains(peers.self())
        && missing().equals(server.configuration().all());
  }

  /** Notes a refused connection, and says whether that is news of a coordinator. */
  boolean unreachable(NodeId node) {
    return server.configuration().contains(node) && broken.add(node);
  }

  /** Does one round, and says how soon the next is due. */
  long round() throws IOException {
    long now = System.nanoTime();
    if (now - lastRoundNanos > peers.timeout().toNanos() / 2) {
      awakeSinceNanos = now; // The silence was our own.
    }
    lastRoundNanos = now;
    Stream.concat(
            server.configuration().all().stream(), server.restartGuard().wantedWitnesses().stream())
        .filter(node -> !node.equals(peers.self()))
        .forEach(other -> once(asking, other, () -> ask(other)));
    stepDownIfDeposed();
    watchSwap(now);
    Optional<NodeId> leader = server.leader();
    leaderLags = leader.map(fresh()::get).filter(it -> lags(it, now)).isPresent();
    CoordinatorStatus own = status();
    if (leader.isPresent() && !leader.equals(reported)) {
      reported = leader;
      LOG.info(leader.get() + " leads the coordinators in term " + own.term());
    }
    if (server.leads()) {
      admit(peers.self(), own);
      fresh().forEach(this::admit);
    } else if (shouldStand(own) && server.standForElection()) {
      String fault = leaderLags ? " is held up by its disk" : " is lost";
      LOG.info(leader.map(lost -> lost + fault).orElse("no leader") + ": calling an election");
    }
    boolean settling =
        (own.leaderless() || !own.proven())
            && server
                .configuration()
                .isMajority(
                    Stream.concat(Stream.of(peers.self()), fresh().keySet().stream()).toList());
    return settling ? HURRIED_ROUND_NANOS : ROUND_NANOS;
  }

  private void watchSwap(long now) {
    VoterConfiguration voters = server.configuration();
    if (!voters.isJoint()
        || voters.isMajority(
            voters.all().stream().filter(node -> voters.stays(node) && !isLost(node)).toList())) {
      enoughStayedAtNanos = now;
    }
    server.staging().setShortOfVoters(now - enoughStayedAtNanos > peers.timeout().toNanos() / 2);
  }

  private Set<NodeId> votingFollowers() {
    VoterConfiguration voters = server.configuration();
    return voters.all().stream()
        .filter(node -> !node.equals(peers.self()) && voters.stays(node) && isVoting(node))
        .collect(Collectors.toSet());
  }

  private boolean lags(CoordinatorStatus leader, long now) {
    return diskLag.observe(leader, status(), now)
        > TIMEOUTS_OF_DISK_LAG
            * Math.max(peers.timings().silenceNanos(), HeartbeatSettings.DEFAULT.silenceNanos());
  }

  /** Ends when it is time to ask again. An answer that comes later still counts. */
  private CompletableFuture<?> ask(NodeId other) {
    long askedAt = System.nanoTime();
    return peers
        .ask(
            other,
            server.configuration(),
            new ConsensusRequest.GetStatus(),
            Duration.ofNanos(timeout(other).nanos(askedAt)))
        .thenAccept(answer -> {
          CoordinatorStatus status = Codec.decode(CoordinatorStatus.class, answer);
          long now = System.nanoTime();
          timeout(other).observe(now - askedAt, now);
          server.secondHost().locate(other, status.host().equals(peers.host()));
          heard.put(other, new PeerStatus(status, now));
          broken.remove(other);
          server.restartGuard().witness(other, status.term());
        })
        .copy()
        .orTimeout(peers.timings().suspicionNanos(), TimeUnit.NANOSECONDS);
  }

  private void stepDownIfDeposed() throws IOException {
    for (Map.Entry<NodeId, CoordinatorStatus> other : fresh().entrySet()) {
      long term = other.getValue().term();
      if (server.leader().equals(Optional.of(peers.self())) && term > server.term()) {
        server.learnTerm(other.getKey(), term);
      }
    }
  }

  private void admit(NodeId node, CoordinatorStatus status) {
    if (!status.proven() && status.term() == server.term()) {
      once(
          admitting,
          node,
          () -> server.client().append(RatisStateMachine.admission(status.openingId())));
    }
  }

  private boolean shouldStand(CoordinatorStatus own) {
    Map<NodeId, CoordinatorStatus> willing = new TreeMap<>(fresh());
    willing.put(peers.self(), own);
    willing.values().removeIf(each -> !each.leaderless());
    VoterConfiguration voters = server.configuration();
    if (!voters.isLargerQuorum(willing.keySet())) {
      willing.values().removeIf(each -> !each.proven());
    }
    return server.isRunning()
        && voters.isMajority(willing.keySet())
        && willing.values().stream().allMatch(CoordinatorStatus::witnessed)
        && willing.entrySet().stream()
            .filter(each -> voters.stays(each.getKey()))
            .max(Map.Entry.comparingByValue(CoordinatorStatus.BY_LOG))
            .filter(best -> best.getKey().equals(peers.self()))
            .filter(_ ->
                willing.values().stream()
                    .allMatch(each -> CoordinatorStatus.BY_LOG.compare(own, each) >= 0))
            .isPresent();
  }

  private Map<NodeId, CoordinatorStatus> fresh() {
    return heardWithin(_ -> FRESH_NANOS);
  }

  private Map<NodeId, CoordinatorStatus> heardWithin(ToLongFunction<NodeId> nanos) {
    VoterConfiguration voters = server.configuration();
    Map<NodeId, CoordinatorStatus> fresh = new TreeMap<>();
    heard.forEach((node, last) -> {
      if (System.nanoTime() - last.atNanos() < nanos.applyAsLong(node)
          && !broken.contains(node)
          && voters.contains(node)) {
        fresh.put(node, last.status());
      }
    });
    return fresh;
  }

  private List<NodeId> missing() {
    return server.configuration().all().stream().filter(this::isLost).toList();
  }

  private boolean isLost(NodeId node) {
    PeerStatus last = heard.get(node);
    long since = last == null ? awakeSinceNanos : Math.max(awakeSinceNanos, last.atNanos());
    return !node.equals(peers.self())
        && (broken.contains(node) || lastRoundNanos - since > timeout(node).nanos(lastRoundNanos));
  }

  private boolean isVoting(NodeId node) {
    PeerStatus last = heard.get(node);
    return node.equals(peers.self())
        || (last != null && last.status().proven() && last.status().member() && !isLost(node));
  }

  private AdaptiveTimeout timeout(NodeId node) {
    return timeouts.computeIfAbsent(node, _ -> new AdaptiveTimeout(peers.timings()));
  }

  /** Starts something for a node unless the last one is still under way. */
  private static void once(
      Map<NodeId, CompletableFuture<?>> running,
      NodeId node,
      Supplier<CompletableFuture<?>> start) {
    running.compute(node, (_, last) -> last == null || last.isDone() ? start.get() : last);
  }
}
