package org.accrete.control.membership;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.message.ControlSender;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.state.ClusterView;
import org.accrete.control.tree.ControlTree;
import org.accrete.control.tree.PauseFreeClock;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;
import org.accrete.core.routing.SpanningTree;
import org.jspecify.annotations.Nullable;

/**
 * Decides which members are lost. Being wrong costs time and never an answer, so it is quick.
 *
 * <p>It never takes another node's word: a suspicion only makes the leader probe for itself, both
 * the accused and the accuser. A member is lost if the leader's connection to it is refused, if it
 * stays silent to the leader too, or if it answers the leader but not its peers. The nodes of
 * {@link SlowHostDetector} are given longer, as are silent ones with an {@link EvictionGrace}.
 *
 * <p>It takes up only as many suspicions as its {@link ProbeRateLimiter} has room for. The others
 * are repeated for as long as they are true, and nobody is lost without having been probed.
 */
final class FailureDetector {
  /** How long to wait after a refusal for the rest of the host, so that it costs one epoch. */
  private static final long GATHERING_NANOS = 25_000_000;

  private static final int MOST_PARTIES = 32;

  /** Room for a large host and the children of one node on it. */
  private static final int MOST_BYSTANDERS = 64;

  /** When most members seem silent at once, the leader is probably just slow to hear them. */
  private static final int TIMEOUTS_FOR_A_MAJORITY = 4;

  /**
   * A member to evict.
   *
   * @param agoNanos how long ago it was last known to be well
   */
  record Failure(NodeId node, String cause, long agoNanos, boolean disputed) {
    static Failure silent(NodeId node, long agoNanos) {
      return new Failure(node, "node " + node + " went silent", agoNanos, false);
    }

    Failure earlierBy(long nanos) {
      return new Failure(node, cause, agoNanos + nanos, disputed);
    }
  }

  private static final class Suspect {
    final long probedSince;
    long silentSince;
    long refusedAt = Long.MAX_VALUE;
    boolean accused;
    boolean replaced;

    /** Its failure timeout has passed, and only its {@link EvictionGrace} keeps it a member. */
    boolean awaited;

    Suspect(long now) {
      probedSince = now;
      silentSince = now;
    }
  }

  private final Supplier<ClusterView> view;
  private final HeartbeatSettings timings;
  private final PauseFreeClock clock;
  private final ControlSender sender;
  private final AdaptiveTimeout timeout;
  private final Map<NodeId, AdaptiveTimeout> timeoutByNode = new TreeMap<>();
  private final EvictionGrace grace;
  private final SlowHostDetector hosts;
  private final PartialNetworkPartitions networkPartitions;
  private final Map<NodeId, Suspect> suspects = new TreeMap<>();
  private final Map<NodeId, Long> heardAt = new HashMap<>();
  private final NavigableSet<NodeId> unasked = new TreeSet<>();
  private final ProbeRateLimiter parties;
  private final ProbeRateLimiter bystanders;
  private long probeAt;
  private long lookedAt;
  private boolean behind;
  private @Nullable SpanningTree tree;
  private @Nullable ClusterView viewOfTree;

  FailureDetector(
      Supplier<ClusterView> view,
      HeartbeatSettings timings,
      Scheduler scheduler,
      ControlSender sender,
      EvictionGrace grace) {
    this.grace = grace;
    this.view = view;
    this.timings = timings;
    this.clock = new PauseFreeClock(scheduler, timings);
    this.sender = sender;
    this.timeout = new AdaptiveTimeout(timings);
    this.hosts = new SlowHostDetector(view, timings, heardAt);
    this.networkPartitions = new PartialNetworkPartitions(timings, hosts);
    this.parties = new ProbeRateLimiter(MOST_PARTIES, timings.suspicionNanos());
    this.bystanders = new ProbeRateLimiter(MOST_BYSTANDERS, timings.suspicionNanos());
  }

  void suspicion(NodeId accuser, ControlMessage.Suspicion suspicion) {
    NodeId peer = suspicion.peer();
    if (view.get().isLive(accuser) && view.get().isLive(peer)) {
      if (parties.take(clock.nanos(), withoutLeader(accuser, peer))) {
        suspect(accuser);
        accuse(peer, Math.min(suspicion.forNanos(), timings.suspicionNanos()));
      }
      if (suspicion.symptom() == ControlMessage.Symptom.SILENT) {
        hosts.late(peer, accuser, clock.nanos());
        networkPartitions.note(accuser, peer, suspicion.forNanos(), clock.nanos());
      }
    }
  }

  private NodeId[] withoutLeader(NodeId... nodes) {
    return Stream.of(nodes).filter(node -> !isLeader(node)).toArray(NodeId[]::new);
  }

