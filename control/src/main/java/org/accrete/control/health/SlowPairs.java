package org.accrete.control.health;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.core.env.NodeId;

/**
 * Finds links that are slow between two nodes only, each of which is fast towards the rest.
 *
 * <p>A backlog at one peer looks the same from the node that waits. But that peer passes its own
 * tests, and a backlog moves on. So both ends must fail against each other, for a long time.
 */
final class SlowPairs {
  private static final long EVIDENCE_NANOS = 15_000_000_000L;
  private static final long LONGEST_GAP_NANOS = 30_000_000_000L;

  /** A node's run of failures against one partner. */
  private record Failures(NodeId partner, long firstNanos, long lastNanos) {
    boolean goOn(NodeId with, long now) {
      return partner.equals(with) && now - lastNanos < LONGEST_GAP_NANOS;
    }
  }

  private final Map<NodeId, Failures> failures = new HashMap<>();
  private final Set<NodeId> passedOnce = new HashSet<>();
  private final Map<NodeId, NodeId> blamed = new HashMap<>();

  /** The node failed its tests against this partner, and then passed against another. */
  void failed(NodeId node, NodeId partner, long now) {
    Failures run = failures.get(node);
    long firstNanos = run != null && run.goOn(partner, now) ? run.firstNanos() : now;
    failures.put(node, new Failures(partner, firstNanos, now));
    passedOnce.remove(node);
  }

  /** One pass ends no run, since it may be shared with a test against another partner. */
  void passed(NodeId node) {
    if (!passedOnce.add(node)) {
      clear(node);
    }
  }

  boolean isSlow(NodeId one, NodeId other, long now) {
    return keepsFailing(one, other, now) && keepsFailing(other, one, now);
  }

  /** The node is called sick for its link to this partner, so only that link can clear it. */
  void blame(NodeId node, NodeId partner) {
    blamed.put(node, partner);
  }

  Optional<NodeId> partnerOfBlamed(NodeId node) {
    return Optional.ofNullable(blamed.get(node));
  }

  void clear(NodeId node) {
    failures.remove(node);
    blamed.remove(node);
  }

  private boolean keepsFailing(NodeId node, NodeId partner, long now) {
    Failures run = failures.get(node);
    return run != null
        && run.goOn(partner, now)
        && run.lastNanos() - run.firstNanos() >= EVIDENCE_NANOS;
  }
}
