package org.accrete.runtime.exchange;

import java.util.Arrays;
import java.util.List;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.memory.RowList;
import org.accrete.core.plan.Store;

/** Picks the rows that a store's route would send to some of the partitions. */
public final class PartitionFilter {
  private final Partitioner partitioner;
  private final boolean[] wanted;
  private final int[] targets;
  private final long[][] kept;

  /** For rows of so many columns, which have the route's columns where the store has them. */
  public PartitionFilter(Store store, int partitions, int width, int vectorRows) {
    partitioner = new Partitioner(new Channel(store), partitions, vectorRows);
    wanted = new boolean[partitions];
    targets = new int[vectorRows];
    kept = new long[width][vectorRows];
  }

  public void keepOnly(List<Integer> partitions) {
    Arrays.fill(wanted, false);
    partitions.forEach(partition -> wanted[partition] = true);
  }

  public void pass(long[][] columns, int count, RowList.Sink sink) {
    int passed = partitioner.chooseFor(wanted, columns, count, Partitioner.ALL, targets);
    SelectionVectors.gather(columns, targets, passed, kept);
    sink.add(kept, passed);
  }
}
