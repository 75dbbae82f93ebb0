package org.accrete.control.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.accrete.control.state.Member;
import org.accrete.control.state.ReplicaSet;
import org.accrete.core.env.ClusterSize;
import org.accrete.core.env.NodeId;

/**
 * Decides how many partitions each node should own. Shares follow the workers, and some nodes get
 * one more if the partitions do not divide, as after a loss.
 *
 * <p>Among many nodes the stages wait for those, so they should not be slow ones. And as some have
 * one more anyway, further ones may, so that the very slowest have fewer. No worker ever gets more
 * than some worker would on equal machines.
 */
final class OwnerShares {
  private static final double SLOW = 1.1;
  private static final double VERY_SLOW = 1.25;

  /** Each node with one more is another that may turn slow. */
  private static final int NODES_PER_LIGHTENED = 20;

  private static final int SHARE_PER_GIVEN_UP = 3;

  private final List<ReplicaSet> placement;
  private final List<Member> willing;
  private final UsualSpeeds speeds;
  private final Map<NodeId, Integer> shares = new HashMap<>();
  private final Map<NodeId, Double> loadWithOneMore = new HashMap<>();
  private final Map<NodeId, Integer> surplus = new TreeMap<>();
  private int left;

  private OwnerShares(List<ReplicaSet> placement, List<Member> willing, UsualSpeeds speeds) {
    this.placement = placement;
    this.willing = willing;
    this.speeds = ClusterSize.isLarge(willing.size()) ? speeds : new UsualSpeeds();
    placement.forEach(each -> surplus.merge(each.owner(), 1, Integer::sum));
    long capacity = willing.stream().mapToLong(node -> node.identity().workers()).sum();
    left = placement.size();
    for (Member node : willing) {
      int workers = node.identity().workers();
      int share = (int) ((long) placement.size() * workers / capacity);
      loadWithOneMore.put(node.id(), share == 0 ? 0 : (share + 1.0) / workers);
      raise(node.id(), share);
    }
  }

  /** How many partitions each node owns beyond its share; negative if it is short. */
  static Map<NodeId, Integer> surplusOf(
      List<ReplicaSet> placement, List<Member> willing, UsualSpeeds speeds) {
    OwnerShares shares = new OwnerShares(placement, willing, speeds);
    if (shares.left > 0) {
      shares.lightenTheSlowest();
      shares.takers().subList(0, shares.left).forEach(node -> shares.raise(node, 1));
    }
    return shares.surplus;
  }

  private void raise(NodeId node, int partitions) {
    shares.merge(node, partitions, Integer::sum);
    surplus.merge(node, -partitions, Integer::sum);
    left -= partitions;
  }

  private void lightenTheSlowest() {
    List<NodeId> takers = takers();
    double most = loadWithOneMore.getOrDefault(takers.get(left - 1), 0.0);
    long room =
        takers.stream()
            .takeWhile(node -> !isSlow(node) && loadWithOneMore.getOrDefault(node, 0.0) <= most)
            .count();
    List<NodeId> slowest =
        takers.stream()
            .filter(node -> speeds.slowness(node) >= VERY_SLOW)
            .sorted(Comparator.comparingDouble(speeds::slowness).reversed())
            .limit(willing.size() / NODES_PER_LIGHTENED)
            .toList();
    for (NodeId node : slowest) {
      int givenUp = shares.getOrDefault(node, 0) / SHARE_PER_GIVEN_UP;
      raise(node, left + givenUp <= room ? -givenUp : 0);
    }
  }

  /** In the order in which they get one more. Those that have it already keep it. */
  private List<NodeId> takers() {
    Set<NodeId> heirs = heirs();
    return willing.stream()
        .map(Member::id)
        .sorted(
            Comparator.<NodeId, Double>comparing(loadWithOneMore::get)
                .thenComparingDouble(node -> isSlow(node) ? speeds.slowness(node) : 0)
                .thenComparingInt(node -> -surplus(node))
                .thenComparing(node -> !heirs.contains(node)))
        .toList();
  }

  /** For each partition that a slow node has too many, a fast backup that could take one. */
  private Set<NodeId> heirs() {
    List<ReplicaSet> ofSlowNodes = new ArrayList<>(placement);
    ofSlowNodes.removeIf(each -> !isSlow(each.owner()) || each.backups().isEmpty());
    ofSlowNodes.sort(
        Comparator.comparingDouble(each -> speeds.slowness(each.backups().getFirst())));
    Map<NodeId, Integer> given = new HashMap<>();
    Set<NodeId> heirs = new HashSet<>();
    for (ReplicaSet each : ofSlowNodes) {
      NodeId backup = each.backups().getFirst();
      if (given.getOrDefault(each.owner(), 0) < surplus(each.owner())
          && !isSlow(backup)
          && surplus(backup) == 0
          && heirs.add(backup)) {
        given.merge(each.owner(), 1, Integer::sum);
      }
    }
    return heirs;
  }

  private boolean isSlow(NodeId node) {
    return speeds.slowness(node) >= SLOW;
  }

  private int surplus(NodeId node) {
    return surplus.getOrDefault(node, 0);
  }
}
