package org.accrete.runtime.assignment;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryPool;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store;
import org.accrete.core.storage.PartRecipe;
import org.accrete.core.storage.Replicas;
import org.accrete.core.table.Part;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunLimits;
import org.accrete.runtime.components.BroadcastTables;
import org.accrete.runtime.components.RecentComponents;
import org.accrete.runtime.exchange.Departures;
import org.accrete.runtime.exchange.FrameCodec;
import org.accrete.runtime.exchange.Inbox;
import org.accrete.runtime.operator.FragmentedPlan;
import org.accrete.runtime.output.StreamedPart;
import org.accrete.runtime.port.ClusterOrders;
import org.accrete.runtime.port.StageOrder;
import org.jspecify.annotations.Nullable;

/**
 * One stage on one node under one set of orders: which worker has which partition, and where frames
 * for it go. Immutable, so that workers and the network's threads can share it.
 *
 * <p>A partition stays with its worker for as long as this node owns it. Each epoch has new
 * inboxes, which is how an old epoch's messages are dropped.
 */
public final class StageAssignment {
  private static final int ELSEWHERE = -1;

  public final ClusterOrders orders;
  public final StageOrder order;
  public final FragmentedPlan fragmentedPlan;
  public final MemoryPool memory;
  public final HeapBudget.Account heap;
  public final SymbolDictionary symbols;
  public final List<Inbox> inboxes;
  public final Departures departures;
  final BroadcastTables broadcast;
  private final StageSymbols stageSymbols;
  private final int[] workerOf;

  /** For the partitions that are about to move to this node. */
  private final int[] standbyWorkerOf;

  /** Those of them that need not be waited for. All the stage's assignments share this. */
  private final Set<Integer> warm;

  /** The owned partitions that have left a backup behind. It is shared likewise. */
  private final Set<Integer> withStaleBackups;

  private final int[] owners;
  private final boolean mayFire;
  private final Map<NodeId, Integer> places = new HashMap<>();

  /**
   * {@code wakers} has one entry for each worker; {@code before} is this stage's last assignment.
   */
  public StageAssignment(
      NodeId self,
      ClusterOrders orders,
      StageOrder order,
      List<Runnable> wakers,
      HeapBudget heapBudget,
      MemoryPool pool,
      RecentComponents recentComponents,
      @Nullable StageAssignment before) {
    this.orders = orders;
    this.order = order;
    orders.members().forEach(member -> places.put(member, places.size()));
    fragmentedPlan = before == null ? new FragmentedPlan(order.plan()) : before.fragmentedPlan;
    memory = before == null ? pool.ofAnalyst(order.analyst()).child() : before.memory;
    broadcast =
        before == null
            ? new BroadcastTables(
                order, memory, recentComponents, byOwnerFrom(self, orders, places))
            : before.broadcast;
    warm = before == null ? ConcurrentHashMap.newKeySet() : before.warm;
    withStaleBackups = before == null ? ConcurrentHashMap.newKeySet() : before.withStaleBackups;

    stageSymbols =
        before == null || (before.epoch() != orders.epoch() && before.stageSymbols.isDamaged())
            ? new StageSymbols(heapBudget, memory, orders, order)
            : before.stageSymbols;
    heap = stageSymbols.heap;
    symbols = stageSymbols.dictionary;
    if (before != null && before.epoch() == orders.epoch()) {
      inboxes = before.inboxes;
      departures = before.departures;
      workerOf = before.workerOf;
      owners = before.owners;
    } else {
      inboxes =
          wakers.stream()
              .map(
                  wake -> new Inbox(fragmentedPlan.channels(), heapBudget.arrivals(), memory, wake))
              .toList();
      workerOf =
          assignToWorkers(
              replicas -> replicas.owner().equals(self), new int[inboxes.size()], before);
      owners = ownersAmongMembers();
      departures = new Departures(wakers);
    }
    standbyWorkerOf =
        assignToWorkers(
            replicas -> replicas.successor().equals(Optional.of(self)), loadsThatStay(), before);
    if (order.afterFault()
        || orders.epoch() > order.rewinds().getFirst().epoch()
        || Arrays.stream(standbyWorkerOf).anyMatch(worker -> worker != ELSEWHERE)) {
      stageSymbols.allowInheritance();
    }
    mayFire =
        order.rewinds().getLast().epoch() == orders.epoch()
            && Arrays.stream(owners).noneMatch(owner -> owner == ELSEWHERE);
  }

  /** Each node begins at its own place, or all would ask the same few holders at once. */
  private static ToIntFunction<Part> byOwnerFrom(
      NodeId self, ClusterOrders orders, Map<NodeId, Integer> places) {
    return part -> {
      NodeId owner = orders.placement().get(part.partitionAmong(orders.placement().size())).owner();
      return Math.floorMod(
          places.getOrDefault(owner, 0) - places.getOrDefault(self, 0), places.size());
    };
  }

  /**
   * A node that leaves the members forgets its stages, and begins them with new symbols when it is
   * back, as does one whose symbols were damaged on disk. A busy worker may see only that second
   * assignment, and must not mix its own symbols with those.
   */
  public boolean isContinuedBy(@Nullable StageAssignment next) {
    return next != null && next.symbols == symbols;
  }

