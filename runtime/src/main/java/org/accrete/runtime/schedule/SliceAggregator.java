package org.accrete.runtime.schedule;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.accrete.core.memory.Reservation;
import org.accrete.core.plan.Hub;
import org.accrete.core.table.HashRange;
import org.accrete.core.table.Part;
import org.accrete.runtime.exchange.PartitionFilter;
import org.accrete.runtime.exchange.RowSender;
import org.accrete.runtime.operator.Accumulation;
import org.accrete.runtime.operator.OperatorChain;
import org.accrete.runtime.operator.PlanFragment;
import org.accrete.runtime.operator.ScanWindow;
import org.accrete.runtime.partition.Generation;
import org.accrete.runtime.partition.Partition;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.StageOrder;
import org.accrete.runtime.state.PartialAggregates;
import org.accrete.runtime.state.ScratchBuffers;
import org.accrete.runtime.state.Slice;
import org.accrete.runtime.state.SlicePositions;
import org.jspecify.annotations.Nullable;

/**
 * Runs one worker's share of an {@link Accumulation}: it aggregates a {@link Slice} of the scanned
 * table in memory, sends the partial aggregates, and goes on to the next.
 *
 * <p>Invariant: a partial aggregate is sent only when its slice is complete, and positions are
 * stamped only when all of a slice's partial aggregates have been sent. A slice that is done again
 * may be cut differently, but slices never overlap in part, so sealing can count each row once.
 *
 * <p>A slice begins as one position, and doubles while twice as much is within the {@link
 * SliceLimits}, and its memory can be reserved. Keys come in order of their hashes, so the first
 * half foretells the second. A slice that takes far longer all the same is begun again in smaller
 * ones.
 *
 * <p>A slice outlasts an epoch, since it depends only on the table. It is also kept after it has
 * been sent, until its memory is needed, so that a rewind seldom has it aggregated again.
 */
public final class SliceAggregator implements AutoCloseable {
  /** Makes the operators of a fragment that reads a window. */
  public interface Chains {
    OperatorChain of(PlanFragment fragment, RowSender sink, ScanWindow window);
  }

  private static final int CUTS_OF_AN_OVERDUE_SLICE = 8;

  private final Accumulation accumulation;
  private final int partitions;

  private final ScratchBuffers scratch;
  private final SliceLimits limits;
  private final Reservation room;
  private final LongSupplier clock;
  private final Supplier<SliceScan> scans;
  private final long[][] outgoing;
  private final PartitionFilter filter;

  /** Partitions that were this worker's in the first epoch, and have been in no slice yet. */
  private final List<Partition> unitable = new ArrayList<>();

  /** Oldest first. Their bytes are reserved. */
  private final List<CompleteSlice> kept = new ArrayList<>();

  /** Absent while there is nothing to aggregate, so that a stage may have many aggregates. */
  private @Nullable SliceScan scan;

  private long mostPositions;
  private @Nullable Progress slice;
  private @Nullable CompleteSlice sending;
  private int rewindsUndergone;

  /** If so, only the restored partitions take any more rows. */
  private boolean othersAreFinished;

  private long fired;
  private long rowsRead;

  /** Whether the stage only makes the lost parts of its tables again. */
  private boolean rebuilds;

  /** The slice that is under way. */
  private final class Progress {
    final PartialAggregates aggregates =
        new PartialAggregates(accumulation.reduction(), accumulation.width(), scratch);
    final long startNanos = clock.getAsLong();
    final SliceCost cost = new SliceCost(startNanos);

    /** All but the last are in it whole. */
    final List<Partition> members = new ArrayList<>();

    /** If so, it leaves out the groups of the other partitions, which have them already. */
    boolean onlyForRestored;

    /** Its range of the last member, which may reach beyond that one's end. */
    long start;

    long length;

    /** In all its members. */
    long positions;

    /** What it had of both before it last grew. */
    long earlierPositions;

    long earlierBytes;
    long reservedBytes;

