package org.accrete.control.membership;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.accrete.base.world.NodeId;
import org.accrete.base.world.Scheduler;
import org.accrete.control.message.Message;
import org.accrete.control.message.Post;
import org.accrete.control.port.Timings;
import org.accrete.control.state.Member;
import org.accrete.control.state.Roster;
import org.accrete.control.tree.Tree;
import org.accrete.control.tree.WakingClock;

/**
 * Decides which members are lost. Being wrong costs time and never an answer, so it is quick.
 *
 * <p>It never takes another node's word: a suspicion only makes the leader probe for itself, both
 * the accused and the accuser. A member is lost if the leader's connection to it is refused, if it
 * stays silent to the leader too, or if it answers the leader but not its peers.
 */
final class Detector {
  /** How long to wait after a refusal for the rest of the host, so that it costs one epoch. */
  private static final long GATHERING_NANOS = 25_000_000;

  /**
   * A member to evict.
   *
   * @param agoNanos how long ago it was last known to be well
   */
  record Loss(NodeId node, String cause, long agoNanos, boolean disputed) {
    static Loss silent(NodeId node, long agoNanos) {
      return new Loss(node, "node " + node + " went silent", agoNanos, false);
    }
  }

  private static final class Suspect {
    final long probedSince;
    long silentSince;
    long refusedAt = Long.MAX_VALUE;
    boolean accused;

    Suspect(long now) {
      probedSince = now;
      silentSince = now;
    }
  }

  private final Supplier<Roster> roster;
  private final Timings timings;
  private final WakingClock clock;
  private final Post post;
  private final Patience patience;
  private final Map<NodeId, Patience> patienceWith = new TreeMap<>();
  private final Disputes disputes;
  private final Map<NodeId, Suspect> suspects = new TreeMap<>();
  private long probeAt;

  Detector(Supplier<Roster> roster, Timings timings, Scheduler scheduler, Post post) {
    this.roster = roster;
    this.timings = timings;
    this.clock = new WakingClock(scheduler, timings);
    this.post = post;
    this.patience = new Patience(timings);
    this.disputes = new Disputes(timings);
  }

  void suspicion(NodeId accuser, Message.Suspicion suspicion) {
    NodeId peer = suspicion.peer();
    if (roster.get().isLive(accuser) && roster.get().isLive(peer)) {
      probe(accuser);
      accuse(peer, Math.min(suspicion.forNanos(), timings.suspicionNanos()));
      if (suspicion.symptom() == Message.Symptom.SILENT) {
        disputes.note(accuser, peer, suspicion.forNanos(), clock.nanos());
      }
    }
  }

  /**
   * Probes a member that has been silent for a while, its children, whom nobody else is watching
   * now, and the rest of its host. Those are taken to have fallen silent with it.
   */
  void accuse(NodeId node, long silentNanos) {
    suspect(node)
        .filter(suspect -> !suspect.accused)
        .ifPresent(suspect -> {
          suspect.accused = true;
          suspect.silentSince = Math.min(suspect.silentSince, clock.nanos() - silentNanos);
          hostmates(node)
              .flatMap(mate -> suspect(mate).stream())
              .forEach(mate -> mate.silentSince = Math.min(mate.silentSince, suspect.silentSince));
          new Tree(roster.get(), timings.fanOut()).children(node).forEach(this::probe);
        });
  }

  /** Asks a member to show that it is alive. It is lost if it never does. */
  void probe(NodeId node) {
    suspect(node);
  }

  private Optional<Suspect> suspect(NodeId node) {
    if (!roster.get().isLive(node) || node.equals(roster.get().epoch().leader())) {
      return Optional.empty();
    }
    if (!suspects.containsKey(node)) {
      suspects.put(node, new Suspect(clock.nanos()));
      post.send(node, new Message.Probe());
    }
    return Optional.ofNullable(suspects.get(node));
  }

  void refused(NodeId node) {
    accuse(node, 0);
    suspect(node).ifPresent(s -> s.refusedAt = Math.min(s.refusedAt, clock.nanos()));
  }

  void heard(NodeId node) {
    Suspect suspect = suspects.remove(node);
    if (suspect != null) {
      long waited = clock.nanos() - suspect.probedSince;
      patience.observe(waited, clock.nanos());
      if (waited > timings.suspicionNanos()) {
        disputes.forget(node);
      }
    }
  }

  /**
   * The node was evicted for silence, and proved to be only slow. That says nothing of the others,
   * whose loss should still be noticed promptly.
   */
  void misjudged(NodeId node, long silentNanos) {
    patienceWith
        .computeIfAbsent(node, _ -> new Patience(timings))
        .observe(silentNanos, clock.nanos());
  }

  boolean doubts(NodeId node) {
    return suspects.containsKey(node);
  }

  /** How long ago the node was last known to be well. */
  long silence(NodeId node) {
    Suspect suspect = suspects.get(node);
    return suspect == null ? 0 : clock.nanos() - suspect.silentSince;
  }

  void forget(NodeId node) {
    suspects.remove(node);
    disputes.forget(node);
  }

  /** Probes again whoever has not answered, and returns those that are lost by now. */
  List<Loss> judge() {
    long now = clock.nanos();
    if (now >= probeAt) {
      probeAt = now + timings.heartbeatNanos();
      post.send(suspects.keySet(), new Message.Probe());
    }
    long limit = patience.nanos(now);
    if (suspects.entrySet().stream()
        .anyMatch(s ->
            isGone(s.getKey(), s.getValue(), now)
                || isSilent(s.getKey(), s.getValue(), now, limit))) {
      return suspects.entrySet().stream()
          .flatMap(suspect -> loss(suspect.getKey(), suspect.getValue(), now, limit).stream())
          .toList();
    }
    return disputes.settle(roster.get(), now, limit, this::answersPromptly).stream().toList();
  }

  private boolean isGone(NodeId node, Suspect suspect, long now) {
    return suspect.refusedAt <= now
        && (now - suspect.refusedAt >= GATHERING_NANOS
            || hostmates(node).map(suspects::get).allMatch(m -> m == null || m.refusedAt <= now));
  }

  /** However long others have waited, the leader's own probes get some time. */
  private boolean isSilent(NodeId node, Suspect suspect, long now, long limit) {
    long extra =
        Math.max(0, patienceWith.getOrDefault(node, patience).nanos(now) - patience.nanos(now));
    long leastProbing = suspect.accused ? 2 * timings.heartbeatNanos() : timings.suspicionNanos();
    return now - suspect.silentSince >= limit + extra && now - suspect.probedSince >= leastProbing;
  }

  /** Once an epoch must start anyway, those that are nearly out of time go in it too. */
  private Optional<Loss> loss(NodeId node, Suspect suspect, long now, long limit) {
    if (suspect.refusedAt > now
        && !isSilent(node, suspect, now, limit - timings.heartbeatNanos())) {
      return Optional.empty();
    }
    long agoNanos = now - suspect.silentSince;
    return Optional.of(
        suspect.refusedAt <= now
            ? new Loss(node, "node " + node + " died", agoNanos, false)
            : Loss.silent(node, agoNanos));
  }

  private boolean answersPromptly(NodeId node) {
    Suspect suspect = suspects.get(node);
    return suspect == null || clock.nanos() - suspect.probedSince < timings.suspicionNanos();
  }

  private Stream<NodeId> hostmates(NodeId node) {
    Optional<String> host = roster.get().findLive(node).map(Member::host);
    return roster.get().live().stream()
        .filter(member -> host.equals(Optional.of(member.host())))
        .map(Member::id);
  }
}
