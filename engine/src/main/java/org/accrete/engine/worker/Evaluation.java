package org.accrete.engine.worker;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.accrete.base.memory.Memory;
import org.accrete.base.routing.Routing;
import org.accrete.base.world.Network;
import org.accrete.base.world.NodeId;
import org.accrete.engine.exchange.Batch;
import org.accrete.engine.exchange.Channel;
import org.accrete.engine.exchange.Frames;
import org.accrete.engine.exchange.Inbox;
import org.accrete.engine.exchange.Outbox;
import org.accrete.engine.exchange.Routes;
import org.accrete.engine.partition.Generation;
import org.accrete.engine.partition.Partition;
import org.accrete.engine.pipeline.Chain;
import org.accrete.engine.pipeline.Segment;
import org.accrete.engine.port.Orders;
import org.accrete.engine.port.Rewind;
import org.accrete.engine.port.Sizing;
import org.accrete.engine.store.Front;
import org.accrete.engine.store.Scratch;
import org.accrete.engine.termination.Activity;
import org.accrete.engine.termination.Ledger;
import org.jspecify.annotations.Nullable;

/**
 * One worker's evaluation of one stage in one epoch: merge what arrived, join onward what is
 * passing through, fire the best pending facts, flush.
 *
 * <p>Invariant: whatever follows from a fired fact has reached its partition, or is in transit in
 * this epoch. A new epoch throws this object away with all that was in transit, and makes the
 * invariant true again by the rewind with which its successor begins.
 */
final class Evaluation implements AutoCloseable {
  /** A busy worker flushes after this many steps, so that a thin channel is not kept waiting. */
  private static final int STEPS_PER_FLUSH = 16;

  /** Up to here, a packet to every node costs little beside that many steps. */
  private static final int FEW_MEMBERS = 16;

  /** A generation that takes this many of the shortest to drain is overdue. */
  private static final int OVERDUE_GENERATIONS = 20;

  private static final int ROWS_COPIED_PER_ROW_MERGED = 16;

  /** An exchange's channel, and the batch that is passing through its segment. */
  private static final class Passage {
    final int channel;
    final Chain chain;
    @Nullable Batch batch;

    Passage(int channel, Chain chain) {
      this.channel = channel;
      this.chain = chain;
    }
  }

  private final List<Channel> channels;
  private final List<Partition> partitions;
  private final Partition[] byNumber;
  private final Inbox inbox;
  private final Outbox outbox;
  private final Rotation rotation;
  private final Agenda agenda;
  private final List<Passage> passages = new ArrayList<>();
  private final Scratch scratch;
  private final Meter meter;
  private final int stepRows;
  private final long budgetPerFlush;
  private final Arrears arrears;
  private final long overdueNanos;
  private int draining = Rewind.NOTHING;
  private long drainingSinceNanos;
  private boolean overdue;
  private long budgetSinceFlush;
  private long firedAndPaid;

  /** The partitions have undergone the rewind, and the {@code arrears} include it. */
  Evaluation(
      Surroundings around,
      Assignment assignment,
      int worker,
      Collection<Holding> holdings,
      Arrears arrears,
      Memory memory,
      Scratch scratch,
      Meter meter) {
    this.scratch = scratch;
    this.meter = meter;
    partitions = holdings.stream().map(holding -> holding.partition).toList();
    Sizing sizing =
        assignment.blueprint.firesBestFirst()
            ? around.sizing().forBestFirst(assignment.orders.members().size())
            : around.sizing();
    stepRows = sizing.stepRows();
    budgetPerFlush = (long) stepsPerFlush(assignment.orders.members().size()) * stepRows;
    overdueNanos = OVERDUE_GENERATIONS * sizing.generationNanos();
    channels = assignment.blueprint.channels();
    inbox = assignment.inboxes.get(worker);
    List<Rewind> rewinds = assignment.order.rewinds();
    outbox =
        new Outbox(
            channels,
            routes(around, assignment, worker),
            rewinds.getLast(),
            sizing,
            memory,
            assignment.symbols);
    rotation = new Rotation(around, assignment.blueprint, holdings, outbox, meter);
    Function<Segment, Chain> chains =
        segment ->
            new Chain(
                segment, sizing.vectorRows(), outbox, assignment.symbols, meter.joinedByPipeline);
    agenda =
        new Agenda(
            assignment.blueprint,
            partitions,
            outbox,
            chains,
            sizing.vectorRows(),
            stepRows,
            sizing.firingNanos(),
            around.scheduler()::nanos);
    assignment
        .blueprint
        .onward()
        .forEach((channel, segment) -> passages.add(new Passage(channel, chains.apply(segment))));
    byNumber = new Partition[assignment.orders.placement().size()];
    partitions.forEach(partition -> byNumber[partition.number()] = partition);

    this.arrears = arrears;
    outbox.enter(Generation.first(rewinds.size() - 1));
    agenda.reach(Long.MIN_VALUE);
  }

