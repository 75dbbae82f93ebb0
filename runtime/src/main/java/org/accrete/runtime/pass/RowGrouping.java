package org.accrete.runtime.pass;

import java.util.List;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.memory.RowList;
import org.accrete.core.plan.Route;
import org.accrete.runtime.exchange.Partitioner;

/**
 * Orders a block's rows by the partition of their key, so that its file can be a pass's input as it
 * is. It is a stable counting sort, so rows that packed well together still do.
 */
public final class RowGrouping {
  private final RowBlock block;
  private final Partitioner partitioner;
  private final long[][] vector;
  private final int[] targets;

  private RowGrouping(RowBlock block, List<Integer> key, int partitions) {
    this.block = block;
    targets = new int[Math.clamp(block.rows(), 1, RowList.BLOCK_ROWS)];
    partitioner = new Partitioner(block.types(), new Route.Hashed(key), partitions, targets.length);
    vector = new long[block.types().size()][targets.length];
  }

  /** Hands the rows to the sink in that order, and leaves the block as it was. */
  public static void write(RowBlock block, List<Integer> key, int partitions, RowList.Sink sink) {
    RowGrouping grouping = new RowGrouping(block, key, partitions);
    grouping.gather(grouping.order(key, partitions), sink);
  }

  private int[] order(List<Integer> key, int partitions) {
    int[] next = new int[partitions + 1];
    for (int first = 0; first < block.rows(); first += targets.length) {
      for (int i = 0, count = route(key, first); i < count; i++) {
        next[targets[i] + 1]++;
      }
    }
    for (int partition = 1; partition < partitions; partition++) {
      next[partition] += next[partition - 1];
    }
    int[] order = new int[block.rows()];
    for (int first = 0; first < block.rows(); first += targets.length) {
      for (int i = 0, count = route(key, first); i < count; i++) {
        order[next[targets[i]]++] = first + i;
      }
    }
    return order;
  }

  /** Finds the partitions of a vector of rows, and says how many those are. */
  private int route(List<Integer> key, int first) {
    int count = Math.min(targets.length, block.rows() - first);
    for (int column : key) {
      System.arraycopy(block.columns()[column], first, vector[column], 0, count);
    }
    partitioner.route(vector, count, 0, targets);
    return count;
  }

  private void gather(int[] order, RowList.Sink sink) {
    for (int first = 0; first < order.length; first += targets.length) {
      int count = Math.min(targets.length, order.length - first);
      for (int column = 0; column < vector.length; column++) {
        long[] values = block.columns()[column];
        long[] gathered = vector[column];
        for (int i = 0; i < count; i++) {
          gathered[i] = values[order[first + i]];
        }
      }
      sink.add(vector, count);
    }
  }
}
