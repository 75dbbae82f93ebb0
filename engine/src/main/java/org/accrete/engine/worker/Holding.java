package org.accrete.engine.worker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.accrete.base.memory.Memory;
import org.accrete.base.table.Part;
import org.accrete.base.table.TableFile;
import org.accrete.base.table.Unread;
import org.accrete.base.wire.Codec;
import org.accrete.base.world.Network;
import org.accrete.base.world.NodeId;
import org.accrete.engine.checkpoint.CheckpointMessage;
import org.accrete.engine.checkpoint.Restorer;
import org.accrete.engine.checkpoint.Streamer;
import org.accrete.engine.partition.Partition;
import org.accrete.engine.port.Rewind;
import org.accrete.engine.port.StageOrder;
import org.accrete.engine.sealing.Publisher;
import org.accrete.engine.sealing.Sealer;
import org.accrete.engine.sealing.Sealing;
import org.accrete.engine.store.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * A partition in a worker's care, from taking it over to giving it up: restoring it, streaming its
 * checkpoints, taking its snapshots and sealing it.
 */
final class Holding implements AutoCloseable {
  /**
   * In generations. Saving the rows of one pass costs more than sending the lost ones again, so
   * only a pass that has gone on for this long is checkpointed.
   */
  private static final int MOVING_GRACE = 80;

  private static final int SEALING_GRACE = 20;

  final Partition partition;
  final Streamer streamer;
  final Footprint footprint;

  /** Whether it may have had a past elsewhere, which needs an epoch after the stage's first. */
  final boolean takenOver;

  private final Surroundings around;
  private final List<OpenPart> inputs;
  private final Sealer sealer;
  private final Publisher publisher;

  /** The nodes that have followed it since the stage began. */
  private final List<NodeId> firstFollowers = new ArrayList<>();

  private Assignment assignment;
  private @Nullable Restorer restorer;
  private @Nullable Sealing sealing;
  private @Nullable Sealing snapshot;
  private long snapshotTable;
  private boolean awaitsSealing;
  private volatile boolean closed;

  private Holding(
      Surroundings around,
      Assignment assignment,
      Partition partition,
      List<OpenPart> inputs,
      Footprint footprint) {
    this.footprint = footprint;
    this.inputs = inputs;
    this.around = around;
    this.assignment = assignment;
    this.partition = partition;
    inputs.stream()
        .filter(input -> assignment.blueprint.probes(input.table()))
        .forEach(input -> footprint.probes(input.bytes));
    long stage = assignment.order.id();
    sealer = new Sealer(around.memory(), assignment.symbols);
    publisher =
        new Publisher(
            around.parts(), around.scheduler()::compute, around.sizing().fewRows(), () -> !closed);
    streamer =
        new Streamer(
            stage, partition, around.sizing().pieceBytes(), around.scheduler().nanos(), this::post);
    takenOver = !assignment.mayFire();

    if (takenOver) {
      restorer = new Restorer(around.checkpoints(), stage, partition);
    } else {
      firstFollowers.addAll(placedFollowers());
      holdOffIfNewPass();
    }
    update(assignment);
  }

  /** Takes a partition over, unless some of its input is not on this node yet. */
  static Optional<Holding> open(
      Surroundings around, Assignment assignment, int number, Scratch shared, Memory memory) {
    List<OpenPart> inputs = new ArrayList<>();
    Footprint footprint = new Footprint(memory);
    Scratch scratch = new Scratch(shared, footprint);
    return openAll(around, assignment, assignment.order.inputs(), number, inputs::add)
        .map(files ->
            new Partition(number, assignment.blueprint, files, scratch, memory, assignment.symbols))
        .map(partition -> new Holding(around, assignment, partition, inputs, footprint));
  }

  /** Asks for every part, even after one is found missing, so that all are fetched at once. */
  private static <K> Optional<Map<K, List<TableFile>>> openAll(
      Surroundings around,
      Assignment assignment,
      Map<K, List<Part>> tables,
      int number,
      Consumer<OpenPart> each) {
    Map<K, List<TableFile>> opened = new HashMap<>();
    boolean whole = true;
    for (Map.Entry<K, List<Part>> table : tables.entrySet()) {
      List<TableFile> files = new ArrayList<>();
      for (Part part : table.getValue()) {
        if (part.partition() == number) {
          Unread unread = assignment.blueprint.unread(part.table());
          Optional<OpenPart> open = OpenPart.open(around.parts(), part, unread);
          open.ifPresent(
              each.andThen(
                  file -> files.add(TableFile.open(file.bytes, unread, assignment.symbols))));
          whole &= open.isPresent();
        }
      }
      opened.put(table.getKey(), files);
    }
    return whole ? Optional.of(opened) : Optional.empty();
  }

