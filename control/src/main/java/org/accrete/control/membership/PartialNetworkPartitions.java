package org.accrete.control.membership;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.state.ClusterView;
import org.accrete.core.env.NodeId;

/**
 * Pairs of members that both answer the leader, but not each other. No stage can finish with both
 * in it, so one has to go: the one in the most disputes, or else the one that went last time, so
 * that the two do not take turns. The troubles of a slow host count against each of its nodes.
 *
 * <p>Disputes that end by themselves show that links are slow, as they are while a large cluster
 * dials them all at once. The others are then given longer.
 */
final class PartialNetworkPartitions {
  private record Pair(NodeId accuser, NodeId accused) {}

  private record Span(long silentSince, long firstHeard, long lastHeard) {}

  private final HeartbeatSettings timings;
  private final SlowHostDetector hosts;
  private final AdaptiveTimeout timeout;
  private final Map<Pair, Span> open = new LinkedHashMap<>();
  private final Set<NodeId> losers = new HashSet<>();

  PartialNetworkPartitions(HeartbeatSettings timings, SlowHostDetector hosts) {
    this.timings = timings;
    this.hosts = hosts;
    this.timeout = new AdaptiveTimeout(timings);
  }

  /** A silence that began after the last complaint is a new dispute: the two spoke in between. */
  void note(NodeId accuser, NodeId accused, long silentNanos, long now) {
    open.merge(
        new Pair(accuser, accused),
        new Span(now - silentNanos, now, now),
        (old, next) -> {
          if (next.silentSince <= old.lastHeard) {
            return new Span(old.silentSince, old.firstHeard, now);
          }
          ended(old, now);
          return next;
        });
  }

  private void ended(Span span, long now) {
    timeout.observe(span.lastHeard - span.silentSince, now);
  }

  void forget(NodeId node) {
    open.keySet().removeIf(pair -> pair.accuser.equals(node) || pair.accused.equals(node));
  }

  /** The member to evict, if some dispute has lasted that long. Never the leader. */
  Optional<FailureDetector.Failure> settle(
      ClusterView view, long now, long least, Predicate<NodeId> answers) {
    Predicate<Span> over = span -> now - span.lastHeard > 2 * timings.suspicionNanos();
    open.values().stream().filter(over).forEach(span -> ended(span, now));
    open.values().removeIf(over);
    long limit = Math.max(least, timeout.nanos(now));
    return open.entrySet().stream()
        .filter(dispute -> dispute.getValue().lastHeard - dispute.getValue().firstHeard >= limit)
        .filter(dispute -> answers.test(dispute.getKey().accuser))
        .filter(dispute -> answers.test(dispute.getKey().accused))
        .filter(dispute -> !isTolerated(dispute.getKey(), dispute.getValue(), now))
        .findFirst()
        .map(dispute -> loser(view, dispute.getKey(), dispute.getValue().silentSince, now));
  }

  private boolean isTolerated(Pair pair, Span span, long now) {
    return now - span.silentSince < hosts.limitNanos()
        && (hosts.isSlow(pair.accuser, now) || hosts.isSlow(pair.accused, now));
  }

  private FailureDetector.Failure loser(ClusterView view, Pair pair, long silentSince, long now) {
    NodeId leader = view.epoch().leader();
    boolean accuserGoes =
        pair.accused.equals(leader)
            || (!pair.accuser.equals(leader)
                && blame(pair.accuser, now) > blame(pair.accused, now));
    NodeId loser = accuserGoes ? pair.accuser : pair.accused;
    losers.add(loser);
    NodeId other = accuserGoes ? pair.accused : pair.accuser;
    return new FailureDetector.Failure(
        loser, "node " + loser + " was cut off from " + other, now - silentSince, true);
  }

  private long blame(NodeId node, long now) {
    return 2 * (opponents(node) + hosts.othersLate(node, now)) + (losers.contains(node) ? 1 : 0);
  }

  private long opponents(NodeId node) {
    return open.keySet().stream()
        .filter(pair -> pair.accuser.equals(node) || pair.accused.equals(node))
        .map(pair -> pair.accuser.equals(node) ? pair.accused : pair.accuser)
        .distinct()
        .count();
  }
}