    long end() {
      return Math.min(start + length, positionsOf(members.getLast()).size());
    }
  }

  /** For a cluster of so many partitions. All of a worker's aggregators share the {@code room}. */
  public SliceAggregator(
      Accumulation accumulation,
      int partitions,
      Chains factory,
      ScratchBuffers scratch,
      SliceLimits limits,
      Reservation room,
      LongConsumer heap,
      LongSupplier clock) {
    this.accumulation = accumulation;
    this.partitions = partitions;

    this.scratch = scratch;
    this.limits = limits;
    this.room = room;
    this.clock = clock;
    outgoing = new long[accumulation.store().types().size()][scratch.vectorRows()];
    mostPositions = limits.rows();
    filter =
        new PartitionFilter(
            accumulation.store(), partitions, accumulation.width() + 1, scratch.vectorRows());
    RowSender sink =
        new RowSender() {
          @Override
          public boolean hasCredit(int level) {
            return true;
          }

          @Override
          public void send(int channel, long[][] columns, int count, int cause, int from) {
            Progress current = Objects.requireNonNull(slice);
            if (current.onlyForRestored || rebuilds) {
              filter.pass(columns, count, current.aggregates::add);
            } else {
              current.aggregates.add(columns, count);
            }
          }
        };
    scans = () -> new SliceScan(accumulation, factory, sink, scratch.vectorRows(), heap);
  }

  /** Whether it has its window and operators on the heap. */
  public boolean isOpen() {
    return scan != null;
  }

  /** How many positions it has stamped in this epoch. */
  public long fired() {
    return fired;
  }

  /** How many of the table's rows it has read. */
  public long rowsRead() {
    return rowsRead;
  }

  /** The worker's partitions have undergone the order's last rewind. */
  public void beginEpoch(List<Partition> owned, StageOrder order) {
    List<Rewind> rewinds = order.rewinds();
    fired = 0;
    rebuilds = !order.lostParts().isEmpty();
    filter.keepOnly(
        rebuilds
            ? order.lostParts().stream().map(Part::partition).toList()
            : rewinds.getLast().behind());
    if (rewinds.size() == 1) {
      unitable.addAll(owned);
    }
    othersAreFinished = rewinds.getLast().ahead() == Generation.EVERYTHING;
    if (slice != null && slice.onlyForRestored) {
      abandonSlice();
    }
    sending = null;
    release(each -> !each.hasAllGroups());
    for (Rewind rewind : rewinds.subList(rewindsUndergone, rewinds.size())) {
      kept.forEach(each -> each.undergo(rewind));
    }
    rewindsUndergone = rewinds.size();
  }

  /** As {@link SlicePositions#writeOffNextSlice}, unless that slice is under way or kept here. */
  public int writeOffLostSlice(Partition partition) {
    long next = positionsOf(partition).firstPending();
    return (slice != null && slice.members.contains(partition) && slice.start == next)
            || kept.stream().anyMatch(each -> each.startsWithin(partition, next, next + 1))
        ? Generation.EVERYTHING
        : positionsOf(partition).writeOffNextSlice().orElse(Generation.EVERYTHING);
  }

  /** What it keeps only for a rewind. That is a cache, and counts towards no quota. */
  public long spareBytes() {
    return kept.stream().filter(CompleteSlice::isStamped).mapToLong(CompleteSlice::bytes).sum();
  }

  /** Gives up the slices that it keeps only for a rewind, if others need their memory. */
  public void makeRoom() {
    if (!kept.isEmpty() && room.isFarOverShare()) {
      release(CompleteSlice::isStamped);
    }
  }

  /** For a task, which no rewind can ask to send a slice again. */
  public void dropSentSlices() {
    release(CompleteSlice::isStamped);
  }

