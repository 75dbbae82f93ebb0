package org.accrete.control.data;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.LoadedBlock;
import org.accrete.core.env.ClusterSize;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;

/** One table of an open load. It is rebuilt from its blocks for a new leader, or new partitions. */
final class LoadingTable {
  private static final double MOST_SHARES = 1.5;

  /**
   * Among many nodes, the quickest stage far more than their share. The emptiest partitions are
   * then those of the slowest nodes, which should be sent nothing.
   */
  private static final double MOST_STAGED_SHARES_AMONG_MANY = 4;

  /** Sorting the sample takes far longer than the rest of a block's record. */
  private static final int MOST_UNSORTED_ROWS = 256;

  private final long table;
  private final long[] rowsByPartition;
  private final int[] blocksByPartition;
  private final Map<Integer, Integer> partitionByBlock = new HashMap<>();

  private final Map<Integer, Part> parts = new TreeMap<>();
  private Statistics statistics = Statistics.EMPTY;
  private long assignedRows;
  private long highestTicket = Long.MAX_VALUE;
  private final List<Statistics.Sampled> unsorted = new ArrayList<>();
  private List<Statistics.Sampled> sample = List.of();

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
    sortSample();
    return statistics.withSample(sample);
  }

  private void sortSample() {
    int offered = sample.size() + unsorted.size();
    sample =
        Statistics.EMPTY.withSample(sample).plus(Statistics.EMPTY.withSample(unsorted)).sample();
    unsorted.clear();
    if (sample.size() < offered) {
      highestTicket = sample.getLast().ticket();
    }
  }

  /** Returns the block less the sampled rows and the sketches that told nothing new. */
  LoadedBlock add(LoadedBlock block) {
    Part part = block.part();
    parts.put(part.ordinal(), part);
    assign(part.ordinal(), part.partition(), part.rows());

    List<byte[]> before = statistics.sketches();
    statistics = statistics.plus(block.statistics().withSample(List.of()));
    unsorted.addAll(block.statistics().upTo(highestTicket).sample());
    if (unsorted.size() > MOST_UNSORTED_ROWS) {
      sortSample();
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
      int chosen = choose(block.rows(), view.ownedBy(gateway), mostShares(view, load.isStaged()));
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
    List<Integer> own = view.ownedBy(gateway);
    long held = own.stream().mapToLong(partition -> rowsByPartition[partition]).sum();
    return held <= mostShares(view, true) * assignedRows * own.size() / partitions()
        ? own
        : List.of();
  }

  /**
   * A block stays on the node that has it in hand, which saves sending it, unless that node has far
   * more than its share. Then it goes to the emptiest partition.
   */
  private int choose(long rows, List<Integer> owned, double mostShares) {
    Comparator<Integer> emptiest = Comparator.comparingLong(each -> rowsByPartition[each]);
    double most = mostShares * (assignedRows + rows) / partitions();
    return owned.stream()
        .min(emptiest)
        .filter(own -> rowsByPartition[own] < most)
        .orElseGet(() -> IntStream.range(0, partitions()).boxed().min(emptiest).orElseThrow());
  }

  private static double mostShares(ClusterView view, boolean staged) {
    return staged && !ClusterSize.isSmall(view.live().size())
        ? MOST_STAGED_SHARES_AMONG_MANY
        : MOST_SHARES;
  }

  /** The partition is numbered as in a {@link Part}. */
  private void assign(int block, int partition, long rows) {
    if (partitionByBlock.putIfAbsent(block, partition) == null) {
      blocksByPartition[partition % blocksByPartition.length]++;
      rowsByPartition[partition % blocksByPartition.length] += rows;
      assignedRows += rows;
    }
  }
}
