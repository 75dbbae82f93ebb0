package org.accrete.control.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.accrete.control.state.Member;
import org.accrete.control.state.ReplicaSet;
import org.accrete.core.env.ClusterSize;
import org.accrete.core.env.NodeId;

/**
 * Places partitions.
 *
 * <p>A partition's owner and backup are in different racks whenever there are two, and otherwise on
 * different hosts. Nodes own partitions in proportion to their workers. One owner's backups are
 * scattered evenly, and so are one host's, so that when either dies its work is too. Among many
 * hosts they are scattered over only a few, to keep {@link Copysets} few. {@link ColdReplicas} hold
 * the further copies.
 */
public final class Placement {
  private static final int PARTITIONS_PER_WORKER = 3;
  private static final int FEWEST_PARTITIONS = 24;

  /** So that a slow node has some to give up, until there are so many that they cost more. */
  private static final int PARTITIONS_PER_NODE = 6;

  private static final int ENOUGH_PARTITIONS = 1200;

  private static final double LEAST_GAIN_AMONG_MANY = 1.4;

  private Placement() {}

  /**
   * How many partitions suit these nodes. In a small cluster, every worker's partitions divide
   * among the surviving nodes, so all workers still have equal shares after a loss.
   */
  public static int partitionsFor(List<Member> live) {
    List<Member> nodes = willing(live);
    int workers = nodes.stream().mapToInt(node -> node.identity().workers()).sum();
    int step = isSmall(nodes) ? Math.max(1, nodes.size() - 1) : 1;
    int fewest =
        isSmall(nodes)
            ? FEWEST_PARTITIONS
            : Math.min(PARTITIONS_PER_NODE * nodes.size(), ENOUGH_PARTITIONS);
    int each = Math.max(PARTITIONS_PER_WORKER, Math.ceilDiv(fewest, workers));
    return workers * Math.ceilDiv(each, step) * step;
  }

  /**
   * The nodes that are to hold partitions. Those that are draining are not, unless all are.
   *
   * <p>Nor is a small coordinator among many nodes, since any of them may lead next, and leading
   * takes much of its machine. Even one partition would have it fetch every broadcast table.
   */
  public static List<Member> willing(List<Member> live) {
    List<Member> staying = unlessNone(live, node -> !node.draining());
    return unlessNone(staying, node -> !node.isSparedAmong(staying.size()));
  }

  private static List<Member> unlessNone(List<Member> nodes, Predicate<Member> wanted) {
    List<Member> chosen = nodes.stream().filter(wanted).toList();
    return chosen.isEmpty() ? nodes : chosen;
  }

  /** Whether shares should be equal also after a loss. */
  private static boolean isSmall(List<Member> nodes) {
    return ClusterSize.isSmall(nodes.size());
  }

  /** A placement for a cluster that holds nothing. */
  public static List<ReplicaSet> fresh(int partitions, List<Member> live) {
    ReplicaCounts counts = ReplicaCounts.exact(live, partitions);
    List<ReplicaSet> placement = new ArrayList<>();
    for (int partition = 0; partition < partitions; partition++) {
      placement.add(ReplicaSet.of(partition, List.of(counts.takeOwner()), List.of()));
    }
    return counts.completed(placement, placement);
  }

