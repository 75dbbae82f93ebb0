package org.accrete.runtime.worker;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.accrete.core.memory.Memory;
import org.accrete.core.storage.CheckpointStorage;
import org.accrete.runtime.assignment.OwnedPartition;
import org.accrete.runtime.assignment.StageAssignment;
import org.accrete.runtime.assignment.Standby;
import org.accrete.runtime.assignment.WorkerContext;
import org.accrete.runtime.memory.WorkingSet;
import org.accrete.runtime.spill.OutOfCoreRecovery;
import org.accrete.runtime.state.ScratchBuffers;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link Standby} for each partition that is moving to one worker, in one stage. The
 * handover waits until it has caught up, so the stage need not stand still for a restore.
 *
 * <p>Only time depends on this. A standby that fails, finds memory short or does not catch up
 * within a minute holds up no handover.
 */
final class StandbyScheduler implements AutoCloseable {
  private static final long LONGEST_WAIT_NANOS = 60_000_000_000L;

  /** One partition that is moving here. */
  private static final class Arrival {
    final int partition;
    final long sinceNanos;
    long nextLookNanos;
    boolean caughtUp;
    boolean failed;
    @Nullable Standby standby;

    Arrival(int partition, long nowNanos) {
      this.partition = partition;
      sinceNanos = nowNanos;
      nextLookNanos = nowNanos;
    }

    void discard() {
      Optional.ofNullable(standby).ifPresent(Standby::close);
      standby = null;
      caughtUp = false;
    }
  }

  private final WorkerContext context;
  private final int worker;
  private final Collection<OwnedPartition> owned;
  private final ScratchBuffers scratch;
  private final Memory memory;
  private final Map<Integer, Arrival> arrivals = new TreeMap<>();
  private StageAssignment assignment;

  StandbyScheduler(
      WorkerContext context,
      int worker,
      StageAssignment assignment,
      Collection<OwnedPartition> owned,
      ScratchBuffers scratch,
      Memory memory) {
    this.context = context;
    this.worker = worker;
    this.assignment = assignment;
    this.owned = owned;
    this.scratch = scratch;
    this.memory = memory;
  }

  /** A standby whose partition has now moved here is kept for {@link #takeOver}. */
  void update(StageAssignment latest) {
    assignment = latest;
    List<Integer> expected = latest.standbysOf(worker);
    for (int partition : List.copyOf(arrivals.keySet())) {
      if (!expected.contains(partition) && latest.workerOf(partition) != worker) {
        remove(partition).ifPresent(Standby::close);
      }
    }
    long nowNanos = context.scheduler().nanos();
    expected.forEach(
        partition -> arrivals.putIfAbsent(partition, new Arrival(partition, nowNanos)));
  }

  Optional<OwnedPartition> takeOver(int partition) {
    return remove(partition).flatMap(standby -> standby.takeOver(assignment));
  }

  /** Of the stage's memory. Their owners count the same rows towards its quota. */
  long bytes() {
    return standbys().mapToLong(Standby::bytes).sum();
  }

  /** Does a step of restoring, and says whether there was one. */
  boolean step() {
    if (arrivals.isEmpty()) {
      return false;
    }
    long nowNanos = context.scheduler().nanos();
    boolean worked = false;
    for (Arrival arrival : arrivals.values()) {
      worked = worked || tryToAdvance(arrival, nowNanos);
      assignment.setWarm(
          arrival.partition,
          arrival.caughtUp || arrival.failed || nowNanos - arrival.sinceNanos > LONGEST_WAIT_NANOS);
    }
    return worked;
  }

  /** Whatever goes wrong here is left for the restore after the handover to meet. */
  private boolean tryToAdvance(Arrival arrival, long nowNanos) {
    if (arrival.failed || nowNanos - arrival.nextLookNanos < 0) {
      return false;
    }
    try {
      if (advance(arrival)) {
        return true;
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      giveUp(arrival);
    }
    arrival.nextLookNanos = nowNanos + context.limits().generationNanos();
    return false;
  }

  private boolean advance(Arrival arrival) {
    boolean isShort = isShortOfMemory();
    if (isShort && !owned.isEmpty()) {
      // The worker's own partitions need all the memory for their turns.
      giveUp(arrival);
      return false;
    }
    Standby standby = followLatestStream(arrival);
    if (standby == null || (isShort && !hasTurn(arrival))) {
      return false;
    } else if (!standby.isBehind()) {
      arrival.caughtUp = standby.isWhole();
      return false;
    }
    if (!(isShort && makeRoomFor(standby)) && !standby.workingSet.pageInStores()) {
      standby.restore();
    }
    return true;
  }

  /** If memory is short, standbys are restored one after another, each until it has caught up. */
  private boolean hasTurn(Arrival arrival) {
    return arrivals.values().stream()
        .filter(each -> each.standby != null && !each.caughtUp)
        .limit(1)
        .anyMatch(first -> first == arrival);
  }

  /** Pages out some of the others, and says whether there was any to move. */
  private boolean makeRoomFor(Standby standby) {
    return standbys().filter(each -> each != standby).anyMatch(each -> each.workingSet.pageOut());
  }

  private boolean isShortOfMemory() {
    Stream<WorkingSet> all =
        Stream.concat(
            owned.stream().map(each -> each.workingSet), standbys().map(each -> each.workingSet));
    return OutOfCoreRecovery.isShort(memory.pager(), all.toList());
  }

  private @Nullable Standby followLatestStream(Arrival arrival) {
    List<CheckpointStorage.Stream> streams =
        context.checkpoints().streams(assignment.order.id(), arrival.partition);
    if (!streams.isEmpty()
        && (arrival.standby == null || !arrival.standby.stream.equals(streams.getLast()))) {
      arrival.discard();
      arrival.standby =
          Standby.open(context, assignment, streams.getLast(), scratch, memory).orElse(null);
    }
    return arrival.standby;
  }

  private static void giveUp(Arrival arrival) {
    arrival.discard();
    arrival.failed = true;
  }

  private Optional<Standby> remove(int partition) {
    Arrival arrival = arrivals.remove(partition);
    if (arrival == null) {
      return Optional.empty();
    }
    assignment.setWarm(partition, false);
    return Optional.ofNullable(arrival.standby);
  }

  private Stream<Standby> standbys() {
    return arrivals.values().stream().flatMap(arrival -> Stream.ofNullable(arrival.standby));
  }

  @Override
  public void close() {
    arrivals.values().forEach(StandbyScheduler::giveUp);
  }
}
