package org.accrete.runtime.worker;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.accrete.core.env.Network;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.memory.Memory;
import org.accrete.core.plan.Store;
import org.accrete.core.table.KeyColumns;
import org.accrete.core.table.Part;
import org.accrete.core.time.Tally;
import org.accrete.core.time.TimeMeter;
import org.accrete.runtime.assignment.OwnedPartition;
import org.accrete.runtime.assignment.StageAssignment;
import org.accrete.runtime.assignment.WorkCounters;
import org.accrete.runtime.assignment.WorkerContext;
import org.accrete.runtime.exchange.Batch;
import org.accrete.runtime.exchange.BatchCoalescer;
import org.accrete.runtime.exchange.Channel;
import org.accrete.runtime.exchange.FrameCodec;
import org.accrete.runtime.exchange.Inbox;
import org.accrete.runtime.exchange.Outbox;
import org.accrete.runtime.exchange.RoutingTable;
import org.accrete.runtime.exchange.SharedCredit;
import org.accrete.runtime.operator.OperatorChain;
import org.accrete.runtime.operator.PlanFragment;
import org.accrete.runtime.partition.Generation;
import org.accrete.runtime.partition.Partition;
import org.accrete.runtime.port.ClusterOrders;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.RuntimeLimits;
import org.accrete.runtime.port.StageProgress;
import org.accrete.runtime.progress.WaveMessage.Wave;
import org.accrete.runtime.progress.termination.BatchCounter;
import org.accrete.runtime.progress.termination.WorkerActivity;
import org.accrete.runtime.recovery.ReplayProgress;
import org.accrete.runtime.schedule.DeltaScheduler;
import org.accrete.runtime.schedule.FlushPolicy;
import org.accrete.runtime.schedule.VectorBackoff;
import org.accrete.runtime.spill.FlushScheduler;
import org.accrete.runtime.spill.SpillScheduler;
import org.accrete.runtime.state.FrontierStats;
import org.accrete.runtime.state.ScratchBuffers;
import org.jspecify.annotations.Nullable;

/**
 * One worker's evaluation of one stage in one epoch: merge what arrived, join onward what is
 * passing through, fire the best pending facts, flush.
 *
 * <p>Invariant: whatever follows from a fired fact has reached its partition, or is in transit in
 * this epoch. A new epoch throws this object away with all that was in transit, and makes the
 * invariant true again by the rewind with which its successor begins.
 */
final class EpochEvaluation implements AutoCloseable {
  /** A generation that takes this many of the shortest to drain is overdue. */
  private static final int OVERDUE_GENERATIONS = 20;

  /** Far less than the leader waits for a stage in which nothing happens. */
  private static final long LONG_WAIT_NANOS = 1_000_000_000L;

  private static final int ROWS_COPIED_PER_ROW_MERGED = 16;

  /**
   * Rows that are passing through get this fraction of a step even if merging has used it all. On a
   * node that is behind they would otherwise wait for good, and no generation could drain.
   */
  private static final int STEP_PER_PASSING_SHARE = 2;

  /** While no firing is wasted, arrivals gather for so many steps, for a denser pass. */
  private static final int STEPS_PER_PASS = 4;

  /** An exchange's channel, and the batch that is passing through its fragment. */
  private static final class ExchangeReader {
    final int channel;
    final OperatorChain chain;
    @Nullable Batch batch;

    ExchangeReader(int channel, OperatorChain chain) {
      this.channel = channel;
      this.chain = chain;
    }
  }

  private final List<Channel> channels;
  private final List<Partition> partitions;
  private final Partition[] byNumber;
  private final Inbox inbox;
  private final Outbox outbox;
  private final SpillScheduler spillScheduler;
  private final FlushScheduler flushScheduler;
  private final boolean firesInAnyOrder;
  private final DeltaScheduler deltaScheduler;
  private final SliceAggregators slices;
  private final BatchCoalescer coalescer;
  private final boolean mergesInPasses;
  private final List<ExchangeReader> exchangeReaders = new ArrayList<>();
  private final ScratchBuffers scratch;
  private final WorkCounters counters;
  private final TimeMeter time;

