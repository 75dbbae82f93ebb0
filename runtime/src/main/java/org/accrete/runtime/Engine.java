package org.accrete.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.accrete.core.env.Network;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryPool;
import org.accrete.core.storage.CheckpointStorage;
import org.accrete.core.storage.PartRecipe;
import org.accrete.core.storage.PartStorage;
import org.accrete.core.table.Part;
import org.accrete.core.table.RunLimits;
import org.accrete.core.time.TimeMeter;
import org.accrete.core.usage.UsageMeter;
import org.accrete.core.wire.Codec;
import org.accrete.runtime.assignment.StageAssignment;
import org.accrete.runtime.assignment.WorkerContext;
import org.accrete.runtime.components.RecentComponents;
import org.accrete.runtime.exchange.FrameCodec;
import org.accrete.runtime.memory.MemoryAdmission;
import org.accrete.runtime.output.SealQueue;
import org.accrete.runtime.output.SmallResultCollector;
import org.accrete.runtime.port.ClusterOrders;
import org.accrete.runtime.port.PlannedMoves;
import org.accrete.runtime.port.RuntimeLimits;
import org.accrete.runtime.port.StageDecisions;
import org.accrete.runtime.port.StageOrder;
import org.accrete.runtime.port.StageProgress;
import org.accrete.runtime.port.WorkerLoad;
import org.accrete.runtime.progress.WaveAgent;
import org.accrete.runtime.progress.WaveMessage;
import org.accrete.runtime.recovery.CheckpointMessage;
import org.accrete.runtime.recovery.CheckpointReceiver;
import org.accrete.runtime.worker.Worker;

/**
 * One node's engine: its {@link Worker}s, its place in the {@link WaveAgent}, and the {@link
 * CheckpointReceiver} of its neighbours' checkpoints. This class only starts them, and sorts what
 * arrives for them.
 *
 * <p>A frame is used only in the epoch in which it was sent. One from an earlier epoch is dropped;
 * one for an epoch or a stage that this node has not heard of yet is held until it has. All methods
 * are safe for any thread.
 *
 * <p>An inbox that overflows may wait for the disk. That holds back the connection that brings the
 * facts, as it should. But it must never happen under this object's lock, which the threads that
 * carry heartbeats take too.
 */
public final class Engine implements Network.Receiver, PlannedMoves {
  /**
   * Older early frames are dropped, since their stage has ended. Those of a stage that has yet to
   * begin here are kept, however late its orders come.
   */
  private static final long EARLY_NANOS = 10_000_000_000L;

  /** The early frames may take this fraction of the heap. */
  private static final int ARRIVALS_PER_HEAP = 8;

  private record EarlyFrame(
      Traffic traffic,
      long stage,
      long epoch,
      long arrivedNanos,
      int bytes,
      Consumer<StageAssignment> delivery) {}

  private final NodeId self;
  private final Scheduler scheduler;
  private final HeapBudget heapBudget;
  private final MemoryPool memory;
  private final RunLimits runLimits;
  private final RecentComponents recentComponents;
  private final SealQueue sealQueue;
  private final long mostEarlyBytes;
  private final List<Worker> workers = new ArrayList<>();
  private final List<Runnable> workerWakers = new ArrayList<>();
  private final WaveAgent waves;
  private final Runnable wavesWaker;
  private final CheckpointReceiver checkpointReceiver;
  private final Runnable receiverWaker;

  /**
   * The oldest are dropped if they take too much. No facts come early in the epoch that follows.
   */
  private final Deque<EarlyFrame> earlyFrames = new ArrayDeque<>();

  /** Of the early frames that a worker has yet to deliver. */
  private final AtomicLong releasedBytes = new AtomicLong();

  private volatile Map<Long, StageAssignment> assignments = Map.of();
  private long earlyBytes;
  private long newestStage = Long.MIN_VALUE;
  private long epoch = Long.MIN_VALUE;