  /**
   * Reassigns the replicas of nodes that are no longer live, moving nothing else. A backup takes
   * over from an owner that was lost or has restarted, since the backup has its checkpoints. If
   * both were lost, a cold replica does. One that is whole also replaces a lost backup, even beyond
   * its share, since that needs no copying.
   *
   * @param whole whether a node is known to have all of a partition's parts
   */
  public static List<ReplicaSet> repaired(
      List<ReplicaSet> placement,
      List<Member> live,
      Set<NodeId> restarted,
      BiPredicate<NodeId, Integer> whole) {
    ReplicaCounts counts = ReplicaCounts.withSlack(live, placement.size());
    List<List<NodeId>> survivors = new ArrayList<>();
    for (ReplicaSet replicaSet : placement) {
      List<NodeId> holders = replicaSet.holders();
      holders.removeIf(node -> !counts.isLive(node));
      if (!counts.isLive(replicaSet.owner()) || restarted.contains(replicaSet.owner())) {
        holders.sort(
            Comparator.comparing((NodeId node) -> node.equals(replicaSet.owner()))
                .thenComparing(node -> !whole.test(node, replicaSet.partition())));
      }
      if (holders.isEmpty()) {
        replicaSet.cold().stream()
            .filter(counts::isLive)
            .min(Comparator.comparing(node -> !whole.test(node, replicaSet.partition())))
            .ifPresent(holders::add);
      }
      if (holders.size() == 1 && !replicaSet.backups().isEmpty()) {
        replicaSet.cold().stream()
            .filter(node -> counts.couldBack(holders.getFirst(), node))
            .filter(node -> whole.test(node, replicaSet.partition()))
            .findFirst()
            .ifPresent(holders::add);
      }
      holders.stream().limit(1).forEach(counts::countOwner);
      survivors.add(holders);
    }
    List<ReplicaSet> repaired = new ArrayList<>();
    for (ReplicaSet replicaSet : placement) {
      List<NodeId> holders = survivors.get(replicaSet.partition());
      repaired.add(
          ReplicaSet.of(
                  replicaSet.partition(),
                  holders.isEmpty() ? List.of(counts.takeOwner()) : holders,
                  Stream.concat(replicaSet.holders().stream(), replicaSet.formerHolders().stream())
                      .toList())
              .withCold(replicaSet.cold().stream().filter(counts::isLive).toList()));
    }
    return counts.completed(repaired, placement);
  }

  /** An even placement, one backup each, that keeps as much of the given one as it can. */
  public static List<ReplicaSet> balanced(
      List<ReplicaSet> placement, List<Member> live, UsualSpeeds speeds) {
    List<NodeId> owners = new OwnerBalancer(placement, willing(live), speeds).owners();
    ReplicaCounts counts = ReplicaCounts.withSlack(live, placement.size());
    owners.forEach(counts::countOwner);
    List<ReplicaSet> balanced = new ArrayList<>();
    for (ReplicaSet replicaSet : placement) {
      NodeId owner = owners.get(replicaSet.partition());
      List<NodeId> holders = new ArrayList<>(List.of(owner));
      Stream.concat(replicaSet.formerHolders().stream(), replicaSet.allHolders().stream())
          .filter(node -> counts.hasRoom(owner, node))
          .findFirst()
          .ifPresent(backup -> {
            counts.countBackup(owner, backup);
            holders.add(backup);
          });
      ReplicaSet aim = ReplicaSet.of(replicaSet.partition(), holders, replicaSet.formerHolders());
      balanced.add(aim.backups().isEmpty() ? aim : counts.keepCold(aim, replicaSet));
    }
    ReplicaCounts fresh = ReplicaCounts.withSlack(live, placement.size());
    owners.forEach(fresh::countOwner);
    return fresh.completed(balanced, placement);
  }

  /**
   * Whether running stages would gain more from the handovers than they would lose. Among many
   * nodes one more adds little, and having just started it is at first the slowest of them.
   */
  public static boolean isWorthAnEpoch(
      List<ReplicaSet> now, List<ReplicaSet> then, List<Member> live) {
    double leastGain = isSmall(live) ? 1 : LEAST_GAIN_AMONG_MANY;
    return busiestWorker(now, live) > leastGain * busiestWorker(then, live);
  }

  /** The most partitions that any worker has, which is what a stage waits for. */
  public static double busiestWorker(List<ReplicaSet> placement, List<Member> live) {
    Map<NodeId, Integer> owned = new HashMap<>();
    placement.forEach(replicaSet -> owned.merge(replicaSet.owner(), 1, Integer::sum));
    return live.stream()
        .mapToInt(node -> Math.ceilDiv(owned.getOrDefault(node.id(), 0), node.identity().workers()))
        .max()
        .orElse(0);
  }
}