  private final FlushPolicy flushPolicy;
  private final ReplayProgress replay;
  private final long overdueNanos;
  private int draining = Rewind.NOTHING;
  private long drainingSinceNanos;
  private boolean overdue;
  private boolean awaitsFlush;
  private long steppedNanos;
  private boolean awaitsTurn;
  private boolean waiting;
  private int stepsUntilMerge;

  private final HeapBudget.Account heap;
  private long heapBytes;
  private long firedAndReported;
  private long ranUntilNanos;
  private FrontierStats frontier = FrontierStats.NONE;

  /**
   * The partitions and {@code slices} have undergone the rewind, and {@code replay} includes it.
   */
  EpochEvaluation(
      WorkerContext context,
      StageAssignment assignment,
      int worker,
      Collection<OwnedPartition> ownedPartitions,
      ReplayProgress replay,
      VectorBackoff backoff,
      SliceAggregators slices,
      Memory memory,
      ScratchBuffers scratch,
      WorkCounters counters,
      SharedCredit sharedCredit) {
    this.scratch = scratch;

    this.counters = counters;
    time = context.time();
    heap = assignment.heap;
    partitions = ownedPartitions.stream().map(owned -> owned.partition).toList();
    RuntimeLimits limits =
        assignment.fragmentedPlan.firesBestFirst()
            ? context.limits().forBestFirst(assignment.orders.members().size())
            : context.limits();
    flushPolicy =
        new FlushPolicy(
            assignment.departures,
            worker,
            limits,
            assignment.orders.members().size(),
            assignment.shareOf(context.self()),
            context.scheduler().nanos());
    overdueNanos = OVERDUE_GENERATIONS * limits.generationNanos();
    channels = assignment.fragmentedPlan.channels();
    inbox = assignment.inboxes.get(worker);
    List<Rewind> rewinds = assignment.order.rewinds();
    outbox =
        new Outbox(
            channels,
            routes(context, assignment, worker),
            rewinds.getLast(),
            limits,
            memory,
            assignment.symbols,
            sharedCredit,
            this::chargeHeap);
    outbox.setRecursive(assignment.fragmentedPlan.recursiveStores());
    if (!assignment.order.lostParts().isEmpty()) {
      outbox.restrictToRebuilt(assignment.order.lostParts().stream().mapToInt(Part::partition));
    }
    spillScheduler =
        new SpillScheduler(context, assignment.fragmentedPlan, ownedPartitions, outbox, counters);
    flushScheduler = new FlushScheduler(ownedPartitions, memory);
    firesInAnyOrder =
        channels.stream()
            .map(Channel::merge)
            .allMatch(merge -> merge == Store.Merge.SET || merge == Store.Merge.COLLECT);
    Function<PlanFragment, OperatorChain> chains =
        fragment ->
            new OperatorChain(
                assignment.order.plan(),
                fragment,
                limits.vectorRows(),
                outbox,
                assignment.symbols,
                counters.pipelines,
                this::chargeHeap);
    deltaScheduler =
        new DeltaScheduler(
            assignment.fragmentedPlan,
            partitions,
            outbox,
            chains,
            limits.vectorRows(),
            limits.stepRows(),
            limits.firingNanos(),
            backoff,
            context.scheduler()::nanos);
    assignment
        .fragmentedPlan
        .fragmentsByExchange()
        .forEach((channel, fragment) ->
            exchangeReaders.add(new ExchangeReader(channel, chains.apply(fragment))));
    byNumber = new Partition[assignment.orders.placement().size()];
    partitions.forEach(partition -> byNumber[partition.number()] = partition);

    this.slices = slices;
    Map<Integer, KeyColumns> orderedChannels =
        assignment.fragmentedPlan.keysOfIndexesOver(
            (long) byNumber.length * limits.vectorRows() * limits.vectorRows());
    mergesInPasses = !orderedChannels.isEmpty();
    coalescer =
        new BatchCoalescer(
            limits.vectorRows(),
            orderedChannels,
            this::unpack,
            (first, columns, count) -> {
              countVector(count);
              byNumber[first.partition()].merge(first.channel(), columns, count);
            });
    this.replay = replay;
    ranUntilNanos = context.scheduler().nanos();
    steppedNanos = ranUntilNanos;
    outbox.enterGeneration(Generation.first(rewinds.size() - 1));
    deltaScheduler.setHorizon(Long.MIN_VALUE);
  }