  /** Works until the budget is spent, credit runs out or those partitions have nothing pending. */
  public int run(int budgetRows, List<Partition> among, RowSender outbox) {
    int work = 0;
    while (work < budgetRows) {
      if (slice == null && sending == null) {
        sending = kept.stream().filter(CompleteSlice::isDue).findFirst().orElse(null);
        slice = sending == null ? begin(among, outbox.generation()) : null;
      }
      if (slice != null) {
        work += 1 + aggregate(slice, budgetRows - work, among);
      } else if (sending != null && outbox.hasCredit(0)) {
        work += 1 + send(sending, outbox);
      } else {
        break;
      }
    }
    return work;
  }

  private @Nullable Progress begin(List<Partition> among, int generation) {
    for (Partition partition : among) {
      if (positionsOf(partition).pending().isDue()) {
        Progress fresh = new Progress();
        fresh.members.add(partition);
        fresh.start = positionsOf(partition).firstPending();
        fresh.onlyForRestored = isOnlyForRestored(partition, 1);
        positionsOf(partition).beginSlice(generation);
        extend(fresh, 1);
        return fresh;
      }
    }
    releaseScan();
    return null;
  }

  /** Whether only the restored partitions lack what follows from so many pending positions. */
  private boolean isOnlyForRestored(Partition partition, long positions) {
    return othersAreFinished || positionsOf(partition).take((int) positions);
  }

  /** Starts to read what the slice gains if its range has this length. */
  private void extend(Progress current, long length) {
    Partition partition = current.members.getLast();
    long from = current.end();
    current.length = length;
    current.earlierPositions = current.positions;
    current.earlierBytes = current.aggregates.bytes();
    current.positions += current.end() - from;
    HashRange all = HashRange.ofPartition(partition.number(), partitions);
    scan()
        .window
        .open(
            partition.index(accumulation.table().id()),
            positionsOf(partition).hashes(all, from, current.end()));
  }

  private int aggregate(Progress current, int budgetRows, List<Partition> among) {
    current.cost.step(clock.getAsLong());
    if (current.cost.nanos > SliceLimits.OVERDUE_NANOS && current.positions > 1) {
      mostPositions = Math.max(1, current.positions / CUTS_OF_AN_OVERDUE_SLICE);
      abandonSlice();
      return 0;
    }
    SliceScan reading = scan();
    if (!reading.lastStarted().isDone()) {
      int work = reading.lastStarted().run(Rewind.NOTHING, budgetRows);
      current.cost.keyWork += work;
      watchForHub(current);
      return work;
    } else if (reading.startNext(current.members.getLast())) {
      return 0;
    }
    if (reading.window.endsGroup()) {
      current.aggregates.forgetRows(reading.window.keys());
      current.cost.beginKey(current.aggregates.bytes());
    }
    current.cost.beginWindow();
    int rows = reading.nextWindow();
    rowsRead += rows;
    if (rows == 0 && !grow(current, among)) {
      unitable.removeAll(current.members);
      complete(current);
    }
    return rows;
  }

  /** A slice cannot end within a key, so only another plan can bound that key's time and memory. */
  private void watchForHub(Progress current) {
    if (current.cost.keyWork > limits.hubWork()
        || current.cost.expectedKeyNanos(scan().begunOfFirstKey()) > SliceLimits.KEY_NANOS
        || !hasRoomForKey(current)) {
      current
          .members
          .getLast()
          .report(Hub.tooSlow(accumulation.store().name(), accumulation.table().key()));
    }
  }

  private boolean hasRoomForKey(Progress current) {
    long bytes = current.aggregates.bytes() + current.aggregates.recentBytes();
    long ofKey = bytes - current.cost.bytesBeforeKey;
    return ofKey <= SliceLimits.SMALL_KEY_BYTES
        || (ofKey <= SliceLimits.MOST_KEY_BYTES
            && (bytes <= current.reservedBytes
                || reserve(current, bytes + SliceLimits.SMALL_KEY_BYTES)));
  }

  private SliceScan scan() {
    if (scan == null) {
      scan = scans.get();
    }
    return scan;
  }

