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
import org.accrete.base.table.Part;
import org.accrete.base.table.Statistics;
import org.accrete.base.world.NodeId;
import org.accrete.control.api.Provenance;
import org.accrete.control.message.Reply;
import org.accrete.control.message.Request;
import org.accrete.control.state.Block;
import org.accrete.control.state.Roster;
import org.accrete.control.state.Seats;

/** One table of an open load. A new leader rebuilds it from the committed blocks. */
final class Intake {
  private static final double SLACK = 1.05;

  private final long table;
  private final long[] rowsByPartition;
  private final int[] blocksByPartition;
  private final Map<Integer, Integer> partitionByBlock = new HashMap<>();
  private final Map<Long, Integer> partitionByStretch = new HashMap<>();
  private final Map<Integer, Part> parts = new TreeMap<>();
  private Statistics statistics = Statistics.EMPTY;
  private long highestTicket = Long.MAX_VALUE;

  Intake(long table, int partitions, List<Block> committed) {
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

  /** Returns the block less the sampled rows that did not get into the table's sample. */
  Block add(Block block) {
    Part part = block.part();
    parts.put(part.ordinal(), part);
    assign(part.ordinal(), part.partition(), part.rows());
    int offered = statistics.sample().size() + block.statistics().sample().size();
    statistics = statistics.plus(block.statistics());
    if (statistics.sample().size() < offered) {
      highestTicket = statistics.sample().getLast().ticket();
    }
    return new Block(part, block.statistics().upTo(highestTicket));
  }

  Reply.Slot slot(Request.PlaceBlock block, NodeId gateway, Roster roster) {
    Integer partition = partitionByBlock.get(block.block());
    if (partition == null) {
      partition = beside(block, gateway, roster.placement());
      assign(block.block(), partition, block.rows());
    }
    return new Reply.Slot(table, partition, highestTicket, roster.holdersMark(partition));
  }

  /**
   * The input is cut into a stretch of splits for each partition, and a block joins the others of
   * its stretch. A stretch that outgrows a fair share of the rows goes on in the emptiest
   * partition. Clients send the stretches abreast, so the first blocks foretell that share.
   */
  private int beside(Request.PlaceBlock block, NodeId gateway, List<Seats> placement) {
    int partitions = rowsByPartition.length;
    Provenance provenance = block.provenance();
    if (provenance.splits() <= partitions) {
      return choose(gateway, placement);
    }
    long stretch = (long) provenance.split() * partitions / provenance.splits();
    double growth = Math.max(1, (double) provenance.splits() / (partitionByBlock.size() + 1));
    double share = growth * (LongStream.of(rowsByPartition).sum() + block.rows()) / partitions;
    Integer partition = partitionByStretch.get(stretch);
    if (partition == null && Arrays.stream(blocksByPartition).anyMatch(blocks -> blocks == 0)) {
      partition = choose(gateway, placement);
    } else if (partition == null || rowsByPartition[partition] + block.rows() / 2 > share * SLACK) {
      partition =
          IntStream.range(0, partitions)
              .boxed()
              .min(Comparator.comparingLong(each -> rowsByPartition[each]))
              .orElseThrow();
    }
    partitionByStretch.put(stretch, partition);
    return partition;
  }

  /**
   * One of the partitions with the fewest blocks, on a node with the fewest. The node that has the
   * block in hand may be a block ahead, since writing its own copy saves sending one.
   */
  private int choose(NodeId gateway, List<Seats> placement) {
    Map<NodeId, Integer> blocksByNode = new HashMap<>(Map.of(gateway, -2));
    placement.forEach(seats ->
        blocksByNode.merge(seats.owner(), blocksByPartition[seats.partition()], Integer::sum));
    Comparator<Seats> emptiest =
        Comparator.comparingInt((Seats seats) -> blocksByPartition[seats.partition()])
            .thenComparingInt(seats -> blocksByNode.getOrDefault(seats.owner(), 0));
    return Collections.min(placement, emptiest).partition();
  }

  private void assign(int block, int partition, long rows) {
    if (partitionByBlock.putIfAbsent(block, partition) == null) {
      blocksByPartition[partition]++;
      rowsByPartition[partition] += rows;
    }
  }
}