  private static RoutingTable routes(
      WorkerContext context, StageAssignment assignment, int worker) {
    ClusterOrders orders = assignment.orders;
    int self = orders.members().indexOf(context.self());
    return new RoutingTable(
        new FrameCodec.Header(assignment.order.id(), orders.epoch(), self, worker),
        orders.members().size(),
        assignment.owners(),
        context.workers(),
        member ->
            assignment.placeOf(context.network().nextHop(orders.members().get(member)), member),
        member ->
            assignment.placeOf(context.network().otherHop(orders.members().get(member)), member),
        (frame, member) -> {
          if (member == self) {
            assignment.deliver(frame);
          } else {
            context.network().send(orders.members().get(member), Network.Traffic.FACTS, frame);
          }
        },
        assignment.departures);
  }

  /** Handles about so many rows at most: waves and other queries get their turn even mid-hub. */
  int step(int budgetRows, boolean mayFire, long nowNanos) {
    steppedNanos = nowNanos;

    countHops();
    outbox.collectCredit(inbox);
    int paging = spillScheduler.step(mayFire);
    makeRoom();
    int work = --stepsUntilMerge > 0 ? 0 : merge(budgetRows);
    for (Partition partition : spillScheduler.active()) {
      work += mergeBacklog(partition, budgetRows - work / 2);
    }
    work += flushScheduler.scanRuns((budgetRows - work) / 2, spillScheduler.active());
    int leastRows = budgetRows / STEP_PER_PASSING_SHARE;
    work += relay(Math.max(leastRows, budgetRows - work));
    work += runExchanges(Math.max(leastRows, budgetRows - work));
    int fired = mayFire ? deltaScheduler.fireBest(budgetRows - work, spillScheduler.active()) : 0;
    work += fired;
    work += planNextMerge(fired, budgetRows - work);

    work += mayFire ? slices.run(budgetRows - work, spillScheduler.active(), outbox) : 0;
    if (flushPolicy.isDue(budgetRows, work == 0, outbox.rowsSinceFlush(), nowNanos)) {
      work += outbox.flush();
    } else if (work == 0) {
      work += outbox.unblock();
    }
    work += paging;
    waiting = work == 0;
    counters.effort += work;
    counters.bytesSent += outbox.takeBytesSent();
    return work;
  }

  /** A step that left its arrivals waiting, and then ran out of facts, is not idle. */
  private int planNextMerge(int fired, int unspentRows) {
    int waitedSteps = stepsUntilMerge;
    if (unspentRows > 0 || fired == 0) {
      stepsUntilMerge = 0;
      return waitedSteps > 0 ? 1 : 0;
    } else if (waitedSteps <= 0) {
      stepsUntilMerge = mergesInPasses && deltaScheduler.wastesNothing() ? STEPS_PER_PASS : 0;
    }
    return 0;
  }

  boolean lacksCredit() {
    return outbox.lacksCredit();
  }

  long nanosToFlush(long nowNanos) {
    return flushPolicy.nanosToFlush(nowNanos);
  }

  /** A batch adds a hop only if this worker had nothing else to do, so that its delay cost time. */
  private void countHops() {
    counters.hops = Math.max(counters.hops, inbox.takeHops() + (waiting ? 1 : 0));
    outbox.setHops(counters.hops);
  }

