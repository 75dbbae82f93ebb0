package org.accrete.control.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;

/** Who is in the cluster and who holds what, at one moment. Immutable. */
public final class ClusterView {
  private final Epoch epoch;
  private final List<Member> live;
  private final List<NodeId> ids;
  private final List<NodeId> coordinators;
  private final Map<NodeId, Member> byId = new HashMap<>();
  private final List<ReplicaSet> placement;

  public ClusterView(Epoch epoch, List<Member> members, List<ReplicaSet> placement) {
    this.epoch = epoch;
    this.live = members.stream().filter(Member::live).toList();
    this.ids = live.stream().map(Member::id).toList();
    this.placement = placement;
    this.coordinators = members.stream().filter(Member::coordinator).map(Member::id).toList();
    live.forEach(member -> byId.put(member.id(), member));
  }

  public Epoch epoch() {
    return epoch;
  }

  /** In the order of their ids. */
  public List<Member> live() {
    return live;
  }

  public List<NodeId> liveIds() {
    return ids;
  }

  /** Live or not. One that has never joined is left out. */
  public List<NodeId> coordinators() {
    return coordinators;
  }

  /** By partition; empty until the first table is made. */
  public List<ReplicaSet> placement() {
    return placement;
  }

  public int partitionOf(Part part) {
    return part.partitionAmong(placement.size());
  }

  public Optional<Member> findLive(NodeId node) {
    return Optional.ofNullable(byId.get(node));
  }

  public boolean isLive(NodeId node) {
    return byId.containsKey(node);
  }

  public boolean holdsAnyPartition(NodeId node) {
    return placement().stream().anyMatch(replicaSet -> replicaSet.holders().contains(node));
  }

  /** Whether that very process is a live member, and not one before or after it. */
  public boolean isLive(NodeId node, long incarnation) {
    Member member = byId.get(node);
    return member != null && member.identity().incarnation() == incarnation;
  }

  /** On how many hosts the live ones among these nodes are. */
  public long hosts(Stream<NodeId> nodes) {
    return nodes.flatMap(node -> findLive(node).stream()).map(Member::host).distinct().count();
  }

  /** Whether enough of the nodes that stored the part are still its partition's holders. */
  public boolean isWherePlaced(Part part, List<NodeId> storedAt) {
    List<NodeId> holders = placement.get(partitionOf(part)).holders();
    return hosts(storedAt.stream().filter(holders::contains)) >= copies();
  }

  /** A number that changes when one of the partition's holders restarts, or is replaced. */
  public long holdersVersion(int partition) {
    return placement.get(partition).holders().stream()
        .flatMap(node -> findLive(node).stream())
        .mapToLong(member -> member.identity().incarnation())
        .sum();
  }

  /**
   * What queries may keep in the catalogue, beside which data sets may keep half as much, and kept
   * indexes a quarter. It follows the smallest node, since any may become a coordinator.
   */
  public long catalogueBytes() {
    return catalogueBytes(
        live.stream().mapToLong(member -> member.identity().memoryBytes()).min().orElse(0));
  }

  /** The same, if the smallest node had this much memory. */
  public static long catalogueBytes(long memoryBytes) {
    return Math.clamp(memoryBytes / 20, 16L << 20, 512L << 20);
  }

  /** On how many hosts a part must be. */
  public int copies() {
    return epoch.redundant() ? 2 : 1;
  }
}