  private void releaseScan() {
    if (scan != null) {
      scan.release();
      scan = null;
    }
  }

  /** Says whether the slice, which is complete as it is, goes on. */
  private boolean grow(Progress current, List<Partition> among) {
    Partition last = current.members.getLast();
    long more = Math.min(positionsOf(last).size() - current.end(), current.length);
    if (more > 0) {
      boolean doubles =
          current.start % (2 * current.length) == 0
              && kept.stream()
                  .noneMatch(each -> each.startsWithin(last, current.end(), current.end() + more))
              && (!current.onlyForRestored || isOnlyForRestored(last, current.length + more))
              && hasRoom(current, more);
      if (doubles) {
        extend(current, 2 * current.length);
      }
      return doubles;
    } else if (current.start > 0 || !unitable.contains(last)) {
      return false;
    }
    for (Partition next : among) {
      SlicePositions positions = positionsOf(next);
      if (!current.members.contains(next)
          && unitable.contains(next)
          && positions.firstPending() == 0
          && positions.size() > 0
          && Slice.canUnite(current.members.size() + 1, partitions)
          && hasRoom(current, positions.size())) {
        current.members.add(next);
        current.length = 0;
        extend(current, positions.size());
        return true;
      }
    }
    return false;
  }

  /** New groups only become rarer, so the last rate at which they came is an upper estimate. */
  private boolean hasRoom(Progress current, long morePositions) {
    long bytes = current.aggregates.bytes();
    double bytesPerPosition =
        (double) (bytes - current.earlierBytes) / (current.positions - current.earlierPositions);
    double factor = 1 + (double) morePositions / current.positions;
    long expected = bytes + (long) (bytesPerPosition * morePositions);
    return current.positions + morePositions <= mostPositions
        && (double) (clock.getAsLong() - current.startNanos) * factor <= limits.nanos()
        && expected <= SliceLimits.MOST_BYTES
        && reserve(current, expected);
  }

  /** Whether the slice now has so many bytes in all. */
  private boolean reserve(Progress current, long bytes) {
    boolean granted = reserve(bytes - current.reservedBytes);
    current.reservedBytes = granted ? bytes : current.reservedBytes;
    return granted;
  }

  /** A larger slice saves more than the kept ones are likely to. */
  private boolean reserve(long bytes) {
    if (room.tryAddBeforeSiblings(bytes)) {
      return true;
    }
    release(CompleteSlice::isStamped);
    return room.tryAddBeforeSiblings(bytes);
  }

  private void complete(Progress current) {
    List<Partition> members = current.members;
    long name =
        members.size() == 1
            ? Slice.ofRange(members.getLast().number(), current.start, current.length)
            : Slice.ofPartitions(members.stream().map(Partition::number).toList(), partitions);
    CompleteSlice.Extent extent =
        new CompleteSlice.Extent(accumulation.number(), members, current.start, current.end());
    kept.add(new CompleteSlice(name, extent, current.aggregates, current.onlyForRestored));
    room.add(kept.getLast().bytes() - current.reservedBytes);
    slice = null;
  }

  private int send(CompleteSlice current, RowSender outbox) {
    int count = current.send(outbox, outgoing);
    if (count == 0) {
      fired += current.positions();
      sending = null;
      release(each -> !each.hasAllGroups());
    }
    return count;
  }

  private void release(Predicate<CompleteSlice> unwanted) {
    for (CompleteSlice each : kept.stream().filter(unwanted).toList()) {
      kept.remove(each);
      room.add(-each.bytes());
      each.close();
    }
  }

  private SlicePositions positionsOf(Partition partition) {
    return partition.slicePositions(accumulation.number());
  }

  @Override
  public void close() {
    abandonSlice();
    sending = null;
    release(_ -> true);
  }

  private void abandonSlice() {
    releaseScan();
    if (slice != null) {
      slice.aggregates.close();
      room.add(-slice.reservedBytes);
      slice = null;
    }
  }
}