  /** Starts the engine's agents. They do nothing until the first {@link #update}. */
  public Engine(
      NodeId self,
      int workerCount,
      RuntimeLimits limits,
      HeapBudget heapBudget,
      Scheduler scheduler,
      Network network,
      Memory offHeap,
      PartStorage parts,
      CheckpointStorage checkpoints,
      StageDecisions decisions,
      UsageMeter meter,
      TimeMeter time) {
    this.self = self;
    this.scheduler = scheduler;
    this.heapBudget = heapBudget;
    memory = MemoryPool.of(offHeap);
    runLimits = RunLimits.forVectorsOf(limits.vectorRows());
    mostEarlyBytes = limits.heapBytes() / ARRIVALS_PER_HEAP;
    sealQueue = new SealQueue(memory.pager()::capacityBytes, workerCount);
    WorkerContext context =
        new WorkerContext(
            self,
            workerCount,
            limits,
            scheduler,
            network,
            memory,
            new MemoryAdmission(memory.pager()),
            sealQueue,
            parts,
            checkpoints,
            meter,
            time);
    List<Consumer<WaveMessage.Wave>> listeners = new ArrayList<>();
    for (int number = 0; number < workerCount; number++) {
      Worker worker = new Worker(context, number, this::toWaves);
      Runnable waker = scheduler.start("worker-" + number, worker);
      workers.add(worker);
      workerWakers.add(waker);
      listeners.add(wave -> {
        worker.offer(wave);
        waker.run();
      });
    }
    waves =
        new WaveAgent(
            self,
            listeners,
            (to, message) ->
                network.send(to, Traffic.WAVES, Codec.encode(WaveMessage.class, message)),
            decisions,
            new SmallResultCollector(parts, memory, limits.fewRows()),
            scheduler::nanos,
            limits,
            meter);
    wavesWaker = scheduler.start("waves", waves);
    checkpointReceiver =
        new CheckpointReceiver(
            self,
            heapBudget,
            checkpoints,
            parts::discard,
            (to, reply) ->
                network.send(
                    to, Traffic.CHECKPOINTS, Codec.encode(CheckpointMessage.class, reply)));
    receiverWaker = scheduler.start("checkpoint-receiver", checkpointReceiver);
    recentComponents = new RecentComponents(scheduler::nanos);
    var _ = scheduler.start("recent-components", recentComponents);
  }

  /** Takes the latest orders, which must come in the order in which they were committed. */
  public synchronized void update(ClusterOrders orders) {
    Map<Long, StageAssignment> next = new TreeMap<>();
    if (orders.members().contains(self)) {
      for (StageOrder stage : orders.stages()) {
        StageAssignment before = assignments.get(stage.id());
        newestStage = Math.max(newestStage, stage.id());
        next.put(
            stage.id(),
            new StageAssignment(
                self, orders, stage, workerWakers, heapBudget, memory, recentComponents, before));
      }
    }
    workers.forEach(worker -> worker.update(next));
    waves.update(orders);
    checkpointReceiver.update(orders);
    assignments.forEach((stage, old) -> old.giveWayTo(next.get(stage), scheduler::blocking));
    epoch = orders.epoch();
    assignments = next;
    List<EarlyFrame> waiting = List.copyOf(earlyFrames);
    earlyFrames.clear();
    earlyBytes = 0;
    waiting.forEach(this::deliverOrHold);
    workerWakers.forEach(Runnable::run);
    wavesWaker.run();
    receiverWaker.run();
  }

  @Override
  public void receive(NodeId from, Traffic traffic, byte[] frame) {
    switch (traffic) {
      case FACTS -> {
        FrameCodec.Header header = FrameCodec.Header.of(frame);
        deliver(
            header.stage(),
            header.epoch(),
            traffic,
            frame.length,
            assignment -> assignment.deliver(frame));
      }
      case WAVES -> {
        WaveMessage message = Codec.decode(WaveMessage.class, frame);
        deliver(
            message.id().stage(),
            message.id().epoch(),
            traffic,
            frame.length,
            _ -> toWaves(message));
      }
      case CHECKPOINTS -> receive(from, Codec.decode(CheckpointMessage.class, frame));
      default -> throw new IllegalArgumentException(traffic + " is not for the engine");
    }
  }

