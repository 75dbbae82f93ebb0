package org.accrete.runtime.recovery;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.accrete.core.env.Agent;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.storage.CheckpointStorage;
import org.accrete.core.storage.CheckpointStorage.Stream;
import org.accrete.core.table.Part;
import org.accrete.runtime.port.ClusterOrders;
import org.accrete.runtime.recovery.CheckpointMessage.Chunk;
import org.accrete.runtime.recovery.CheckpointMessage.FromOwner;
import org.accrete.runtime.recovery.CheckpointMessage.StatusRequest;
import org.jspecify.annotations.Nullable;

/**
 * The backup's end of checkpoint streams: puts chunks on disk, in order.
 *
 * <p>It takes chunks only from a partition's present owner, which fences an old one. It keeps the
 * previous stream until the next has closed a checkpoint, so starting afresh never leaves it with
 * less. Only a full disk does.
 */
public final class CheckpointReceiver implements Agent {

  private record Arrival(NodeId from, FromOwner message) {
    int bytes() {
      return message instanceof Chunk chunk ? chunk.bytes().length : 0;
    }
  }

  private record Slot(long stage, int partition) {}

  private static final class Incoming {
    final Stream stream;
    final Map<Integer, Chunk> early = new HashMap<>();
    int stored;
    boolean refused;

    Incoming(Stream stream) {
      this.stream = stream;
    }
  }

  private final NodeId self;
  private final HeapBudget heap;
  private final CheckpointStorage checkpoints;
  private final Consumer<Part> discard;
  private final BiConsumer<NodeId, CheckpointMessage> post;

  private final Queue<Arrival> arrivals = new ConcurrentLinkedQueue<>();

  private final Map<Slot, Incoming> incoming = new HashMap<>();
  private final Set<Slot> caughtUp = ConcurrentHashMap.newKeySet();
  private final Set<Slot> behindInSeal = ConcurrentHashMap.newKeySet();
  private volatile @Nullable ClusterOrders orders;
  private @Nullable ClusterOrders applied;
  private @Nullable Set<Long> running;

  public CheckpointReceiver(
      NodeId self,
      HeapBudget heap,
      CheckpointStorage checkpoints,
      Consumer<Part> discard,
      BiConsumer<NodeId, CheckpointMessage> post) {
    this.self = self;
    this.heap = heap;
    this.checkpoints = checkpoints;
    this.discard = discard;
    this.post = post;
  }

  public void update(ClusterOrders latest) {
    orders = latest;
  }

  /** Owners repeat what is missing, so a message can be dropped. */
  public void offer(NodeId from, FromOwner message) {
    if (heap.mayQueue(true)) {
      Arrival arrival = new Arrival(from, message);
      heap.addQueued(arrival.bytes());
      arrivals.add(arrival);
    }
  }

  /** Whether this node has caught up with the partition since it became its backup. */
  public boolean holds(long stage, int partition) {
    return caughtUp.contains(new Slot(stage, partition));
  }

  /** Whether the owner's seal has got far beyond what this node has of it. */
  public boolean isBehindInSeal(long stage, int partition) {
    return behindInSeal.contains(new Slot(stage, partition));
  }

  @Override
  public int step() {
    ClusterOrders current = orders;
    if (current == null) {
      return 0;
    }
    Set<Long> stages = apply(current);
    if (checkpoints.mustMakeRoom()) {
      dropStreams(current);
    }
    Arrival arrival = arrivals.poll();
    if (arrival == null) {
      return 0;
    }
    heap.addQueued(-arrival.bytes());
    Stream stream = arrival.message().stream();
    if (stages.contains(stream.stage())
        && takesCheckpointsOf(current, stream.subject())
        && current.placement().get(stream.subject()).owner().equals(arrival.from())) {
      switch (arrival.message()) {
        case Chunk chunk -> post.accept(arrival.from(), take(chunk));
        case StatusRequest request -> post.accept(arrival.from(), answer(request));
        case CheckpointMessage.Obsolete obsolete -> obsolete.runs().forEach(discard);
      }
    }
    return 1;
  }