  /** Frees what the stage's next assignment, if it has one, does not share with this one. */
  public void giveWayTo(@Nullable StageAssignment next, Executor freeing) {
    if (next == null || next.epoch() != epoch()) {
      inboxes.forEach(inbox -> inbox.close(freeing));
    }
    if (!isContinuedBy(next)) {
      stageSymbols.close(freeing);
    }
    if (next == null) {
      broadcast.release();
    }
  }

  /**
   * Has the tables that every node reads fetched, and says whether they are ready. Until then no
   * partition may fire or seal. Only a node that has partitions of the stage calls it.
   */
  public boolean prepareBroadcast(WorkerContext context) {
    return broadcast.prepare(context.parts(), context.scheduler()::compute);
  }

  /** Present if the part is one that this stage streams, and has no symbols to crowd the heap. */
  public Optional<PartRecipe> recipeFor(Part part, Memory memory, RunLimits limits) {
    List<Store> stores = order.plan().stores();
    return IntStream.range(0, stores.size())
        .filter(store -> order.firstTable() + store == part.table())
        .filter(store -> stores.get(store).isSealedBy(Seal.Method.STREAMED))
        .filter(store -> !stores.get(store).types().contains(Type.SYMBOL))
        .<PartRecipe>mapToObj(store ->
            new StreamedPart(
                order,
                store,
                part.partition(),
                owners.length,
                broadcast,
                new RunContext(memory, symbols, limits)))
        .findFirst();
  }

  LongConsumer symbolAccountOf(int partition) {
    return stageSymbols.accountOf(partition);
  }

  public long epoch() {
    return orders.epoch();
  }

  public int workerOf(int partition) {
    return workerOf[partition];
  }

  /** Takes a frame of facts of this epoch. */
  public void deliver(byte[] frame) {
    FrameCodec.deliver(frame, partition -> inboxes.get(workerOf[partition]), inboxes::get);
  }

  public List<Integer> partitionsOf(int worker) {
    return IntStream.range(0, workerOf.length).filter(p -> workerOf[p] == worker).boxed().toList();
  }

  public List<Integer> standbysOf(int worker) {
    return IntStream.range(0, workerOf.length)
        .filter(partition -> standbyWorkerOf[partition] == worker)
        .boxed()
        .toList();
  }

  public void setWarm(int partition, boolean isWarm) {
    if (isWarm) {
      warm.add(partition);
    } else {
      warm.remove(partition);
    }
  }

  public void setHasStaleBackup(int partition, boolean has) {
    var _ = has ? withStaleBackups.add(partition) : withStaleBackups.remove(partition);
  }

  public boolean hasStaleBackup(int partition) {
    return workerOf[partition] != ELSEWHERE && withStaleBackups.contains(partition);
  }

  public boolean isMovingHere(int partition) {
    return standbyWorkerOf[partition] != ELSEWHERE;
  }

  /** Whether the partition is about to move here, and should wait for its {@link Standby}. */
  public boolean isWarmingUp(int partition) {
    return isMovingHere(partition) && !warm.contains(partition);
  }

  /** Whether this epoch's rewind has been committed, and every partition has an owner in it. */
  public boolean mayFire() {
    return mayFire;
  }

  /** Each partition's owner, by its place among the members. To be read only. */
  public int[] owners() {
    return owners;
  }

  /** Where the node comes in the epoch's list of members, if it is one. */
  public int placeOf(NodeId node, int otherwise) {
    return places.getOrDefault(node, otherwise);
  }

  /** The fraction of all partitions that the node owns. */
  public double shareOf(NodeId node) {
    return (double) partitionsOf(node) / owners.length;
  }

  int partitionsOf(NodeId node) {
    int place = placeOf(node, ELSEWHERE);
    return (int) Arrays.stream(owners).filter(owner -> owner == place).count();
  }

  private int[] ownersAmongMembers() {

    return orders.placement().stream()
        .mapToInt(replicas -> places.getOrDefault(replicas.owner(), ELSEWHERE))
        .toArray();
  }

  /** By worker, how many of its partitions are not about to move away. */
  private int[] loadsThatStay() {
    int[] loads = new int[inboxes.size()];
    for (int partition = 0; partition < workerOf.length; partition++) {
      if (workerOf[partition] != ELSEWHERE
          && orders.placement().get(partition).successor().isEmpty()) {
        loads[workerOf[partition]]++;
      }
    }
    return loads;
  }

  /** The worker that has the partition or its standby. */
  private int holderOf(int partition) {
    return Math.max(workerOf[partition], standbyWorkerOf[partition]);
  }

  /** Evens out the {@code loads}, but moves nothing from one worker to another. */
  private int[] assignToWorkers(
      Predicate<Replicas> isHere, int[] loads, @Nullable StageAssignment before) {
    int[] workers = new int[orders.placement().size()];
    Arrays.fill(workers, ELSEWHERE);
    int[] owned =
        IntStream.range(0, workers.length)
            .filter(partition -> isHere.test(orders.placement().get(partition)))
            .toArray();
    for (int partition : owned) {
      if (before != null && before.holderOf(partition) != ELSEWHERE) {
        workers[partition] = before.holderOf(partition);
        loads[workers[partition]]++;
      }
    }
    for (int partition : owned) {
      if (workers[partition] == ELSEWHERE) {
        workers[partition] = 0;
        for (int worker = 1; worker < loads.length; worker++) {
          workers[partition] =
              loads[worker] < loads[workers[partition]] ? worker : workers[partition];
        }
        loads[workers[partition]]++;
      }
    }
    return workers;
  }
}