  /**
   * Probes a member that has been silent for a while, and its children, whom nobody else is
   * watching now. If nothing has been heard of its host meanwhile, the rest of that is probed too,
   * and taken to have fallen silent with it. Only this accusation's silence is passed on: on a slow
   * host someone is always late, and what each had inherited would age for ever.
   */
  void accuse(NodeId node, long silentNanos) {
    Suspect suspect = suspect(node).filter(found -> !found.accused).orElse(null);
    if (suspect == null) {
      return;
    }
    suspect.accused = true;
    long since = clock.nanos() - silentNanos;
    suspect.silentSince = Math.min(suspect.silentSince, since);
    if (hosts.hostmates(node).noneMatch(mate -> wasHeardAfter(mate, since))) {
      hosts
          .hostmates(node)
          .flatMap(mate -> bystander(mate).stream())
          .forEach(mate -> mate.silentSince = Math.min(mate.silentSince, since));
    }
    tree().children(node).forEach(this::bystander);
  }

  private SpanningTree tree() {
    if (tree == null || !view.get().equals(viewOfTree)) {
      viewOfTree = view.get();
      tree = ControlTree.of(viewOfTree, timings.fanOut());
    }
    return tree;
  }

  /** Asks every member, in turn, to show that it is alive. Those that never do are lost. */
  void probeAll() {
    unasked.addAll(view.get().liveIds());
    askNext();
  }

  private void askNext() {
    while (!unasked.isEmpty() && bystanders.take(clock.nanos(), unasked.first())) {
      suspect(unasked.removeFirst());
    }
  }

  private Optional<Suspect> bystander(NodeId node) {
    return suspects.containsKey(node) || bystanders.take(clock.nanos(), node)
        ? suspect(node)
        : Optional.empty();
  }

  private Optional<Suspect> suspect(NodeId node) {
    if (!view.get().isLive(node) || isLeader(node)) {
      return Optional.empty();
    }
    if (!suspects.containsKey(node)) {
      suspects.put(node, new Suspect(clock.nanos()));
      sender.send(node, new ControlMessage.Probe());
    }
    return Optional.ofNullable(suspects.get(node));
  }

  void refused(NodeId node) {
    accuse(node, 0);
    suspect(node).ifPresent(s -> s.refusedAt = Math.min(s.refusedAt, clock.nanos()));
  }

  void heard(NodeId node) {
    heardAt.put(node, clock.nanos());
    Suspect suspect = suspects.remove(node);
    if (suspect != null) {

      long waited = clock.nanos() - suspect.probedSince;
      if (suspect.awaited) {
        // As in evictedWrongly, that says nothing of the others.
        grace.returned(node, clock.nanos() - suspect.silentSince, clock.nanos());
      } else {
        timeout.observe(waited, clock.nanos());
      }
      if (waited > timings.suspicionNanos()) {
        networkPartitions.forget(node);
      }
    }
  }

  /**
   * The node was evicted for silence, and proved to be only slow. That says nothing of the others,
   * whose loss should still be noticed promptly.
   */
  void evictedWrongly(NodeId node, long silentNanos) {
    timeoutByNode
        .computeIfAbsent(node, _ -> new AdaptiveTimeout(timings))
        .observe(silentNanos, clock.nanos());
  }

  /** Another process answers at the node's address, so there is no use in asking there again. */
  void replaced(NodeId node) {
    Optional.ofNullable(suspects.get(node)).ifPresent(suspect -> suspect.replaced = true);
  }

  boolean isSuspected(NodeId node) {
    return suspects.containsKey(node) || unasked.contains(node);
  }

  /** Whether the node would have been evicted by now, but for its {@link EvictionGrace}. */
  boolean isAwaited(NodeId node) {
    return Optional.ofNullable(suspects.get(node)).filter(suspect -> suspect.awaited).isPresent();
  }

