package org.accrete.control.placement;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.accrete.control.state.Member;
import org.accrete.control.state.ReplicaSet;
import org.accrete.core.env.NodeId;

/** Counts the replicas that each live node has, and gives new ones to those that have fewest. */
final class ReplicaCounts {
  static final double ROUNDING_ERROR = 1e-6;

  /**
   * Over how many other hosts one host's backups are scattered. See
   * journal/decisions/three-copies.md.
   */
  private static final int SCATTER_WIDTH = 12;

  /**
   * How far above its share a node may go after members have changed. With none, each node would
   * take one of the replicas that must move, and each of those would make a new copyset.
   */
  private static final double SLACK = 1.1;

  private static final class Holder {
    final Member member;
    final int weight;

    /** Its rack if there are two to choose from, and otherwise its host. */
    final String domain;

    final Map<NodeId, Integer> backedBy = new HashMap<>();
    final Map<String, Integer> backsByHost = new HashMap<>();
    int owned;
    int backed;
    int share = -1;
    boolean isWilling;

    Holder(Member member, String domain) {
      this.member = member;
      weight = member.identity().workers();
      this.domain = domain;
    }

    int backedBy(Holder backup) {
      return backedBy.getOrDefault(backup.member.id(), 0);
    }

    int backsForHostOf(Holder owner) {
      return backsByHost.getOrDefault(owner.member.host(), 0);
    }
  }

  private final Map<NodeId, Holder> live = new LinkedHashMap<>();
  private final List<Holder> takers;
  private final Map<String, Integer> weightByDomain = new HashMap<>();
  private final Map<String, Integer> ownedByDomain = new LinkedHashMap<>();
  private final Map<String, Integer> ownedByHost = new HashMap<>();
  private final ColdReplicas cold;
  private final int weight;
  private final int hosts;
  private final double slack;

  private ReplicaCounts(List<Member> members, int partitions, double slack) {
    List<Member> willing = Placement.willing(members);
    boolean racks = willing.stream().map(Member::failureDomain).distinct().count() > 1;
    for (Member member : members) {
      String domain = racks ? member.failureDomain() : member.host();
      live.put(member.id(), new Holder(member, domain));
    }
    takers = willing.stream().map(member -> holder(member.id())).toList();
    takers.forEach(node -> node.isWilling = true);
    takers.forEach(node -> weightByDomain.merge(node.domain, node.weight, Integer::sum));
    weight = takers.stream().mapToInt(node -> node.weight).sum();
    hosts = (int) willing.stream().map(Member::host).distinct().count();
    this.slack = limitsScatter() ? slack : 1;
    cold = new ColdReplicas(members, willing, partitions, this.slack);
  }

  /** For a placement of so many partitions that starts from nothing. */
  static ReplicaCounts exact(List<Member> members, int partitions) {
    return new ReplicaCounts(members, partitions, 1);
  }

  /** For a placement that starts from an earlier one. */
  static ReplicaCounts withSlack(List<Member> members, int partitions) {
    return new ReplicaCounts(members, partitions, SLACK);
  }

  boolean isLive(NodeId node) {
    return live.containsKey(node);
  }

