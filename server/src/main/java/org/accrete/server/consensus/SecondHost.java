package org.accrete.server.consensus;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.accrete.core.env.NodeId;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Keeps a leader from committing an entry that is on its own host alone.
 *
 * <p>In a cluster on two hosts, one has a majority of the coordinators. So the answer of a follower
 * on the leader's host is held back until one on another host has the entry too. If none of those
 * can vote, the cluster is degraded already, and goes on without them.
 */
final class SecondHost {
  private final Set<NodeId> onThisHost = ConcurrentHashMap.newKeySet();

  /** The leader's term, and the last index that a follower stored in it. */
  private final Map<NodeId, TermIndex> stored = new ConcurrentHashMap<>();

  private volatile Supplier<Set<NodeId>> voting = Set::of;

  void locate(NodeId follower, boolean sharesHost) {
    if (sharesHost) {
      onThisHost.add(follower);
    } else {
      onThisHost.remove(follower);
    }
  }

  /** Takes a source of the followers that can vote, and are being sent entries. */
  void observe(Supplier<Set<NodeId>> followers) {
    voting = followers;
  }

  void noteStored(NodeId follower, TermIndex position) {
    stored.put(follower, position);
  }

  /** Whether this follower's copy may count towards a commit yet. */
  boolean mayCount(NodeId follower, TermIndex position) {
    if (!onThisHost.contains(follower)) {
      return true;
    }
    List<NodeId> elsewhere =
        voting.get().stream().filter(node -> !onThisHost.contains(node)).toList();
    return elsewhere.isEmpty()
        || elsewhere.stream()
            .map(node -> stored.getOrDefault(node, TermIndex.PROTO_DEFAULT))
            .anyMatch(theirs -> theirs.compareTo(position) >= 0);
  }
}
