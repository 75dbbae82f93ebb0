package org.accrete.engine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.accrete.base.memory.Memory;
import org.accrete.base.wire.Codec;
import org.accrete.base.world.Network;
import org.accrete.base.world.Network.Traffic;
import org.accrete.base.world.NodeId;
import org.accrete.base.world.Scheduler;
import org.accrete.engine.checkpoint.CheckpointMessage;
import org.accrete.engine.checkpoint.Keeper;
import org.accrete.engine.exchange.Frames;
import org.accrete.engine.port.Checkpoints;
import org.accrete.engine.port.Decisions;
import org.accrete.engine.port.Orders;
import org.accrete.engine.port.Parts;
import org.accrete.engine.port.Progress;
import org.accrete.engine.port.Sizing;
import org.accrete.engine.port.StageOrder;
import org.accrete.engine.sealing.Gatherer;
import org.accrete.engine.wave.WaveMessage;
import org.accrete.engine.wave.Waves;
import org.accrete.engine.worker.Assignment;
import org.accrete.engine.worker.Room;
import org.accrete.engine.worker.Surroundings;
import org.accrete.engine.worker.Worker;

/**
 * One node's engine: its {@link Worker}s, its place in the {@link Waves}, and the {@link Keeper} of
 * its neighbours' checkpoints. This class only starts them, and sorts what arrives for them.
 *
 * <p>A frame is used only in the epoch in which it was sent. One from an earlier epoch is dropped;
 * one for an epoch or a stage that this node has not heard of yet is held until it has. All methods
 * are safe for any thread.
 */
public final class Engine implements Network.Receiver {
  /** Older early frames are dropped: they are for a stage that has ended, or will make it stuck. */
  private static final long EARLY_NANOS = 10_000_000_000L;

  private record Early(long stage, long epoch, long arrivedNanos, Consumer<Assignment> delivery) {}

  private final NodeId self;
  private final Scheduler scheduler;
  private final List<Worker> workers = new ArrayList<>();
  private final List<Runnable> workerWakers = new ArrayList<>();
  private final Waves waves;
  private final Runnable wavesWaker;
  private final Keeper keeper;
  private final Runnable keeperWaker;

  /** Bounded by the senders' credits, which this node does not return until it knows the stage. */
  private final Deque<Early> early = new ArrayDeque<>();

  private volatile Map<Long, Assignment> assignments = Map.of();
  private long epoch = Long.MIN_VALUE;

  /** Starts the engine's agents. They do nothing until the first {@link #update}. */
  public Engine(
      NodeId self,
      int workerCount,
      Sizing sizing,
      Scheduler scheduler,
      Network network,
      Memory memory,
      Parts parts,
      Checkpoints checkpoints,
      Decisions decisions) {
    this.self = self;
    this.scheduler = scheduler;
    Surroundings around =
        new Surroundings(
            self,
            workerCount,
            sizing,
            scheduler,
            network,
            memory,
            new Room(memory.pager()),
            parts,
            checkpoints);
    List<Consumer<WaveMessage.Wave>> listeners = new ArrayList<>();
    for (int number = 0; number < workerCount; number++) {
      Worker worker = new Worker(around, number, this::toWaves);
      Runnable waker = scheduler.start("worker-" + number, worker);
      workers.add(worker);
      workerWakers.add(waker);
      listeners.add(wave -> {
        worker.offer(wave);
        waker.run();
      });
    }
    waves =
        new Waves(
            self,
            listeners,
            (to, message) ->
                network.send(to, Traffic.WAVES, Codec.encode(WaveMessage.class, message)),
            decisions,
            new Gatherer(parts, memory, sizing.fewRows()),
            scheduler::nanos,
            sizing.generationNanos());
    wavesWaker = scheduler.start("waves", waves);
    keeper =
        new Keeper(
            self,
            checkpoints,
            (to, reply) ->
                network.send(
                    to, Traffic.CHECKPOINTS, Codec.encode(CheckpointMessage.class, reply)));
    keeperWaker = scheduler.start("keeper", keeper);
  }

  /** Takes the latest orders, which must come in the order in which they were committed. */
  public synchronized void update(Orders orders) {
    Map<Long, Assignment> next = new TreeMap<>();
    if (orders.members().contains(self)) {
      for (StageOrder stage : orders.stages()) {
        Assignment before = assignments.get(stage.id());
        next.put(stage.id(), new Assignment(self, orders, stage, workerWakers, before));
      }
    }
    workers.forEach(worker -> worker.update(next));
    waves.update(orders);
    keeper.update(orders);
    epoch = orders.epoch();
    assignments = next;
    List<Early> waiting = List.copyOf(early);
    early.clear();
    waiting.forEach(this::deliverOrHold);
    workerWakers.forEach(Runnable::run);
    wavesWaker.run();
    keeperWaker.run();
  }

  @Override
  public void receive(NodeId from, Traffic traffic, byte[] frame) {
    switch (traffic) {
      case FACTS -> {
        Frames.Header header = Frames.Header.of(frame);
        deliver(header.stage(), header.epoch(), assignment -> assignment.deliver(frame));
      }
      case WAVES -> {
        WaveMessage message = Codec.decode(WaveMessage.class, frame);
        deliver(message.id().stage(), message.id().epoch(), _ -> toWaves(message));
      }
      case CHECKPOINTS -> receive(from, Codec.decode(CheckpointMessage.class, frame));
      default -> throw new IllegalArgumentException(traffic + " is not for the engine");
    }
  }

  /** On the leader, how a running stage is doing. */
  public Optional<Progress> progress(long stage) {
    return waves.progress(stage);
  }

  /** Whether this node, as a follower, has a recent checkpoint of every running stage. */
  public boolean holdsCheckpoints(int partition) {
    return assignments.keySet().stream().allMatch(stage -> keeper.holds(stage, partition));
  }

  private void receive(NodeId from, CheckpointMessage message) {
    if (message instanceof CheckpointMessage.FromOwner fromOwner) {
      keeper.offer(from, fromOwner);
      keeperWaker.run();
      return;
    }
    Assignment assignment = assignments.get(message.stream().stage());
    int worker = assignment == null ? -1 : assignment.workerOf(message.stream().partition());
    if (worker >= 0) {
      workers.get(worker).offer(from, message);
      workerWakers.get(worker).run();
    }
  }

  private void toWaves(WaveMessage message) {
    waves.offer(message);
    wavesWaker.run();
  }

  private void deliver(long stage, long frameEpoch, Consumer<Assignment> delivery) {
    Assignment assignment = assignments.get(stage);
    if (assignment != null && assignment.epoch() == frameEpoch) {
      delivery.accept(assignment);
    } else {
      deliverOrHold(new Early(stage, frameEpoch, scheduler.nanos(), delivery));
    }
  }

  private synchronized void deliverOrHold(Early frame) {
    Assignment assignment = assignments.get(frame.stage());
    if (assignment != null && assignment.epoch() == frame.epoch()) {
      frame.delivery().accept(assignment);
    } else if (frame.epoch() >= epoch) {
      early.add(frame);
    }
    while (!early.isEmpty() && scheduler.nanos() - early.peek().arrivedNanos() > EARLY_NANOS) {
      early.remove();
    }
  }
}
