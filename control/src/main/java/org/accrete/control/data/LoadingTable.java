package org.accrete.control.data;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.accrete.control.api.BlockOrigin;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.LoadedBlock;
import org.accrete.control.state.ReplicaSet;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;

/** One table of an open load. A new leader rebuilds it from the committed blocks. */
final class LoadingTable {
  private static final double SLACK = 1.05;

  private final long table;
  private final long[] rowsByPartition;
  private final int[] blocksByPartition;
  private final Map<Integer, Integer> partitionByBlock = new HashMap<>();
  private final Map<Long, Integer> partitionByRange = new HashMap<>();
  private final Map<Integer, Part> parts = new TreeMap<>();
  private Statistics statistics = Statistics.EMPTY;
  private long highestTicket = Long.MAX_VALUE;

  LoadingTable(long table, int partitions, List<LoadedBlock> committed) {
    this.table = table;
    this.blocksByPartition = new int[partitions];
    this.rowsByPartition = new long[partitions];
    committed.forEach(this::add);
  }

  boolean has(int block) {
    return parts.containsKey(block);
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
    return new LoadedBlock(
        part,
        sketchesRose
            ? own
            : new Statistics(own.rows(), own.digest(), List.of(), own.sample(), own.bounds()));
  }

  /**
   * A block that is {@code staged} stays on the node that has it in hand, if that owns anything.
   */
  LeaderReply.BlockPlacement slot(
      LeaderRequest.PlaceBlock block, NodeId gateway, boolean staged, ClusterView view) {
    Integer partition = partitionByBlock.get(block.block());
    if (partition == null) {
      int chosen =
          view.placement().stream()
              .filter(replicaSet -> staged && replicaSet.owner().equals(gateway))
              .map(ReplicaSet::partition)
              .min(Comparator.comparingLong(each -> rowsByPartition[each]))
              .orElseGet(() -> partitionNearNeighbours(block, gateway, view.placement()));
      partition = chosen + blocksByPartition[chosen] * blocksByPartition.length;
      assign(block.block(), partition, block.rows());
    }
    return new LeaderReply.BlockPlacement(
        table, partition, highestTicket, view.holdersVersion(partition % blocksByPartition.length));
  }

  /**
   * The input is cut into a range of splits for each partition, and a block joins the others of its
   * range. A range that outgrows a fair share of the rows goes on in the emptiest partition.
   * Clients send the stretches abreast, so the first blocks foretell that share.
   */
  private int partitionNearNeighbours(
      LeaderRequest.PlaceBlock block, NodeId gateway, List<ReplicaSet> placement) {
    int partitions = rowsByPartition.length;
    BlockOrigin origin = block.origin();
    if (origin.splits() <= partitions) {
      return choose(gateway, placement);
    }
    long range = (long) origin.split() * partitions / origin.splits();
    double growth = Math.max(1, (double) origin.splits() / (partitionByBlock.size() + 1));
    double share = growth * (LongStream.of(rowsByPartition).sum() + block.rows()) / partitions;
    Integer partition = partitionByRange.get(range);
    if (partition == null && Arrays.stream(blocksByPartition).anyMatch(blocks -> blocks == 0)) {
      partition = choose(gateway, placement);
    } else if (partition == null || rowsByPartition[partition] + block.rows() / 2 > share * SLACK) {
      partition =
          IntStream.range(0, partitions)
              .boxed()
              .min(Comparator.comparingLong(each -> rowsByPartition[each]))
              .orElseThrow();
    }
    partitionByRange.put(range, partition);
    return partition;
  }

  /**
   * One of the partitions with the fewest blocks, on a node with the fewest. The node that has the
   * block in hand may be a block ahead, since writing its own copy saves sending one.
   */
  private int choose(NodeId gateway, List<ReplicaSet> placement) {
    Map<NodeId, Integer> blocksByNode = new HashMap<>(Map.of(gateway, -2));
    placement.forEach(replicaSet ->
        blocksByNode.merge(
            replicaSet.owner(), blocksByPartition[replicaSet.partition()], Integer::sum));
    Comparator<ReplicaSet> emptiest =
        Comparator.comparingInt(
                (ReplicaSet replicaSet) -> blocksByPartition[replicaSet.partition()])
            .thenComparingInt(replicaSet -> blocksByNode.getOrDefault(replicaSet.owner(), 0));
    return Collections.min(placement, emptiest).partition();
  }

  /** The partition is numbered as in a {@link Part}. */
  private void assign(int block, int partition, long rows) {
    if (partitionByBlock.putIfAbsent(block, partition) == null) {
      blocksByPartition[partition % blocksByPartition.length]++;
      rowsByPartition[partition % blocksByPartition.length] += rows;
    }
  }
}
