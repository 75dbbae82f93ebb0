package org.accrete.runtime.spill;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.accrete.core.memory.Pager;
import org.accrete.core.plan.KeyedProbe;
import org.accrete.core.plan.Table;
import org.accrete.core.table.TableFile;
import org.accrete.runtime.assignment.OwnedPartition;
import org.accrete.runtime.operator.FragmentedPlan;
import org.accrete.runtime.state.SequentialPending;

/**
 * Lets a deep recursion work in place on an index that the page cache cannot hold.
 *
 * <p>Partitions that take turns in memory move the whole index and state for every hop or two. That
 * is best for a wide frontier, which needs most pages anyway. A thin one needs only a few pages for
 * each fact, and asks for just those. A frontier of any width that stays within a few segments
 * needs only those segments, and their share of the state, which the page cache then keeps.
 */
final class PagedProbes implements AutoCloseable {
  /** A turn moves so many of the index's rows in the time that one fact's pages take. */
  private static final int ROWS_PER_FACT = 1024;

  /** The same while no page must be read, so that a fact costs only the writing of one. */
  private static final int ROWS_PER_CACHED_FACT = 256;

  /** The segments that a frontier stays within are those that have this share of its probes. */
  private static final double MOST_PROBES = 0.98;

  /** What is left of earlier waves' probes, at each wave that finds any. */
  private static final double DECAY = 0.75;

  /** The runs that have one place in an index, in each of the partitions. */
  private static final class Segment {
    final List<TableFile> runs = new ArrayList<>();
    long bytes;
    long probes;

    double recentProbes;

    boolean byPage;

    long takeProbes() {
      long before = probes;
      probes = runs.stream().mapToLong(TableFile::probes).sum();
      return probes - before;
    }

    void readByPage(boolean wanted) {
      if (wanted != byPage) {
        byPage = wanted;
        runs.forEach(run -> run.readByPage(wanted));
      }
    }
  }

  private final Pager pager;
  private final int workers;
  private final Collection<OwnedPartition> partitions;
  private final List<Table> indexes;
  private final long indexRows;
  private final List<Segment> segments = new ArrayList<>();
  private long indexBytes;
  private long ownIndexRows;
  private boolean isThin;
  private boolean isLocal;

  /** Each of the node's {@code workers} has about as many partitions. */
  PagedProbes(
      Pager pager, int workers, FragmentedPlan plan, Collection<OwnedPartition> partitions) {
    this.pager = pager;
    this.workers = workers;
    this.partitions = partitions;
    indexes =
        IntStream.range(0, plan.isShallow() ? 0 : plan.plan().stores().size())
            .mapToObj(plan::keyedProbe)
            .flatMap(probe -> probe.map(KeyedProbe::table).stream())
            .distinct()
            .toList();
    indexRows = indexes.stream().mapToLong(index -> index.statistics().rows()).sum();
  }

  /** A wave has counted the rows that are in transit or due to fire, in the whole cluster. */
  void onWave(long circulatingRows) {
    if (segments.isEmpty()) {
      indexes.forEach(this::listSegments);
    }
    long widestFrontier =
        indexRows / (pager.isReadingDisk() ? ROWS_PER_FACT : ROWS_PER_CACHED_FACT);
    // Turns are dear to begin and to end, so a frontier near the limit keeps what it has.
    isThin =
        Math.max(0, circulatingRows) + unscannedRows() + rowsInBacklogs()
            < widestFrontier / (isThin ? 1 : 2);
    boolean fits = pager.canCache(workers * indexBytes);
    List<Segment> busy = fits && !pager.isUnderPressure() ? List.of() : busySegmentsThatFit();
    isLocal =
        busy.stream().mapToLong(each -> each.bytes).sum() < indexBytes / 2
            && recentProbes(busy) > recentProbes(segments) / 2;
    // Asking for a page that is cached costs more than the probe that needs it.
    boolean missesPages = !fits && pager.isReadingDisk();
    for (Segment segment : segments) {
      segment.readByPage(missesPages && (isLocal ? !busy.contains(segment) : isThin));
    }
    partitions.forEach(each -> each.workingSet.readByPage(missesPages && isThin && !isLocal));
  }

  /** Whether, at the last wave, the recursion was better off without turns. */
  boolean worksInPlace() {
    return isThin || isLocal;
  }

  private void listSegments(Table index) {
    int first = segments.size();
    for (OwnedPartition owned : partitions) {
      int place = first;
      for (TableFile run : owned.partition.index(index.id()).runs()) {
        if (place == segments.size()) {
          segments.add(new Segment());
        }
        segments.get(place).runs.add(run);
        segments.get(place++).bytes += run.bytes();
        indexBytes += run.bytes();
        ownIndexRows += run.rows();
      }
    }
  }

  /** Waves do not count these, so the other workers are taken to have their share too. */
  private long rowsInBacklogs() {
    long own = partitions.stream().mapToLong(each -> each.partition.backlogs().rowsToMerge()).sum();
    return (long) ((double) own * indexRows / Math.max(1, ownIndexRows));
  }

  /** Credit keeps a scan's rows in transit few, but all of them could be. */
  private long unscannedRows() {
    return partitions.stream()
        .flatMap(owned -> owned.partition.firingSources().stream())
        .mapToLong(source -> source instanceof SequentialPending ? source.count() : 0)
        .sum();
  }

  private void updateProbes() {
    long[] probes = segments.stream().mapToLong(Segment::takeProbes).toArray();
    if (Arrays.stream(probes).anyMatch(count -> count > 0)) {
      for (int at = 0; at < probes.length; at++) {
        segments.get(at).recentProbes = segments.get(at).recentProbes * DECAY + probes[at];
      }
    }
  }

  private static double recentProbes(List<Segment> some) {
    return some.stream().mapToDouble(each -> each.recentProbes).sum();
  }

  /** The fewest that have most of the probes, as far as the cache holds them and their state. */
  private List<Segment> busySegmentsThatFit() {
    updateProbes();
    long stateBytes = partitions.stream().mapToLong(each -> each.workingSet.storeBytes()).sum();
    double cachedPerByte = workers * (1 + stateBytes / (indexBytes + 1.0));
    List<Segment> busy = new ArrayList<>(segments);
    busy.sort(Comparator.comparingDouble(each -> -each.recentProbes / each.bytes));
    double probesLeft = MOST_PROBES * recentProbes(segments);
    int count = 0;
    for (long bytes = 0; probesLeft > 0 && count < busy.size(); count++) {
      bytes += busy.get(count).bytes;
      if (!pager.canCache((long) (cachedPerByte * bytes))) {
        break;
      }
      probesLeft -= busy.get(count).recentProbes;
    }
    return busy.subList(0, count);
  }

  @Override
  public void close() {
    segments.forEach(segment -> segment.readByPage(false));
    partitions.forEach(each -> each.workingSet.readByPage(false));
  }
}