  /**
   * A flush is a packet to every node, so with more nodes it takes more work to pay for one. Waves
   * flush too, which bounds the wait. With relays, links gather small writes by themselves.
   */
  private static int stepsPerFlush(int members) {
    boolean manyLinks = members > FEW_MEMBERS && members <= Routing.DEFAULT.directNodes();
    return STEPS_PER_FLUSH * (manyLinks ? members / 2 : 1);
  }

  private static Routes routes(Surroundings around, Assignment assignment, int worker) {
    Orders orders = assignment.orders;
    int self = orders.members().indexOf(around.self());
    return new Routes(
        new Frames.Header(assignment.order.id(), orders.epoch(), self, worker),
        orders.members().size(),
        assignment.owners(),
        around.workers(),
        member -> {
          NodeId hop = around.network().nextHop(orders.members().get(member));
          return assignment.places().getOrDefault(hop, member);
        },
        (frame, member) -> {
          if (member == self) {
            assignment.deliver(frame);
          } else {
            around.network().send(orders.members().get(member), Network.Traffic.FACTS, frame);
          }
        });
  }

  /** Handles about so many rows at most: waves and other queries get their turn even mid-hub. */
  int step(int budgetRows, boolean mayFire) {
    outbox.collectCredit(inbox);
    int paging = rotation.step(mayFire);
    int work = merge(budgetRows);
    for (Partition partition : rotation.active()) {
      work += mergeBacklog(partition, budgetRows - work / 2);
    }
    work += relay(budgetRows - work);
    work += joinOnward(budgetRows - work);
    work += mayFire ? agenda.fireBest(budgetRows - work, rotation.active()) : 0;
    budgetSinceFlush += budgetRows;
    if (work == 0 || budgetSinceFlush >= budgetPerFlush) {
      budgetSinceFlush = 0;
      work += outbox.flush();
    }
    work += paging;
    meter.effort += work;
    meter.bytesSent += outbox.takeBytesSent();
    return work;
  }

  private int merge(int budgetRows) {
    int work = 0;
    boolean full = rotation.isFull();
    for (Batch batch; work < budgetRows && !full && (batch = inbox.poll(Inbox.STORES)) != null; ) {
      Partition partition = destination(batch);
      if (rotation.isAway(partition)) {
        work += putBy(batch);
      } else {
        if (partition.accepts(batch.channel())) {
          partition.merge(batch.channel(), unpack(batch), batch.rows());
        }
        outbox.consumed(batch);
        meter.merged += batch.rows();
        work += batch.rows();
      }
    }
    return work;
  }

  private int mergeBacklog(Partition partition, int budgetRows) {
    int rows = partition.mergeBacklog(budgetRows);
    meter.merged += rows;
    return rows;
  }

  /** Returns the work, which is only a copy. */
  private int putBy(Batch batch) {
    destination(batch).park(batch);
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

  private int joinOnward(int budgetRows) {
    int work = 0;
    for (Passage passage : passages) {
      while (work < budgetRows) {
        Batch batch = passage.batch == null ? inbox.poll(passage.channel) : passage.batch;
        if (batch == null) {
          break;
        }
        Partition partition = destination(batch);
        if (rotation.isAway(partition) || (overdue && !partition.isFinished())) {
          work += park(passage, batch);
          continue;
        } else if (passage.batch == null) {
          passage.batch = batch;
          passage.chain.start(unpack(batch), batch.rows(), partition);
        }
        work += passage.chain.run(batch.generation(), budgetRows - work);
        if (!passage.chain.isDone()) {
          break;
        }
        outbox.consumed(batch);
        passage.batch = null;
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
  private int park(Passage passage, Batch batch) {
    passage.chain.abandon();
    passage.batch = null;
    return putBy(batch);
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

  /** Moves on to a wave's generation, and answers the wave. */
  Activity answer(int generation, int drained, long nowNanos) {
    if (generation > outbox.generation()) {
      draining = generation - 1;
      drainingSinceNanos = nowNanos;
    }

    overdue = drained < draining && nowNanos - drainingSinceNanos > overdueNanos;
    outbox.enter(generation);
    Ledger ledger = outbox.settledLedger();
    return new Activity(pending() == 0, ledger.all(), ledger.before(generation));
  }

  /** Whether memory is so short that the partitions must be sealed one after another. */
  boolean sealsInTurn() {
    return rotation.beginIfShort();
  }

  /** Partitions that take turns in memory must make the most of each, so they have no horizon. */
  Front reach(long horizon) {
    Front front = agenda.reach(rotation.hasBegun() ? Long.MAX_VALUE : horizon);
    return rotation.hasBegun() ? Front.NONE : front;
  }

  /** The facts that wait to be fired, and the rows that wait to be merged. */
  long pending() {
    return agenda.pending() + partitions.stream().mapToLong(Partition::unmerged).sum();
  }

  /** Brings the arrears up to date, and says up to which epoch they are paid. */
  long redoneEpoch() {
    payArrears();
    if (agenda.pending() == 0) {
      arrears.settle();
    }
    return arrears.redoneEpoch();
  }

  private void payArrears() {
    arrears.pay(agenda.fired() - firedAndPaid);
    firedAndPaid = agenda.fired();
  }

  @Override
  public void close() {
    payArrears();
    rotation.close();
    outbox.close();
  }
}
