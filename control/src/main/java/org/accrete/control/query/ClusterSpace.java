package org.accrete.control.query;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Member;
import org.accrete.control.state.ReplicaSet;
import org.accrete.control.state.SealedWork;
import org.accrete.control.state.TableParts;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.DiskUsage;
import org.accrete.storage.files.PartFiles;

/**
 * The cluster's disks and memory at one moment. Sizes are those of the whole cluster, as if every
 * node were like the fullest, since that one stops a query.
 *
 * @param workingBytes the disk that data sets, answers and snapshots leave for everything else
 * @param memoryBytes the memory that stages can fill before they spill
 * @param fullMemoryBytes the same if every node that is away were back
 * @param refusal why some disk has just refused a write
 */
record ClusterSpace(
    int nodes,
    long freeBytes,
    long workingBytes,
    long memoryBytes,
    long fullMemoryBytes,
    Optional<String> refusal) {
  /** The rest of a node's memory is its heap and its buffers. */
  private static final double MEMORY_FOR_STAGES = 2.0 / 3;

  static ClusterSpace measure(Catalogue state, ReplicaTracker tracker, List<Member> eligible) {
    List<Member> staying = eligible.stream().filter(member -> !member.draining()).toList();
    Map<NodeId, DiskUsage> disks = new LinkedHashMap<>();
    staying.forEach(member -> tracker.disk(member.id()).ifPresent(d -> disks.put(member.id(), d)));
    List<DiskUsage> all = List.copyOf(disks.values());
    Optional<Map.Entry<NodeId, DiskUsage>> fullest =
        disks.entrySet().stream()
            .sorted(
                Comparator.comparing(
                        (Map.Entry<NodeId, DiskUsage> each) -> each.getValue().refusal().isEmpty())
                    .thenComparingLong(each -> each.getValue().freeBytes()))
            // A small disk loses its partitions when it is full, so it sets no limit until then.
            .filter(
                each -> each.getValue().refusal().isPresent() || !each.getValue().isSmallAmong(all))
            .findFirst();
    DiskUsage least = fullest.map(Map.Entry::getValue).orElse(DiskUsage.UNLIMITED);
    NodeId node = fullest.map(Map.Entry::getKey).orElse(state.epoch().leader());
    long transientBytes =
        least.usedBytes() == 0 ? 0 : Math.max(0, least.usedBytes() - lastingBytes(state, node));
    int nodes = Math.max(1, staying.size());
    long memoryBytes = staying.stream().mapToLong(member -> member.identity().memoryBytes()).sum();
    Set<Member> present = new HashSet<>(staying);
    long awayBytes =
        state.all(Member.class).stream()
            .filter(member -> !member.draining() && !present.contains(member))
            .mapToLong(member -> member.identity().memoryBytes())
            .sum();
    return new ClusterSpace(
        nodes,
        nodes * least.freeBytes(),
        nodes * (least.freeBytes() + transientBytes),
        (long) (MEMORY_FOR_STAGES * memoryBytes),
        (long) (MEMORY_FOR_STAGES * (memoryBytes + awayBytes)),
        least.refusal().map(why -> "on node " + node + ", " + why));
  }

  boolean lacksNodes() {
    return memoryBytes < fullMemoryBytes;
  }

  /** A size of the whole cluster, as users should see it. */
  String perNode(long bytes) {
    double mebibytes = (double) bytes / nodes / (1 << 20);
    return mebibytes < 1024
        ? String.format(Locale.ROOT, "%.1f MiB", mebibytes)
        : String.format(Locale.ROOT, "%.1f GiB", mebibytes / 1024);
  }

  /** The node's share of the tables that are neither cached nor an unfinished query's. */
  private static long lastingBytes(Catalogue state, NodeId node) {
    Set<Long> passing = new HashSet<>();
    state.all(CachedIndex.class).forEach(index -> passing.add(index.table()));
    state.all(SealedWork.class).forEach(work -> passing.addAll(work.heldTables()));
    BitSet held = new BitSet();
    BitSet heldAtAll = new BitSet();
    for (ReplicaSet replicas : state.view().placement()) {
      held.set(replicas.partition(), replicas.holders().contains(node));
      heldAtAll.set(replicas.partition(), replicas.allHolders().contains(node));
    }
    return state.all(TableParts.class).stream()
        .filter(table -> !passing.contains(table.table()))
        .flatMap(table -> {
          BitSet kept = state.isIrreplaceable(table.table()) ? heldAtAll : held;
          return table.parts().stream().filter(part -> kept.get(state.view().partitionOf(part)));
        })
        .mapToLong(PartFiles::bytesOnDisk)
        .sum();
  }
}
