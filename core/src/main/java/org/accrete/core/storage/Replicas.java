package org.accrete.core.storage;

import java.util.List;
import java.util.Optional;
import org.accrete.core.env.NodeId;

/**
 * Who holds a partition. While the owner is not a member, stages wait.
 *
 * @param backups the backup, and any node that is about to become one; all get checkpoints
 * @param successor the backup that is about to become the owner
 */
public record Replicas(NodeId owner, List<NodeId> backups, Optional<NodeId> successor) {
  public Replicas(NodeId owner, List<NodeId> backups) {
    this(owner, backups, Optional.empty());
  }
}