  private void makeRoom() {
    slices.makeRoom();
    awaitsFlush = !flushScheduler.makeRoom();
    if (firesInAnyOrder && flushScheduler.hasFlushed()) {
      deltaScheduler.fireStoresFirst();
    }
    for (Partition partition : partitions) {
      awaitsFlush |= !partition.makeRoom();
    }
    // Waiting for a run to be written must not look like a lost message.
    counters.effort += awaitsFlush || flushScheduler.isScanWaiting() ? 1 : 0;
  }

  private int merge(int budgetRows) {
    int work = 0;
    boolean full = awaitsFlush || spillScheduler.isFull();
    for (Batch batch; work < budgetRows && !full && (batch = inbox.poll(Inbox.STORES)) != null; ) {
      Partition partition = destination(batch);
      if (!partition.isFinished()
          && (partition.isFrozen() || spillScheduler.isPagedOut(partition))) {
        work += appendToBacklog(batch);
      } else {
        if (!partition.isFinished()) {
          coalescer.add(batch);
        }
        outbox.consumed(batch);
        counters.merged += batch.rows();
        work += batch.rows();
      }
    }
    coalescer.flush();
    return work;
  }

  private int mergeBacklog(Partition partition, int budgetRows) {
    int rows = awaitsFlush ? 0 : partition.mergeBacklog(budgetRows);
    counters.merged += rows;
    return rows;
  }

  /** Returns the work, which is only a copy. */
  private int appendToBacklog(Batch batch) {
    destination(batch).backlogs().append(batch);
    outbox.consumed(batch);
    return 1 + batch.rows() / ROWS_COPIED_PER_ROW_MERGED;
  }

  private int relay(int budgetRows) {
    int work = 0;
    for (Batch batch;
        work < budgetRows && outbox.mayRelay() && (batch = inbox.pollForRelay()) != null; ) {
      outbox.relay(batch, unpack(batch));
      work += batch.rows();
    }
    return work;
  }

  private int runExchanges(int budgetRows) {
    int work = 0;
    for (ExchangeReader reader : exchangeReaders) {
      while (work < budgetRows) {
        Batch batch = reader.batch == null ? inbox.poll(reader.channel) : reader.batch;
        if (batch == null) {
          break;
        }
        Partition partition = destination(batch);
        if (spillScheduler.isPagedOut(partition) || (overdue && !partition.isFinished())) {
          work += park(reader, batch);
          continue;
        } else if (reader.batch == null) {
          reader.batch = batch;
          countVector(batch.rows());
          reader.chain.start(unpack(batch), batch.rows(), partition);
        }
        work += reader.chain.run(batch.generation(), budgetRows - work);
        if (!reader.chain.isDone()) {
          break;
        }
        outbox.consumed(batch);
        reader.batch = null;
        work++;
      }
    }
    return work;
  }

  /**
   * Credit bounds the rows that wait in an exchange, but not the work that they lead to. When that
   * holds a generation open, or they must wait for their partition's turn, the rows become facts of
   * this partition, which are checkpointed, fired a few at a time and stamped like any others.
   * Whatever the batch had already led to is done twice.
   */
  private int park(ExchangeReader reader, Batch batch) {
    reader.chain.abandon();
    reader.batch = null;
    return appendToBacklog(batch);
  }

  private void countVector(int rows) {
    time.add(Tally.VECTORS, 1);
    time.add(Tally.VECTOR_ROWS, rows);
  }

  private Partition destination(Batch batch) {
    Partition partition = byNumber[batch.partition()];
    if (batch.generation() <= partition.covers() && !partition.isFinished()) {
      // Only a crash at the wrong moment would show this otherwise, as a wrong answer.
      throw new IllegalStateException("a batch arrived after its generation had drained");
    }
    return partition;
  }

  /** Leaves the batch as it was, so that it can still be parked. */
  private long[][] unpack(Batch batch) {
    ByteBuffer columns = batch.columns();
    return scratch.unpack(
        columns.duplicate().order(columns.order()), outbox.channelOf(batch).types(), batch.rows());
  }