  /** All of the node's memory off the heap, which passes share with stages. */
  public MemoryPool memory() {
    return memory;
  }

  /**
   * How this node could make its own copy of a part that a running stage seals. While it is busy
   * with its own parts it makes none. A stand-in can receive a part for a slow node, but not make
   * one.
   */
  public Optional<PartRecipe> recipeFor(Part part) {
    return assignments.values().stream()
        .filter(_ -> !sealQueue.isBusy())
        .flatMap(each -> each.recipeFor(part, memory, runLimits).stream())
        .findFirst();
  }

  /** On the leader, how a running stage is doing. */
  public Optional<StageProgress> progress(long stage) {
    return waves.progress(stage);
  }

  @Override
  public List<WorkerLoad> loads() {
    return waves.loads();
  }

  @Override
  public void setPause(Optional<Pause> pause) {
    waves.setPause(pause);
  }

  /**
   * The oldest running stage of which this node, as a backup, has no recent checkpoint. If the
   * partition is moving here, it must have restored the checkpoint too, and have kept up with the
   * seal.
   */
  public Optional<Long> oldestUncheckpointed(int partition) {
    return assignments.values().stream()
        .filter(each ->
            !checkpointReceiver.holds(each.order.id(), partition)
                || each.isWarmingUp(partition)
                || (each.isMovingHere(partition)
                    && checkpointReceiver.isBehindInSeal(each.order.id(), partition)))
        .map(each -> each.order.id())
        .min(Long::compare);
  }

  /** The oldest running stage in which this node, as the owner, has left a backup behind. */
  public Optional<Long> oldestWithStaleBackup(int partition) {
    return assignments.values().stream()
        .filter(each -> each.hasStaleBackup(partition))
        .map(each -> each.order.id())
        .min(Long::compare);
  }

  private void receive(NodeId from, CheckpointMessage message) {
    if (message instanceof CheckpointMessage.FromOwner fromOwner) {
      checkpointReceiver.offer(from, fromOwner);
      receiverWaker.run();
      return;
    }
    StageAssignment assignment = assignments.get(message.stream().stage());
    int worker = assignment == null ? -1 : assignment.workerOf(message.stream().subject());
    if (worker >= 0) {
      workers.get(worker).offer(from, message);
      workerWakers.get(worker).run();
    }
  }

  private void toWaves(WaveMessage message) {
    waves.offer(message);
    wavesWaker.run();
  }

  private void deliver(
      long stage, long frameEpoch, Traffic traffic, int bytes, Consumer<StageAssignment> delivery) {
    StageAssignment assignment = assignments.get(stage);
    if (assignment != null && assignment.epoch() == frameEpoch) {
      delivery.accept(assignment);
    } else {
      deliverOrHold(new EarlyFrame(traffic, stage, frameEpoch, scheduler.nanos(), bytes, delivery));
    }
  }

  private synchronized void deliverOrHold(EarlyFrame frame) {
    StageAssignment assignment = assignments.get(frame.stage());
    if (assignment != null && assignment.epoch() == frame.epoch()) {
      release(frame, assignment);
    } else if (frame.epoch() >= epoch) {
      earlyFrames.add(frame);
      earlyBytes += frame.bytes();
    }
    while (!earlyFrames.isEmpty()
        && (earlyBytes + releasedBytes.get() > mostEarlyBytes || hasExpired(earlyFrames.peek()))) {
      earlyBytes -= earlyFrames.remove().bytes();
    }
  }

  private boolean hasExpired(EarlyFrame frame) {
    return frame.stage() <= newestStage && scheduler.nanos() - frame.arrivedNanos() > EARLY_NANOS;
  }

  /** Facts are left to a worker, which may wait for the disk. */
  private void release(EarlyFrame frame, StageAssignment assignment) {
    if (frame.traffic() != Traffic.FACTS) {
      frame.delivery().accept(assignment);
      return;
    }
    releasedBytes.addAndGet(frame.bytes());
    workers
        .getFirst()
        .execute(() -> {
          frame.delivery().accept(assignment);
          releasedBytes.addAndGet(-frame.bytes());
        });
    workerWakers.getFirst().run();
  }
}
