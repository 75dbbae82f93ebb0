package org.accrete.core.storage;

import java.util.List;
import java.util.Optional;
import org.accrete.core.env.NodeId;

/**
 * Who holds a partition. While the owner is not a member, stages wait.
 *
 * @param backups the backup, and any node that is about to become one;
 * @param successor the backup that is about to become the owner
 * @param cold nodes that keep only the tables that cannot be computed again, and the checkpoints of
 *     an old recursion
 * @param draining whether any of these nodes is being drained
 */
public record Replicas(
    NodeId owner,
    List<NodeId> backups,
    List<NodeId> cold,
    Optional<NodeId> successor,
    boolean draining) {
  public Replicas(NodeId owner, List<NodeId> backups) {
    this(owner, backups, List.of(), Optional.empty(), false);
  }

  /** Whether a move is under way that should not wait for the running stages to end. */
  public boolean movesSoon() {
    return successor.isPresent() || draining;
  }
}