  /** Moves on to a wave's generation and horizon. */
  void apply(Wave wave, long nowNanos) {
    // Waiting for a turn behind other stages' slow steps must not look like a lost message.
    awaitsTurn = nowNanos - steppedNanos > LONG_WAIT_NANOS && !(waiting && inbox.isEmpty());
    counters.effort += awaitsTurn ? 1 : 0;
    if (wave.phase() == StageProgress.Phase.SEALING) {
      replay.sealed(nowNanos - ranUntilNanos);
    } else {
      replay.ran(outbox.generation(), nowNanos - ranUntilNanos);
    }
    ranUntilNanos = nowNanos;
    if (wave.generation() > outbox.generation()) {
      draining = wave.generation() - 1;
      drainingSinceNanos = nowNanos;
    }
    overdue = wave.drained() < draining && nowNanos - drainingSinceNanos > overdueNanos;
    outbox.enterGeneration(wave.generation());
    spillScheduler.onWave(wave.circulatingRows(), wave.phase() == StageProgress.Phase.SEALING);
    boolean boundsRanks = wave.horizon() != Long.MAX_VALUE;
    if (flushPolicy.isDueAtWave(
        wave.circulatingRows(), boundsRanks, outbox.rowsSinceFlush(), nowNanos)) {
      outbox.flush();
    }
    outbox.expectDeparturesOf(flushPolicy.wantedRows());
    // No consequence may hide in a buffer while the wave counts batches.
    outbox.pack();
    updateReplayProgress();
    if (deltaScheduler.pending() == 0) {
      replay.finish();
    }
    if (wave.ordersByAge()) {
      deltaScheduler.orderByAge();
    }
    frontier = pace(wave);
  }

  /** Only directly after {@link #apply}, when nothing is buffered. */
  WorkerActivity activity(int generation) {
    BatchCounter batches = outbox.batchCounter();
    return new WorkerActivity(pending() == 0, batches.all(), batches.before(generation));
  }

  EvaluationStatus status() {
    boolean holdsBatches =
        awaitsFlush
            || awaitsTurn
            || spillScheduler.isFull()
            || inbox.holdsBatchesBefore(outbox.generation())
            || exchangeReaders.stream().anyMatch(reader -> reader.batch != null);
    long circulating = outbox.rowsSentLessReceived() + deltaScheduler.dueInStores();
    return new EvaluationStatus(
        pending(), circulating, replay.redoneEpoch(), frontier, holdsBatches);
  }

  /** Whether memory is so short that the partitions must be sealed one after another. */
  boolean sealsInTurn() {
    return spillScheduler.beginIfShort();
  }

  /** Partitions that take turns in memory must make the most of each, so no centre is held back. */
  private FrontierStats pace(Wave wave) {
    boolean inTurns = spillScheduler.hasBegun();
    FrontierStats sinceLastWave = deltaScheduler.setHorizon(wave.horizon());
    long shortfall = deltaScheduler.admitCentres(inTurns || wave.admitsCentres());
    long inTransit = outbox.rowsSentLessReceived();
    return sinceLastWave.withShortfall(inTurns ? 0 : shortfall - inTransit);
  }

  /** The facts that wait to be fired, and the rows that wait to be merged. */
  private long pending() {
    return deltaScheduler.pending()
        + partitions.stream().mapToLong(partition -> partition.backlogs().rowsToMerge()).sum();
  }

  private void updateReplayProgress() {
    long fired = deltaScheduler.fired() + slices.fired();
    replay.fired(fired - firedAndReported);
    firedAndReported = fired;
  }

  private void chargeHeap(long bytes) {
    heapBytes += bytes;
    heap.charge(bytes);
  }

  @Override
  public void close() {
    updateReplayProgress();
    spillScheduler.close();
    outbox.close();
    heap.release(heapBytes);
  }
}
