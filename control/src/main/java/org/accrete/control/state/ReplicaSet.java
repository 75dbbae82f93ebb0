package org.accrete.control.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Tag;

/**
 * Who holds a partition.
 *
 * @param backups the main backup first, then any nodes that the partition is moving to
 * @param formerHolders holders that were lost, latest first; they are preferred when they return,
 *     since they may still have the files
 * @param successor the backup that is to become the owner, and keeps a warm standby until then
 * @param cold nodes that keep only its {@link IrreplaceableTable}s, and the checkpoints of an old
 *     recursion
 */
@Tag(4)
public record ReplicaSet(
    @Tag(1) int partition,
    @Tag(2) NodeId owner,
    @Tag(3) List<NodeId> backups,
    @Tag(4) List<NodeId> formerHolders,
    @Tag(5) Optional<NodeId> successor,
    @Tag(6) List<NodeId> cold)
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
            .toList(),
        Optional.empty(),
        List.of());
  }

  /** With that node as the successor, if it is a backup. */
  public ReplicaSet movingTo(NodeId node) {
    return new ReplicaSet(
        partition,
        owner,
        backups,
        formerHolders,
        Optional.of(node).filter(backups::contains),
        cold);
  }

  /** With these cold replicas, except for any that is its owner or a backup. */
  public ReplicaSet withCold(List<NodeId> nodes) {
    List<NodeId> others =
        nodes.stream()
            .filter(node -> !node.equals(owner) && !backups.contains(node))
            .distinct()
            .toList();
    return new ReplicaSet(partition, owner, backups, formerHolders, successor, others);
  }

  /** The owner, the backups, and then the cold replicas. */
  public List<NodeId> allHolders() {
    List<NodeId> all = holders();
    all.addAll(cold);
    return all;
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
