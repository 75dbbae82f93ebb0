package org.accrete.control.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;

/** Who is in the cluster and who holds what, at one moment. Immutable. */
public final class ClusterView {
  private final Epoch epoch;
  private final List<Member> live;
  private final List<Member> sick;
  private final List<NodeId> ids;
  private final List<NodeId> coordinators;
  private final Map<NodeId, Member> byId = new HashMap<>();
  private final List<ReplicaSet> placement;
  private final Map<NodeId, List<Integer>> owned;
  private final int wantedCopies;
  private final int irreplaceableCopies;
  private final boolean spansDomains;
  private final long leastMemoryBytes;

  public ClusterView(Epoch epoch, List<Member> members, List<ReplicaSet> placement) {
    this.epoch = epoch;
    this.live = members.stream().filter(Member::live).toList();
    this.ids = live.stream().map(Member::id).toList();
    this.sick = live.stream().filter(member -> member.sickness().isPresent()).toList();
    this.placement = placement;
    owned =
        placement.stream()
            .collect(
                Collectors.groupingBy(
                    ReplicaSet::owner,
                    Collectors.mapping(ReplicaSet::partition, Collectors.toUnmodifiableList())));
    this.coordinators = members.stream().filter(Member::coordinator).map(Member::id).toList();
    live.forEach(member -> byId.put(member.id(), member));
    List<Member> staying = members.stream().filter(each -> !each.draining()).toList();
    leastMemoryBytes =
        Stream.concat(live.stream(), staying.stream())
            .mapToLong(member -> member.identity().memoryBytes())
            .min()
            .orElse(0);
    spansDomains = Member.domains(staying.stream()) > 1;
    long hosts = staying.stream().map(Member::host).distinct().count();
    wantedCopies = Math.max(wantedCopies(live), wantedCopies(staying));
    irreplaceableCopies = Math.clamp(hosts, copies(), wantedCopies);
  }

  public Epoch epoch() {
    return epoch;
  }

  /** In the order of their ids. */
  public List<Member> live() {
    return live;
  }

  /** The live members that are sick. */
  public List<Member> sick() {
    return sick;
  }

  /** Whether the node is live and not sick. */
  public boolean isWell(NodeId node) {
    return findLive(node).filter(member -> member.sickness().isEmpty()).isPresent();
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

  /** The partitions that the node owns, in order. */
  public List<Integer> ownedBy(NodeId node) {
    return owned.getOrDefault(node, List.of());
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
    return placement().stream().anyMatch(replicaSet -> replicaSet.allHolders().contains(node));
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
    return areSpreadEnough(storedAt.stream().filter(holders::contains).toList(), holders, copies());
  }

  /**
   * Whether some of a partition's holders are on as many hosts and racks as so many copies should
   * be. That is never more than all of its holders are on, and never fewer hosts than {@link
   * #copies}.
   */
  public boolean areSpreadEnough(List<NodeId> some, List<NodeId> all, int wanted) {
    return hosts(some.stream()) >= Math.max(copies(), Math.min(wanted, hosts(all.stream())))
        && domains(some) >= Math.min(wanted, domains(all));
  }

  /** In how many racks the live ones among these nodes are. */
  public long domains(List<NodeId> nodes) {
    return Member.domains(nodes.stream().flatMap(node -> findLive(node).stream()));
  }

  /** Whether the members that are to stay, live or not, are in more than one rack. */
  public boolean spansDomains() {
    return spansDomains;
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
   * indexes a quarter. It follows the smallest node, since any may become a coordinator. A node
   * that is down counts until it is drained, or its return would shrink the budget.
   */
  public long catalogueBytes() {
    return catalogueBytes(leastMemoryBytes);
  }

  /** The same, if the smallest node had this much memory. */
  public static long catalogueBytes(long memoryBytes) {
    return Math.clamp(memoryBytes / 20, 16L << 20, 512L << 20);
  }

  /** The most copies that any of these nodes asks for, so that no node can lower the number. */
  public static int wantedCopies(List<Member> members) {
    return members.stream().mapToInt(member -> member.identity().copies()).reduce(2, Math::max);
  }

  /** The most copies that any node asks for that is up or is expected back. */
  public int wantedCopies() {
    return wantedCopies;
  }

  /** On how many hosts an irreplaceable part should be, if every member were up. */
  public int irreplaceableCopies() {
    return irreplaceableCopies;
  }

  /** On how many hosts any part must be before it is acknowledged. */
  public int copies() {
    return epoch.redundant() ? 2 : 1;
  }
}
