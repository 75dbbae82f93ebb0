package org.accrete.core.storage;

import java.util.List;
import java.util.Optional;
import org.accrete.core.env.NodeId;

/**
 * Who holds a partition. While the owner is not a member, stages wait.
 *
 * @param backups the backup, and any node that is about to become one;
 * @param successor the backup that is about to become the owner
 * @param draining whether one of the holders is being drained
 */
public record Replicas(
    NodeId owner, List<NodeId> backups, Optional<NodeId> successor, boolean draining) {
  public Replicas(NodeId owner, List<NodeId> backups) {
    this(owner, backups, Optional.empty(), false);
  }

  /** Whether a move is under way that should not wait for the running stages to end. */
  public boolean movesSoon() {
    return successor.isPresent() || draining;
  }
}