  /** As {@link MembershipManager#silentMembers}. */
  Set<NodeId> silentMembers() {
    long now = clock.nanos();
    return suspects.entrySet().stream()
        .filter(each -> isLate(each.getValue(), now))
        .map(Map.Entry::getKey)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Accusers and bystanders are probed too, so a probe must have had time to be answered. */
  private boolean isLate(Suspect suspect, long now) {
    return suspect.refusedAt <= now
        || (now - suspect.silentSince >= timings.suspicionNanos()
            && now - suspect.probedSince >= timings.heartbeatNanos());
  }

  boolean wasHeardWithin(NodeId node, long agoNanos) {
    return wasHeardAfter(node, clock.nanos() - agoNanos);
  }

  /** How long ago the node was last known to be well. */
  long silence(NodeId node) {
    Suspect suspect = suspects.get(node);
    return suspect == null ? 0 : clock.nanos() - suspect.silentSince;
  }

  void forget(NodeId node) {
    suspects.remove(node);
    unasked.remove(node);
    heardAt.remove(node);
    hosts.forget(node);
    networkPartitions.forget(node);
  }

  /**
   * Answers are waiting in the leader's own mailbox. The next look will have read only those that
   * came before the last, so it judges silences as they were then.
   */
  void fellBehind() {
    behind = true;
  }

  /** Probes again whoever has not answered, and returns those that are lost by now. */
  List<Failure> findFailures() {
    long now = clock.nanos();
    long lagNanos = behind ? now - lookedAt : 0;
    behind = false;
    lookedAt = now;
    if (Math.max(clock.takeLongestGapNanos(), lagNanos) >= timings.suspicionNanos()) {
      // Those who complain of the leader are right, and their complaints have been piling up.
      networkPartitions.forget(view.get().epoch().leader());
    }
    if (now >= probeAt) {
      probeAt = now + timings.heartbeatNanos();
      sender.send(
          suspects.entrySet().stream()
              .filter(s -> !s.getValue().replaced)
              .map(Map.Entry::getKey)
              .toList(),
          new ControlMessage.Probe());
      probeHostsOfLateNodes(now);
      askNext();
    }
    return lostBy(now - lagNanos).stream().map(failure -> failure.earlierBy(lagNanos)).toList();
  }

  private List<Failure> lostBy(long now) {
    long limit = timeout.nanos(now);
    suspects.entrySet().removeIf(s -> isExcused(s.getKey(), s.getValue(), now, limit));
    if (suspects.entrySet().stream()
        .anyMatch(s ->
            isGone(s.getKey(), s.getValue(), now)
                || isOutOfTime(s.getKey(), s.getValue(), now, limit))) {
      return suspects.entrySet().stream()
          .flatMap(suspect -> failure(suspect.getKey(), suspect.getValue(), now, limit).stream())
          .toList();
    }
    return networkPartitions.settle(view.get(), now, limit, this::answersPromptly).stream()
        .toList();
  }

  private void probeHostsOfLateNodes(long now) {
    List<NodeId> late =
        suspects.entrySet().stream()
            .filter(s -> now - s.getValue().probedSince > timings.suspicionNanos())
            .map(Map.Entry::getKey)
            .toList();
    late.forEach(node -> hosts.late(node, view.get().epoch().leader(), now));
    late.stream()
        .flatMap(hosts::witnesses)
        .distinct()
        .filter(node -> !suspects.containsKey(node))
        .forEach(node -> sender.send(node, new ControlMessage.Probe()));
  }

  /** The leader may be unable to dial a node of a slow host that its parent hears well enough. */
  private boolean isExcused(NodeId node, Suspect suspect, long now, long limit) {
    return !suspect.accused && now - suspect.silentSince >= limit && hosts.isSlow(node, now);
  }

  private boolean isGone(NodeId node, Suspect suspect, long now) {
    return suspect.refusedAt <= now
        && (now - suspect.refusedAt >= GATHERING_NANOS
            || hosts
                .hostmates(node)
                .map(suspects::get)
                .allMatch(m -> m == null || m.refusedAt <= now));
  }

  /** However long others have waited, the leader's own probes get some time. */
  private boolean isSilent(NodeId node, Suspect suspect, long now, long limit) {
    long extra =
        Math.max(0, timeoutByNode.getOrDefault(node, timeout).nanos(now) - timeout.nanos(now));
    long leastProbing = suspect.accused ? 2 * timings.heartbeatNanos() : timings.suspicionNanos();
    if (suspects.size() + unasked.size() > view.get().liveIds().size() / 2) {
      leastProbing = TIMEOUTS_FOR_A_MAJORITY * limit;
    }
    long silence = now - suspect.silentSince;
    return silence >= limit + extra
        && now - suspect.probedSince >= leastProbing
        && (silence >= hosts.limitNanos() || !hosts.isSlow(node, now));
  }

  private boolean isOutOfTime(NodeId node, Suspect suspect, long now, long limit) {
    if (!isSilent(node, suspect, now, limit)) {
      return false;
    }
    suspect.awaited = hasGrace(node, suspect, now - suspect.silentSince, now);
    return !suspect.awaited;
  }

  private boolean hasGrace(NodeId node, Suspect suspect, long silentNanos, long now) {
    return !suspect.replaced && grace.covers(node, silentNanos, now);
  }

  /** Once an epoch must start anyway, those that are nearly out of time go in it too. */
  private Optional<Failure> failure(NodeId node, Suspect suspect, long now, long limit) {
    long agoNanos = now - suspect.silentSince;
    long slack = timings.heartbeatNanos();
    if (suspect.refusedAt > now
        && (!isSilent(node, suspect, now, limit - slack)
            || hasGrace(node, suspect, agoNanos + slack, now))) {
      return Optional.empty();
    }
    return Optional.of(
        suspect.refusedAt <= now
            ? new Failure(node, "node " + node + " died", agoNanos, false)
            : Failure.silent(node, agoNanos));
  }

  private boolean answersPromptly(NodeId node) {
    Suspect suspect = suspects.get(node);
    long lateAfter = clock.nanos() - timings.suspicionNanos();
    return isLeader(node)
        || (wasHeardAfter(node, lateAfter - timings.suspicionNanos())
            && (suspect == null || suspect.probedSince > lateAfter));
  }

  private boolean wasHeardAfter(NodeId node, long moment) {
    return heardAt.getOrDefault(node, Long.MIN_VALUE) > moment;
  }

  private boolean isLeader(NodeId node) {
    return node.equals(view.get().epoch().leader());
  }
}
