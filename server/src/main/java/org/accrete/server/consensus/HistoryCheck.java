package org.accrete.server.consensus;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.logging.Logger;
import org.accrete.control.port.HistoryPosition;
import org.accrete.core.env.NodeId;

/**
 * Keeps apart the logs of two clusters, and those of two histories of one cluster.
 *
 * <p>Raft takes two logs to be the same if they have an entry of the same term and index. That is
 * false once coordinators have been restored from a backup, and have used those numbers again. So
 * every request and answer says how far its sender has applied the log. Whichever of the two nodes
 * is further on knows whether it passed that position, and refuses the message if not.
 */
final class HistoryCheck {
  private static final Logger LOG = Logger.getLogger(HistoryCheck.class.getName());

  /** A peer that has not been refused for this long has stopped, or has become a worker. */
  private static final long REMEMBERED_NANOS = 10_000_000_000L;

  private record Refusal(String message, long atNanos) {}

  private final NodeId self;
  private final Supplier<AppliedState> applied;
  private final Map<NodeId, Refusal> refused = new ConcurrentHashMap<>();

  HistoryCheck(NodeId self, Supplier<AppliedState> applied) {
    this.self = self;
    this.applied = applied;
  }

  HistoryPosition position() {
    return applied.get().position();
  }

  /** Why some peer is being refused, if one is. */
  Optional<String> obstacle() {
    return refused.values().stream()
        .filter(each -> System.nanoTime() - each.atNanos() < REMEMBERED_NANOS)
        .map(Refusal::message)
        .findAny();
  }

  /** A cluster's id is 0 if the node has never joined one. */
  void requireSameCluster(NodeId peer, long theirs, long ours) throws IOException {
    if (theirs != 0 && ours != 0 && theirs != ours) {
      refuse(
          peer,
          "the folder of %s belongs to cluster %s, and that of %s to cluster %s"
              .formatted(peer, HistoryPosition.format(theirs), self, HistoryPosition.format(ours)));
    }
  }

  void requireSameHistory(NodeId peer, HistoryPosition theirs) throws IOException {
    if (applied.get().contradicts(theirs)) {
      refuse(
          peer,
          "the logs of %s and %s hold different decisions, since one went on from a backup"
              .formatted(peer, self));
    }
    refused.remove(peer);
  }

  private void refuse(NodeId peer, String cause) throws IOException {
    String message =
        cause + ", so they refuse each other; see 'A wrong folder' in docs/operations/repair.md";
    if (refused.put(peer, new Refusal(message, System.nanoTime())) == null) {
      LOG.warning(message);
    }
    throw new IOException(message);
  }
}