  @SuppressWarnings("ReferenceEquality")
  private Set<Long> apply(ClusterOrders current) {
    if (current == applied && running != null) {
      return running;
    }
    Set<Long> stages = new LinkedHashSet<>();
    current.stages().forEach(stage -> stages.add(stage.id()));
    if (!stages.equals(running)) {
      checkpoints.retain(stages);
    }
    // What this node took as a cold replica may have broken off long ago.
    ClusterOrders before = applied == null ? current : applied;
    caughtUp.removeIf(slot -> !isBackupOf(before, slot.partition()));
    incoming.keySet().removeIf(slot -> !stages.contains(slot.stage()));
    Predicate<Slot> isOver =
        slot -> !stages.contains(slot.stage()) || !isBackupOf(current, slot.partition());
    caughtUp.removeIf(isOver);
    behindInSeal.removeIf(isOver);
    applied = current;
    running = stages;
    return stages;
  }

  /**
   * A stream can be several times the size of its partition, and on a full disk it can be neither
   * extended nor replaced. Its owner begins another once it is refused.
   */
  private void dropStreams(ClusterOrders current) {
    incoming.forEach((slot, stream) -> {
      if (takesCheckpointsOf(current, stream.stream.subject())) {
        stream.refused = true;
        caughtUp.remove(slot);
        checkpoints.streams(slot.stage(), slot.partition()).forEach(checkpoints::delete);
      }
    });
  }

  private boolean takesCheckpointsOf(ClusterOrders current, int partition) {
    return isBackupOf(current, partition)
        || current.placement().get(partition).cold().contains(self);
  }

  private boolean isBackupOf(ClusterOrders current, int partition) {
    return current.placement().get(partition).backups().contains(self);
  }

  private CheckpointMessage answer(StatusRequest request) {
    Stream stream = request.stream();
    Incoming current = incoming.get(new Slot(stream.stage(), stream.partition()));
    int stored = current != null && current.stream.equals(stream) ? current.stored : 0;
    return new CheckpointMessage.Missing(stream, stored, request);
  }

  private CheckpointMessage take(Chunk chunk) {
    Stream stream = chunk.stream();
    Slot slot = new Slot(stream.stage(), stream.partition());
    Incoming current = incoming.get(slot);
    if (current == null || !current.stream.equals(stream)) {
      List<Stream> kept = checkpoints.streams(stream.stage(), stream.partition());
      boolean superseded =
          (current != null && current.stream.id() > stream.id())
              || (!kept.isEmpty() && kept.getLast().id() >= stream.id());
      if (superseded || chunk.stored() > 0) {
        return new CheckpointMessage.Refused(stream);
      }
      kept.stream().skip(1).forEach(checkpoints::delete);
      current = new Incoming(stream);
      incoming.put(slot, current);
    }
    if (current.refused) {
      return new CheckpointMessage.Refused(stream);
    } else if (chunk.number() >= current.stored) {
      current.early.put(chunk.number(), chunk);
    }
    try {
      appendInOrder(current);
      return new CheckpointMessage.Stored(stream, current.stored);
    } catch (IOException e) {
      current.refused = true;
      return new CheckpointMessage.Refused(stream);
    }
  }

  private void noteEffect(Stream stream, boolean catchesUp) {
    Slot subject = new Slot(stream.stage(), stream.subject());
    if (stream.partition() != stream.subject()) {
      var _ = catchesUp ? behindInSeal.remove(subject) : behindInSeal.add(subject);
    } else if (catchesUp) {
      caughtUp.add(subject);
    }
  }

  private void appendInOrder(Incoming current) throws IOException {
    for (Chunk next; (next = current.early.remove(current.stored)) != null; current.stored++) {
      checkpoints.append(current.stream, next.bytes());
      noteEffect(current.stream, next.effect() == Chunk.Effect.CATCHES_UP);
      if (next.effect() != Chunk.Effect.NONE) {
        checkpoints.supersedeEarlier(current.stream);
      }
    }
  }
}
