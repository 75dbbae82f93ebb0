package org.accrete.runtime.spill;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.core.memory.Pager;
import org.accrete.core.plan.KeyedProbe;
import org.accrete.core.plan.Table;
import org.accrete.core.table.TableFile;
import org.accrete.runtime.operator.FragmentedPlan;
import org.accrete.runtime.partition.Partition;

/**
 * Lets a deep recursion read single pages of an index that the page cache cannot hold.
 *
 * <p>Partitions that take turns in memory read the whole index for every hop or two. That is best
 * for a wide frontier, which needs most pages anyway. A thin one needs about three pages for each
 * fact.
 */
final class PagedProbes implements AutoCloseable {
  /** Reading so many of the index's rows in order takes as long as one fact's pages do. */
  private static final int ROWS_PER_FACT = 4096;

  private final Pager pager;
  private final int workers;
  private final List<Partition> partitions;
  private final List<Table> indexes;
  private final long widestFrontier;
  private boolean inUse;

  /** Each of the node's {@code workers} has about as many partitions. */
  PagedProbes(Pager pager, int workers, FragmentedPlan plan, List<Partition> partitions) {
    this.pager = pager;
    this.workers = workers;
    this.partitions = partitions;
    indexes =
        IntStream.range(0, plan.isShallow() ? 0 : plan.plan().stores().size())
            .mapToObj(plan::keyedProbe)
            .flatMap(probe -> probe.map(KeyedProbe::table).stream())
            .distinct()
            .toList();
    widestFrontier =
        indexes.stream().mapToLong(index -> index.statistics().rows()).sum() / ROWS_PER_FACT;
  }

  /** A wave has counted the rows that are in transit or due to fire, in the whole cluster. */
  void onWave(long circulatingRows) {
    use(
        Math.max(0, circulatingRows) < widestFrontier
            && !pager.canCache(workers * runs().mapToLong(TableFile::bytes).sum()));
  }

  boolean isInUse() {
    return inUse;
  }

  private void use(boolean wanted) {
    if (wanted != inUse) {
      inUse = wanted;
      runs().forEach(run -> run.readByPage(wanted));
    }
  }

  private Stream<TableFile> runs() {
    return partitions.stream()
        .flatMap(partition -> indexes.stream().map(index -> partition.index(index.id())))
        .flatMap(index -> index.runs().stream());
  }

  @Override
  public void close() {
    use(false);
  }
}
