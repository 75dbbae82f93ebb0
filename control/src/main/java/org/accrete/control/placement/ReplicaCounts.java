package org.accrete.control.placement;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.accrete.control.state.Member;
import org.accrete.control.state.ReplicaSet;
import org.accrete.core.env.NodeId;

/** Counts the replicas that each live node has, and gives new ones to those that have fewest. */
final class ReplicaCounts {
  private static final double ROUNDING_ERROR = 1e-6;

  private static final class Holder {
    final Member member;
    final int weight;
    final Map<NodeId, Integer> backedBy = new HashMap<>();
    final Map<String, Integer> backsByHost = new HashMap<>();
    int owned;
    int backed;
    int share = -1;

    Holder(Member member, int weight) {
      this.member = member;
      this.weight = weight;
    }

    int backedBy(Holder backup) {
      return backedBy.getOrDefault(backup.member.id(), 0);
    }
  }

  private final Map<NodeId, Holder> live = new LinkedHashMap<>();
  private final List<Holder> notDraining;

  /** A backup takes over, so a node that is spared backs nothing. */
  private final Set<Holder> backers = new LinkedHashSet<>();

  private final Map<String, Integer> weightByHost = new HashMap<>();
  private final Map<String, Integer> ownedByHost = new LinkedHashMap<>();
  private final int weight;

  ReplicaCounts(List<Member> members) {
    NodeWeights weights = new NodeWeights(notDraining(members));
    members.forEach(member -> live.put(member.id(), new Holder(member, weights.of(member))));
    notDraining = notDraining(members).stream().map(member -> holder(member.id())).toList();
    notDraining.stream().filter(node -> !weights.isSpared(node.member)).forEach(backers::add);
    backers.forEach(node -> weightByHost.merge(node.member.host(), node.weight, Integer::sum));
    weight = backers.stream().mapToInt(node -> node.weight).sum();
  }

  /** Those that are not draining, unless all are. */
  static List<Member> notDraining(List<Member> live) {
    List<Member> staying = live.stream().filter(member -> !member.draining()).toList();
    return staying.isEmpty() ? live : staying;
  }

  boolean isLive(NodeId node) {
    return live.containsKey(node);
  }

  void countOwner(NodeId owner) {
    holder(owner).owned++;
    ownedByHost.merge(holder(owner).member.host(), 1, Integer::sum);
  }

  void countBackup(NodeId owner, NodeId backup) {
    holder(owner).backedBy.merge(backup, 1, Integer::sum);
    holder(backup).backed++;
    holder(backup).backsByHost.merge(holder(owner).member.host(), 1, Integer::sum);
  }

  NodeId takeOwner() {
    Holder least =
        Collections.min(
            notDraining, Comparator.comparingDouble(node -> (node.owned + 0.5) / node.weight));
    countOwner(least.member.id());
    return least.member.id();
  }

  /**
   * Whether the node could back one more of the owner's partitions and still have only its share.
   */
  boolean hasRoom(NodeId ownerId, NodeId backupId) {
    Holder owner = holder(ownerId);
    Holder backup = live.get(backupId);
    if (backup == null
        || backup.member.draining()
        || !backers.contains(backup)
        || ownerId.equals(backupId)) {
      return false;
    }
    int here = weightByHost.getOrDefault(owner.member.host(), 0);
    int others = weight - (here < weight ? here : owner.weight);
    return (here == weight || apart(owner, backup))
        && backup.backed < share(backup)
        && owner.backedBy(backup) < Math.ceilDiv(owner.owned * backup.weight, others);
  }

  /** Adds a backup to each partition that needs one. The owners must have been counted. */
  List<ReplicaSet> withBackups(List<ReplicaSet> placement) {
    placement.forEach(replicaSet ->
        replicaSet.backups().stream().limit(1).forEach(b -> countBackup(replicaSet.owner(), b)));
    return placement.stream().map(this::withBackup).toList();
  }

  double busiestWorker() {
    return live.values().stream()
        .mapToDouble(node ->
            Math.ceilDiv(node.owned, node.member.identity().workers())
                * (double) Member.USUAL_SPEED
                / node.member.speed())
        .max()
        .orElse(0);
  }

  /** Another node on the same host is the last resort: it still outlives a killed process. */
  private ReplicaSet withBackup(ReplicaSet replicaSet) {
    Holder owner = holder(replicaSet.owner());
    List<NodeId> holders = replicaSet.holders();
    Optional<NodeId> backup =
        replicaSet.backups().stream()
            .filter(node -> apart(owner, holder(node)))
            .findFirst()
            .or(() -> takeBackup(owner, backers, node -> apart(owner, node)))
            .or(() -> takeBackup(owner, live.values(), node -> apart(owner, node)))
            .or(() -> replicaSet.backups().stream().findFirst())
            .or(() -> takeBackup(owner, backers, node -> node != owner));
    backup.ifPresent(node -> {
      holders.remove(node);
      holders.add(1, node);
    });
    return ReplicaSet.of(replicaSet.partition(), holders, replicaSet.formerHolders());
  }

  private Optional<NodeId> takeBackup(
      Holder owner, Collection<Holder> candidates, Predicate<Holder> allowed) {
    Optional<NodeId> least =
        candidates.stream()
            .filter(allowed)
            .min(
                Comparator.comparingDouble(
                        (Holder node) -> (double) owner.backedBy(node) / node.weight)
                    .thenComparingDouble(node ->
                        (double) node.backsByHost.getOrDefault(owner.member.host(), 0)
                            / node.weight)
                    .thenComparingDouble(node -> (node.backed + 0.5) / node.weight))
            .map(node -> node.member.id());
    least.ifPresent(backup -> countBackup(owner.member.id(), backup));
    return least;
  }

  /** How many partitions the node would back if every host scattered its own perfectly. */
  private int share(Holder backup) {
    if (backup.share < 0) {
      double share = 0;
      for (Map.Entry<String, Integer> host : ownedByHost.entrySet()) {
        int others = weight - weightByHost.getOrDefault(host.getKey(), 0);
        if (others == 0) {
          return Integer.MAX_VALUE;
        } else if (!host.getKey().equals(backup.member.host())) {
          share += (double) host.getValue() * backup.weight / others;
        }
      }
      backup.share = (int) Math.ceil(share - ROUNDING_ERROR);
    }
    return backup.share;
  }

  private static boolean apart(Holder one, Holder other) {
    return !one.member.host().equals(other.member.host());
  }

  private Holder holder(NodeId node) {
    return Objects.requireNonNull(live.get(node));
  }
}