  void update(Assignment latest) {
    if (latest.epoch() != assignment.epoch()) {
      snapshot = null;
      if (sealing != null) {
        sealing.doubt();
      }
    }
    assignment = latest;
    List<NodeId> followers = placedFollowers();
    firstFollowers.retainAll(followers);
    streamer.follow(
        latest.epoch(),
        followers.stream()
            .filter(node -> node.equals(followers.getFirst()) || mayMoveTo(node))
            .toList(),
        latest.epoch() > latest.order.rewinds().getFirst().epoch());
  }

  private List<NodeId> placedFollowers() {
    return assignment.orders.placement().get(partition.number()).followers();
  }

  /**
   * A stage that only moves rows can gain nothing by moving them again. So a node that joins in the
   * middle of one gets no checkpoints, and its handover waits for the next stage.
   */
  private boolean mayMoveTo(NodeId node) {
    return !assignment.blueprint.onlyMovesRows() || firstFollowers.contains(node);
  }

  void requireIntactInput() {
    inputs.forEach(OpenPart::requireIntact);
  }

  boolean isRestored() {
    return restorer == null;
  }

  /** Restores a piece, if any is left. */
  void restore() {
    if (restorer != null && !restorer.step()) {
      restorer = null;
      holdOffIfNewPass();
    }
  }

  /** The rows that a visit could deal with. */
  long waiting(boolean mayFire) {
    return partition.unmerged() + (mayFire ? partition.pending() : 0);
  }

  boolean pageIn() {
    return !isBeingSealed() && footprint.pageIn();
  }

  boolean pageOut() {
    return !isBeingSealed() && footprint.pageOut();
  }

  /** The stage has reached its fixpoint: starts sealing, at once or else in its next visit. */
  Optional<Sealing> seal(boolean inTurn) {
    if (sealing == null && !awaitsSealing) {
      partition.finish();
      holdOffCheckpoints(SEALING_GRACE);
      if (assignment.blueprint.onlyMovesRows()) {
        // Sealing them is the quicker way to get the same rows onto a second disk.
        streamer.forgoWholeCopies();
      }
      awaitsSealing = true;
    }
    if (!inTurn) {
      beginSealing();
    }
    if (sealing != null) {
      sealing.renew(around.scheduler().nanos());
    }
    return Optional.ofNullable(sealing);
  }

  boolean awaitsSealing() {
    return awaitsSealing;
  }

  /** Does nothing unless it {@link #awaitsSealing}. */
  void beginSealing() {
    if (awaitsSealing) {
      requireIntactInput();
      StageOrder order = assignment.order;
      awaitsSealing = false;
      sealing =
          Sealing.ofFinal(order.plan().stores(), partition, order.firstTable(), sealer, publisher);
    }
  }

  /** Whether other threads may be reading the partition. */
  boolean isBeingSealed() {
    return sealing != null && !sealing.settled().isDone();
  }

  /** Starts the snapshot if that has not begun, unless its predecessor is not on this node yet. */
  Optional<Sealing> snapshot(StageOrder.Snapshot request) {
    if (snapshot == null || snapshotTable != request.firstTable()) {
      requireIntactInput();
      snapshotTable = request.firstTable();
      snapshot =
          openAll(around, assignment, request.previous(), partition.number(), _ -> {})
              .map(previous ->
                  Sealing.ofSnapshot(
                      assignment.order.plan().stores(),
                      partition,
                      request.firstTable(),
                      previous,
                      sealer,
                      publisher))
              .orElse(null);
    }
    return Optional.ofNullable(snapshot);
  }

  private void holdOffIfNewPass() {
    if (assignment.blueprint.isOnePass() && partition.covers() == Rewind.NOTHING) {
      holdOffCheckpoints(MOVING_GRACE);
    }
  }

  private void holdOffCheckpoints(int generations) {
    streamer.holdOff(around.scheduler().nanos(), generations * around.sizing().generationNanos());
  }

  private void post(NodeId follower, CheckpointMessage message) {
    byte[] frame = Codec.encode(CheckpointMessage.class, message);
    around.network().send(follower, Network.Traffic.CHECKPOINTS, frame);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public void close() {
    closed = true;
    if (sealing == null) {
      partition.close();
    } else {
      sealing.settled().whenComplete((_, _) -> partition.close());
    }
  }
}
