package org.accrete.core.storage;

import java.util.List;
import org.accrete.core.env.NodeId;

/**
 * Who holds a partition. While the owner is not a member, stages wait.
 *
 * @param backups the backup, and any node that is about to become one; all get checkpoints
 */
public record Replicas(NodeId owner, List<NodeId> backups) {}
