package org.accrete.control.membership;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.accrete.control.api.Sickness;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Member;
import org.accrete.control.state.SealedWork;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.DiskUsage;

/**
 * The nodes that hold no partitions because their disks are too small: another program has filled
 * them, or they are smaller than the rest. So do those whose disks keep damaging what they hold,
 * and those that {@link SickNodes} has relieved. They stay members, and supply their old copies
 * until others have them. A new leader learns of the disks afresh.
 *
 * <p>A disk that queries have filled is never a reason to move partitions, since the load would
 * only fill the next one. The two are told apart by {@link DiskUsage#capacityBytes}, which queries
 * do not change.
 */
final class FullDiskExclusions {
  /** If more are full then so is the cluster, and moving their data would only fill the rest. */
  private static final int MOST_EXCLUDED_DIVISOR = 4;

  /** How much more room there must be than the bytes that are to move. */
  private static final double MARGIN = 1.25;

  private static final long LEAST_EXCLUDED_MILLIS = 10_000;

  /**
   * A disk that has become as large as the others must not come and go with every other program.
   */
  private static final long PASSING_SHORTAGE_MILLIS = 60_000;

  /**
   * The node stays out until the queries before this one have ended, or they would fill it again.
   * If it is out only {@code forRoom}, that holds only while its disk is small.
   */
  private record Exclusion(long atMillis, long nextQuery, boolean forRoom) {}

  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;
  private final Map<NodeId, Exclusion> excluded = new TreeMap<>();

  FullDiskExclusions(WorkingState workingState, ReplicaTracker replicaTracker) {
    this.workingState = workingState;
    this.state = workingState.state();
    this.replicaTracker = replicaTracker;
  }

  /**
   * The live members that may hold partitions: all of them, if the others are too few. Each asks
   * for the whole cluster's number of copies, so that a placement on them has that many.
   */
  List<Member> eligible() {
    ClusterView view = state.view();
    Set<NodeId> out = out();
    boolean areAllNeeded = out.isEmpty() || !areOthersEnough(out);
    return view.live().stream()
        .filter(member -> areAllNeeded || !out.contains(member.id()))
        .map(member -> member.withCopies(view.wantedCopies()))
        .toList();
  }

  /**
   * Whether this node can be without partitions, as well as those that already are. Hung disks do
   * not count towards the quarter, since their nodes would do no work anyway.
   */
  boolean canDoWithout(NodeId node) {
    Set<NodeId> out = out();
    out.add(node);
    long members = state.members().stream().filter(member -> !member.draining()).count();
    long spared =
        out.stream()
            .filter(each -> state.view().findLive(each).filter(Member::draining).isEmpty())
            .filter(each -> !isHung(each))
            .count();
    return (isHung(node) || spared <= Math.max(1, members / MOST_EXCLUDED_DIVISOR))
        && areOthersEnough(out)
        && areTwoRacksLeft(out);
  }

  private boolean isHung(NodeId node) {
    return state
        .view()
        .findLive(node)
        .flatMap(Member::sickness)
        .filter(Sickness::isHung)
        .isPresent();
  }

  private Set<NodeId> out() {
    Set<NodeId> out = new HashSet<>(excluded.keySet());
    state.view().sick().stream().filter(Member::isRelieved).map(Member::id).forEach(out::add);
    return out;
  }

  /** Takes back the nodes that have room, and says whether there were any. */
  boolean takeBack() {
    List<NodeId> returning = excluded.keySet().stream().filter(this::mayReturn).toList();
    returning.forEach(excluded::remove);
    returning.stream()
        .filter(replicaTracker::knows)
        .forEach(
            node -> workingState.logAfterCommit("node " + node + " may hold partitions again"));
    return !returning.isEmpty();
  }

  /** Excludes one more node if its disk is small and full and the others can cope, and says why. */
  Optional<String> excludeAnother() {
    for (NodeId node : state.view().liveIds()) {
      DiskUsage disk = replicaTracker.disk(node).orElse(DiskUsage.UNLIMITED);
      boolean full = disk.refusal().isPresent() || replicaTracker.lacksRoom(node);
      if (full && isSmall(node, disk) && exclude(node, true)) {
        return Optional.of(
            "node "
                + node
                + " gave up its partitions: "
                + disk.refusal().orElse("its disk is too small for its copies"));
      }
    }
    return Optional.empty();
  }

  /** Says false, and does nothing, if the node is out already or the cluster cannot spare it. */
  boolean exclude(NodeId node) {
    return exclude(node, false);
  }

  private boolean exclude(NodeId node, boolean forRoom) {
    Exclusion exclusion =
        new Exclusion(workingState.millis(), state.counters().nextQuery(), forRoom);
    if (excluded.putIfAbsent(node, exclusion) != null) {
      return false;
    } else if (areOthersEnough(out()) && areFew(state.view()) && areTwoRacksLeft(out())) {
      return true;
    }
    excluded.remove(node);
    return false;
  }

  /** Whether the disk is small beside the others, and those have room for what it holds. */
  private boolean isSmall(NodeId node, DiskUsage disk) {
    List<DiskUsage> others = disksBeside(node);
    return disk.isSmallAmong(others)
        && DiskUsage.median(others, DiskUsage::freeBytes)
            > MARGIN * disk.usedBytes() / others.size();
  }

  private List<DiskUsage> disksBeside(NodeId node) {
    return eligible().stream()
        .filter(member -> !member.id().equals(node))
        .flatMap(member -> replicaTracker.disk(member.id()).stream())
        .toList();
  }

  private boolean mayReturn(NodeId node) {
    Optional<DiskUsage> disk = replicaTracker.disk(node);
    Exclusion exclusion = Objects.requireNonNull(excluded.get(node));
    long outMillis = workingState.millis() - exclusion.atMillis();
    return disk.isEmpty()
        || (disk.get().refusal().isEmpty()
            && disk.get().freeBytes() > 0
            && outMillis >= LEAST_EXCLUDED_MILLIS
            && (state.all(SealedWork.class).stream()
                    .allMatch(work -> work.query() >= exclusion.nextQuery())
                || (exclusion.forRoom()
                    && outMillis >= PASSING_SHORTAGE_MILLIS
                    && !disk.get().isSmallAmong(disksBeside(node))))
            && disk.get().capacityBytes() > MARGIN * bytesPerNode());
  }

  private double bytesPerNode() {
    long used =
        eligible().stream()
            .flatMap(member -> replicaTracker.disk(member.id()).stream())
            .mapToLong(DiskUsage::usedBytes)
            .sum();
    return (double) used / state.view().live().size();
  }

  private boolean areFew(ClusterView view) {
    long hosts = view.hosts(view.liveIds().stream());
    return view.hosts(excluded.keySet().stream()) <= Math.max(1, hosts / MOST_EXCLUDED_DIVISOR);
  }

  /** Otherwise the copies would move into one rack, and be lost with it. */
  private boolean areTwoRacksLeft(Set<NodeId> out) {
    Stream<Member> others =
        state.members().stream().filter(member -> !member.draining() && !out.contains(member.id()));
    return !state.view().spansDomains() || Member.domains(others) > 1;
  }

  private boolean areOthersEnough(Set<NodeId> out) {
    ClusterView view = state.view();
    return view.hosts(
            view.live().stream()
                .filter(member -> !member.draining() && !out.contains(member.id()))
                .map(Member::id))
        >= view.copies();
  }
}
