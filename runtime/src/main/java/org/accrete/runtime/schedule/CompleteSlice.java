package org.accrete.runtime.schedule;

import java.util.List;
import org.accrete.runtime.exchange.RowSender;
import org.accrete.runtime.partition.Partition;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.state.PartialAggregates;
import org.accrete.runtime.state.Slice;
import org.accrete.runtime.state.SlicePositions;

/**
 * The partial aggregates of a whole {@link Slice}, and which of them have been sent.
 *
 * <p>Invariant: each vector of them is stamped when it is sent, and undergoes every rewind, as a
 * scan's rows would. So when the slice's positions are pending again, it sends only what the rewind
 * has undone, and the table need not be read.
 */
final class CompleteSlice implements AutoCloseable {
  /**
   * Where a slice lies: in all of its members but the last, and in a range of that one.
   *
   * @param store the one for which the positions are accumulated
   */
  record Extent(int store, List<Partition> members, long start, long end) {
    private SlicePositions positionsOfLast() {
      return members.getLast().slicePositions(store);
    }
  }

  private final long name;
  private final Extent extent;
  private final PartialAggregates aggregates;
  private final boolean onlyForRestored;
  private final long bytes;

  /** Has a position for each vector that the aggregates give. */
  private final SlicePositions vectors = new SlicePositions(Long.MAX_VALUE);

  private long vectorsRead;

  /** If it is {@code onlyForRestored}, it lacks the groups of all other partitions. */
  CompleteSlice(long name, Extent extent, PartialAggregates aggregates, boolean onlyForRestored) {
    this.name = name;
    this.extent = extent;
    this.aggregates = aggregates;
    this.onlyForRestored = onlyForRestored;
    aggregates.beginReading();
    bytes = aggregates.bytes();
  }

  /** If not, it is of no use in another epoch, which may restore other partitions. */
  boolean hasAllGroups() {
    return !onlyForRestored;
  }

  /** Whether its positions are the next that are pending. They are stamped in order. */
  boolean isDue() {
    return extent.positionsOfLast().firstPending() == extent.start();
  }

  boolean isStamped() {
    return extent.positionsOfLast().firstPending() > extent.start();
  }

  boolean startsWithin(Partition partition, long from, long to) {
    return extent.members().contains(partition) && from <= extent.start() && extent.start() < to;
  }

  long positions() {
    long all =
        extent.members().stream()
            .mapToLong(each -> each.slicePositions(extent.store()).size())
            .sum();
    return all - extent.positionsOfLast().size() + extent.end() - extent.start();
  }

  long bytes() {
    return bytes;
  }

  void undergo(Rewind rewind) {
    vectors.pending().rewind(rewind.point(), rewind.ahead());
    aggregates.beginReading();
    vectorsRead = 0;
  }

  /**
   * Deals with one vector, and says how many rows it had. After the last, it stamps the slice's
   * positions and says 0. Only while it {@link #isDue}.
   */
  int send(RowSender outbox, long[][] vector) {
    int count = aggregates.read(name, vector);
    Partition last = extent.members().getLast();
    if (count == 0) {
      for (Partition member : extent.members()) {
        SlicePositions positions = member.slicePositions(extent.store());
        positions.fired(member == last ? extent.end() : positions.size(), outbox.generation());
      }
    } else if (++vectorsRead > vectors.firstPending()) {
      outbox.restrictToRestored(onlyForRestored || vectors.take(1));
      outbox.send(extent.store(), vector, count, outbox.generation(), last.number());
      outbox.restrictToRestored(false);
      vectors.fired(vectorsRead, outbox.generation());
    }
    return count;
  }

  @Override
  public void close() {
    aggregates.close();
  }
}
