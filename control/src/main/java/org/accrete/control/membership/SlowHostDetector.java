package org.accrete.control.membership;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Member;
import org.accrete.core.env.ClusterSize;
import org.accrete.core.env.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * Tells a slow host from a lost one, and from one with a frozen process. Many nodes on one host
 * share its network, and when that drops packets, some of their hundreds of links are always
 * stalled. Evicting them would only add to the traffic.
 *
 * <p>Invariant: a node's host is slow only while it has many nodes, another of them has been late,
 * and one of them is answering the leader. So a lost host is given no extra time.
 */
final class SlowHostDetector {

  private static final int WITNESSES = 3;
  private static final int TIMEOUTS_TOLERATED = 5;

  private final Supplier<ClusterView> view;
  private final HeartbeatSettings timings;
  private final Map<NodeId, Long> heardAt;
  private final Map<NodeId, Long> lateAt = new HashMap<>();
  private Map<String, List<NodeId>> byHost = Map.of();
  private @Nullable ClusterView indexed;

  /**
   * Starts with no host slow.
   *
   * @param heardAt when each node last answered the leader, which the caller keeps up to date
   */
  SlowHostDetector(
      Supplier<ClusterView> view, HeartbeatSettings timings, Map<NodeId, Long> heardAt) {
    this.view = view;
    this.timings = timings;
    this.heardAt = heardAt;
  }

  /** How long the silences and disputes of a slow host's nodes are tolerated. */
  long limitNanos() {
    return TIMEOUTS_TOLERATED * timings.silenceNanos();
  }

  /** A host's own nodes do not reach each other by its network, so their word says nothing. */
  void late(NodeId node, NodeId waiter, long now) {
    if (!host(node).equals(host(waiter))) {
      lateAt.put(node, now);
    }
  }

  void forget(NodeId node) {
    lateAt.remove(node);
  }

  boolean isSlow(NodeId node, long now) {
    return othersLate(node, now) > 0
        && others(node).anyMatch(other -> lastHeard(other) > now - timings.silenceNanos());
  }

  /** How many other nodes of its host have lately been late, if that host has many. */
  long othersLate(NodeId node, long now) {
    return others(node)
        .filter(other -> lateAt.getOrDefault(other, Long.MIN_VALUE) > now - limitNanos())
        .count();
  }

  /** Whom to ask whether the node's host is still there: those that most likely have a link. */
  Stream<NodeId> witnesses(NodeId node) {
    return others(node)
        .filter(other -> !other.equals(view.get().epoch().leader()))
        .sorted(Comparator.comparingLong(this::lastHeard).reversed())
        .limit(WITNESSES);
  }

  private long lastHeard(NodeId node) {
    return heardAt.getOrDefault(node, Long.MIN_VALUE);
  }

  private Stream<NodeId> others(NodeId node) {
    List<NodeId> all = hostmates(node).toList();
    return ClusterSize.isCrowdedHost(all.size(), view.get().live().size())
        ? all.stream().filter(other -> !other.equals(node))
        : Stream.empty();
  }

  /** The live nodes of this one's host, itself among them. */
  Stream<NodeId> hostmates(NodeId node) {
    if (indexed != view.get()) {
      indexed = view.get();
      byHost =
          indexed.live().stream()
              .collect(
                  Collectors.groupingBy(
                      Member::host, Collectors.mapping(Member::id, Collectors.toList())));
    }
    return host(node).map(byHost::get).orElse(List.of()).stream();
  }

  private Optional<String> host(NodeId node) {
    return view.get().findLive(node).map(Member::host);
  }
}
