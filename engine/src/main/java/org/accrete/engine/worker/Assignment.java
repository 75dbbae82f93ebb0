package org.accrete.engine.worker;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.accrete.base.columns.Symbols;
import org.accrete.base.world.NodeId;
import org.accrete.engine.exchange.Frames;
import org.accrete.engine.exchange.Inbox;
import org.accrete.engine.pipeline.Blueprint;
import org.accrete.engine.port.Orders;
import org.accrete.engine.port.StageOrder;
import org.jspecify.annotations.Nullable;

/**
 * One stage on one node under one set of orders: which worker has which partition, and where frames
 * for it go. Immutable, so that workers and the network's threads can share it.
 *
 * <p>A partition stays with its worker for as long as this node owns it. Each epoch has new
 * inboxes, which is how an old epoch's messages are dropped.
 */
public final class Assignment {
  private static final int ELSEWHERE = -1;

  final Orders orders;
  final StageOrder order;
  final Blueprint blueprint;
  final Symbols symbols;
  final List<Inbox> inboxes;
  private final int[] workerOf;
  private final int[] owners;
  private final boolean mayFire;
  private final Map<NodeId, Integer> places = new HashMap<>();

  /**
   * {@code wakers} has one entry for each worker; {@code before} is this stage's last assignment.
   */
  public Assignment(
      NodeId self,
      Orders orders,
      StageOrder order,
      List<Runnable> wakers,
      @Nullable Assignment before) {
    this.orders = orders;
    this.order = order;
    orders.members().forEach(member -> places.put(member, places.size()));
    blueprint = before == null ? new Blueprint(order.plan()) : before.blueprint;
    symbols = before == null ? new Symbols() : before.symbols;

    if (before != null && before.epoch() == orders.epoch()) {
      inboxes = before.inboxes;
      workerOf = before.workerOf;
      owners = before.owners;
    } else {
      inboxes = wakers.stream().map(wake -> new Inbox(blueprint.channels(), wake)).toList();
      workerOf = deal(self, before);
      owners = ownersAmongMembers();
    }
    mayFire =
        order.rewinds().getLast().epoch() == orders.epoch()
            && Arrays.stream(owners).noneMatch(owner -> owner == ELSEWHERE);
  }

  /**
   * A node that leaves the members forgets its stages, and begins them with new symbols when it is
   * back. A busy worker may see only that second assignment, and must not mix its own symbols with
   * those.
   */
  boolean isContinuedBy(@Nullable Assignment next) {
    return next != null && next.symbols == symbols;
  }

  public long epoch() {
    return orders.epoch();
  }

  public int workerOf(int partition) {
    return workerOf[partition];
  }

  /** Takes a frame of facts of this epoch. */
  public void deliver(byte[] frame) {
    Frames.deliver(frame, partition -> inboxes.get(workerOf[partition]), inboxes::get);
  }

  List<Integer> partitionsOf(int worker) {
    return IntStream.range(0, workerOf.length).filter(p -> workerOf[p] == worker).boxed().toList();
  }

  /** Whether this epoch's rewind has been committed, and every partition has an owner in it. */
  boolean mayFire() {
    return mayFire;
  }

  /** Each partition's owner, by its place among the members. To be read only. */
  int[] owners() {
    return owners;
  }

  /** Where each member comes in the epoch's list. */
  Map<NodeId, Integer> places() {
    return places;
  }

  private int[] ownersAmongMembers() {

    return orders.placement().stream()
        .mapToInt(replicas -> places.getOrDefault(replicas.owner(), ELSEWHERE))
        .toArray();
  }

  private int[] deal(NodeId self, @Nullable Assignment before) {
    int[] dealt = new int[orders.placement().size()];
    Arrays.fill(dealt, ELSEWHERE);
    int[] owned =
        IntStream.range(0, dealt.length)
            .filter(partition -> orders.placement().get(partition).owner().equals(self))
            .toArray();
    int[] loads = new int[inboxes.size()];
    for (int partition : owned) {
      if (before != null && before.workerOf[partition] != ELSEWHERE) {
        dealt[partition] = before.workerOf[partition];
        loads[dealt[partition]]++;
      }
    }
    for (int partition : owned) {
      if (dealt[partition] == ELSEWHERE) {
        dealt[partition] = 0;
        for (int worker = 1; worker < loads.length; worker++) {
          dealt[partition] = loads[worker] < loads[dealt[partition]] ? worker : dealt[partition];
        }
        loads[dealt[partition]]++;
      }
    }
    return dealt;
  }
}
