package org.accrete.control.state;

import java.util.ArrayList;
import java.util.List;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Tag;

/**
 * Who holds a partition.
 *
 * @param backups the main backup first, then any nodes that the partition is moving to
 * @param formerHolders holders that were lost, latest first; they are preferred when they return,
 *     since they may still have the files
 */
@Tag(4)
public record ReplicaSet(
    @Tag(1) int partition,
    @Tag(2) NodeId owner,
    @Tag(3) List<NodeId> backups,
    @Tag(4) List<NodeId> formerHolders)
    implements CatalogueEntry {

  /** The first of the holders is the owner. */
  public static ReplicaSet of(int partition, List<NodeId> holders, List<NodeId> formerHolders) {
    return new ReplicaSet(
        partition,
        holders.getFirst(),
        List.copyOf(holders.subList(1, holders.size())),
        formerHolders.stream()
            .filter(former -> !holders.contains(former))
            .distinct()
            .limit(2)
            .toList());
  }

  /** The owner, then the backups. */
  public List<NodeId> holders() {
    List<NodeId> holders = new ArrayList<>(backups.size() + 1);
    holders.add(owner);
    holders.addAll(backups);
    return holders;
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.REPLICA_SET, partition);
  }
}
