package org.accrete.control.state;

import org.accrete.control.port.HistoryPosition;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Tag;

/**
 * A node's evidence that the coordinators were started on old or empty folders. It is in the log,
 * so that it outlives that node and this leader.
 *
 * @param position what the node has seen, and the log lacks; none if the evidence is only that no
 *     worker has been heard since a restart, and the node is one of them
 * @param waived whether the operator has chosen to go on without that
 * @param sinceVersion of a silence: the first version that the restarted coordinators made, or 0 if
 *     that is not known
 */
@Tag(40)
public record HistoryConflict(
    @Tag(1) NodeId node,
    @Tag(2) HistoryPosition position,
    @Tag(3) boolean waived,
    @Tag(4) long sinceVersion)
    implements CatalogueEntry {
  public boolean isSilence() {
    return !position.hasCluster();
  }

  /** Whether a node that was in the cluster at this version has a memory of its own to offer. */
  public boolean beganAfter(long version) {
    return sinceVersion == 0 || version < sinceVersion;
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.HISTORY_CONFLICT, node.address());
  }
}
