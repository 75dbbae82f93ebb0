package org.accrete.control.data;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.LoadedBlock;
import org.accrete.control.state.ReplicaSet;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;

/** One table of an open load. It is rebuilt from its blocks for a new leader, or new partitions. */
final class LoadingTable {
  private static final double MOST_SHARES = 1.5;

  private final long table;
  private final long[] rowsByPartition;
  private final int[] blocksByPartition;
  private final Map<Integer, Integer> partitionByBlock = new HashMap<>();

  private final Map<Integer, Part> parts = new TreeMap<>();
  private Statistics statistics = Statistics.EMPTY;
  private long highestTicket = Long.MAX_VALUE;

  LoadingTable(long table, int partitions, List<LoadedBlock> committed) {
    this.table = table;
    this.blocksByPartition = new int[partitions];
    this.rowsByPartition = new long[partitions];
    committed.forEach(this::add);
  }

  int partitions() {
    return blocksByPartition.length;
  }

  boolean has(int block) {
    return parts.containsKey(block);
  }

  /** Whether this very file is the one that counts for its block. */
  boolean lists(Part block) {
    return block.equals(parts.get(block.ordinal()));
  }

  long highestTicket() {
    return highestTicket;
  }

  List<Part> parts() {
    return List.copyOf(parts.values());
  }

  Statistics statistics() {
    return statistics;
  }

  /** Returns the block less the sampled rows and the sketches that told nothing new. */
  LoadedBlock add(LoadedBlock block) {
    Part part = block.part();
    parts.put(part.ordinal(), part);
    assign(part.ordinal(), part.partition(), part.rows());
    int offered = statistics.sample().size() + block.statistics().sample().size();
    List<byte[]> before = statistics.sketches();
    statistics = statistics.plus(block.statistics());
    if (statistics.sample().size() < offered) {
      highestTicket = statistics.sample().getLast().ticket();
    }
    Statistics own = block.statistics().upTo(highestTicket);
    boolean sketchesRose = !Arrays.deepEquals(before.toArray(), statistics.sketches().toArray());
    return block.with(
        sketchesRose
            ? own
            : new Statistics(own.rows(), own.digest(), List.of(), own.sample(), own.bounds()));
  }

  LeaderReply.BlockPlacement slot(
      LeaderRequest.PlaceBlock block, NodeId gateway, ClusterView view, LoadEntry load) {
    Integer partition = partitionByBlock.get(block.block());
    if (partition == null) {
      int chosen = choose(block.rows(), gateway, view.placement());
      partition = chosen + blocksByPartition[chosen] * blocksByPartition.length;
      assign(block.block(), partition, block.rows());
    }
    return new LeaderReply.BlockPlacement(
        table,
        partition,
        highestTicket,
        view.holdersVersion(partition % blocksByPartition.length),
        load.groupingOf(table),
        false,
        load.isStaged() ? furtherPartitions(gateway, view) : List.of());
  }

  /** The node's own partitions, unless it has far more than its share of the rows. */
  List<Integer> furtherPartitions(NodeId gateway, ClusterView view) {
    List<Integer> own =
        view.placement().stream()
            .filter(each -> each.owner().equals(gateway))
            .map(ReplicaSet::partition)
            .toList();
    long held = own.stream().mapToLong(partition -> rowsByPartition[partition]).sum();
    return held <= MOST_SHARES * LongStream.of(rowsByPartition).sum() * own.size() / partitions()
        ? own
        : List.of();
  }

  /**
   * A block stays on the node that has it in hand, which saves sending it, unless that node has far
   * more than its share. Then it goes to the emptiest partition.
   */
  private int choose(long rows, NodeId gateway, List<ReplicaSet> placement) {
    Comparator<Integer> emptiest = Comparator.comparingLong(each -> rowsByPartition[each]);
    double most = MOST_SHARES * (LongStream.of(rowsByPartition).sum() + rows) / placement.size();
    return placement.stream()
        .filter(replicaSet -> replicaSet.owner().equals(gateway))
        .map(ReplicaSet::partition)
        .min(emptiest)
        .filter(own -> rowsByPartition[own] < most)
        .orElseGet(() -> IntStream.range(0, placement.size()).boxed().min(emptiest).orElseThrow());
  }

  /** The partition is numbered as in a {@link Part}. */
  private void assign(int block, int partition, long rows) {
    if (partitionByBlock.putIfAbsent(block, partition) == null) {
      blocksByPartition[partition % blocksByPartition.length]++;
      rowsByPartition[partition % blocksByPartition.length] += rows;
    }
  }
}