  void countOwner(NodeId owner) {
    holder(owner).owned++;
    ownedByDomain.merge(holder(owner).domain, 1, Integer::sum);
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
            takers, Comparator.comparingDouble(node -> (node.owned + 0.5) / node.weight));
    countOwner(least.member.id());
    return least.member.id();
  }

  /** Whether the node is willing, and far enough from the owner, whatever its share. */
  boolean couldBack(NodeId owner, NodeId backup) {
    return isLive(backup) && holder(backup).isWilling && apart(holder(owner), holder(backup));
  }

  /**
   * Whether the node could back one more of the owner's partitions and still have only its share.
   */
  boolean hasRoom(NodeId ownerId, NodeId backupId) {
    Holder owner = holder(ownerId);
    Holder backup = live.get(backupId);
    if (backup == null
        || backup.member.draining()
        || !backup.isWilling
        || ownerId.equals(backupId)) {
      return false;
    }
    int here = weightByDomain.getOrDefault(owner.domain, 0);
    int others = weight - (here < weight ? here : owner.weight);
    int scatter = limitsScatter() ? Math.min(others, weight * SCATTER_WIDTH / hosts) : others;
    return (here == weight || apart(owner, backup))
        && backup.backed < share(backup)
        && owner.backedBy(backup) < Math.ceilDiv(owner.owned * backup.weight, scatter)
        && (!limitsScatter()
            || backup.backsForHostOf(owner)
                < Math.ceilDiv(
                    ownedByHost.getOrDefault(owner.member.host(), 0) * backup.weight, scatter));
  }

  /** Gives a partition those of its earlier holders that make good cold replicas. */
  ReplicaSet keepCold(ReplicaSet replicaSet, ReplicaSet earlier) {
    return cold.keep(
        replicaSet, Stream.concat(earlier.cold().stream(), earlier.holders().stream()).toList());
  }

  /**
   * Adds a backup and cold replicas to each partition that needs them. The owners must have been
   * counted. The holders of the earlier placement have the files already.
   */
  List<ReplicaSet> completed(List<ReplicaSet> placement, List<ReplicaSet> earlier) {
    for (ReplicaSet replicaSet : placement) {
      replicaSet.backups().stream().limit(1).forEach(b -> countBackup(replicaSet.owner(), b));
      cold.count(replicaSet);
    }
    List<ReplicaSet> completed = new ArrayList<>();
    for (ReplicaSet replicaSet : placement) {
      completed.add(
          cold.fill(withBackup(replicaSet), earlier.get(replicaSet.partition()).allHolders()));
    }
    return completed;
  }

  /** Another node on the same host is the last resort: it still outlives a killed process. */
  private ReplicaSet withBackup(ReplicaSet replicaSet) {
    Holder owner = holder(replicaSet.owner());
    List<NodeId> holders = replicaSet.holders();
    Optional<NodeId> backup =
        firstBackup(replicaSet, node -> apart(owner, node))
            .or(() -> takeBackupWithRoom(owner, replicaSet.cold().stream().map(this::holder)))
            .or(() -> takeBackupWithRoom(owner, partners(owner)))
            .or(() -> takeBackup(owner, takers, node -> apart(owner, node)))
            .or(() -> takeBackup(owner, live.values(), node -> apart(owner, node)))
            .or(() -> firstBackup(replicaSet, _ -> true))
            .or(() -> takeBackup(owner, takers, node -> node != owner));
    backup.ifPresent(node -> {
      holders.remove(node);
      holders.add(1, node);
    });
    backup.filter(replicaSet.cold()::contains).ifPresent(cold::promoted);
    return ReplicaSet.of(replicaSet.partition(), holders, replicaSet.formerHolders())
        .withCold(replicaSet.cold());
  }

  private Optional<NodeId> firstBackup(ReplicaSet replicaSet, Predicate<Holder> allowed) {
    return replicaSet.backups().stream().filter(node -> allowed.test(holder(node))).findFirst();
  }

  /** Among many hosts, the nodes that share a copyset with this one's host. */
  private Stream<Holder> partners(Holder owner) {
    return limitsScatter()
        ? cold.partners(owner.member.host()).stream().map(this::holder)
        : Stream.empty();
  }

  private boolean limitsScatter() {
    return hosts > SCATTER_WIDTH + 1;
  }

  private Optional<NodeId> takeBackupWithRoom(Holder owner, Stream<Holder> candidates) {
    return takeBackup(
        owner,
        candidates.toList(),
        node -> apart(owner, node) && hasRoom(owner.member.id(), node.member.id()));
  }

  private Optional<NodeId> takeBackup(
      Holder owner, Collection<Holder> candidates, Predicate<Holder> allowed) {
    Optional<NodeId> least =
        candidates.stream()
            .filter(allowed)
            .min(
                Comparator.comparingDouble(
                        (Holder node) -> (double) owner.backedBy(node) / node.weight)
                    .thenComparingDouble(node -> (double) node.backsForHostOf(owner) / node.weight)
                    .thenComparingDouble(node -> (node.backed + 0.5) / node.weight))
            .map(node -> node.member.id());
    least.ifPresent(backup -> countBackup(owner.member.id(), backup));
    return least;
  }

  /** How many partitions the node would back if every domain scattered its own perfectly. */
  private int share(Holder backup) {
    if (backup.share < 0) {
      double share = 0;
      for (Map.Entry<String, Integer> domain : ownedByDomain.entrySet()) {
        int others = weight - weightByDomain.getOrDefault(domain.getKey(), 0);
        if (others == 0) {
          return Integer.MAX_VALUE;
        } else if (!domain.getKey().equals(backup.domain)) {
          share += (double) domain.getValue() * backup.weight / others;
        }
      }
      backup.share = (int) Math.ceil(slack * share - ROUNDING_ERROR);
    }
    return backup.share;
  }

  private static boolean apart(Holder one, Holder other) {
    return !one.domain.equals(other.domain) && !one.member.host().equals(other.member.host());
  }

  private Holder holder(NodeId node) {
    return Objects.requireNonNull(live.get(node));
  }
}
