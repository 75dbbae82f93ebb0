package org.accrete.runtime.harness;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.storage.Replicas;
import org.accrete.core.table.Part;
import org.accrete.runtime.port.ClusterOrders;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.StageDecisions;
import org.accrete.runtime.port.StageFailure;
import org.accrete.runtime.port.StageOrder;
import org.jspecify.annotations.Nullable;

/**
 * Commits at once what the leader's engine decides, for one stage at a time, and tells every node.
 * Partition i begins with the i-th node, and its backup is the next member after its owner.
 */
final class FakeCoordinators implements StageDecisions {
  /** What happened. */
  sealed interface Event {}

  record Rewound(Rewind rewind) implements Event {}

  record Sealed(StageOrder stage, Map<Integer, WrittenTable> stores, Set<EvaluationError> errors)
      implements Event {}

  record SnapshotTaken(long table) implements Event {}

  record SnapshotRefused(String reason) implements Event {}

  record Failed(StageFailure failure) implements Event {}

  record Stuck() implements Event {}

  final List<Event> events = new ArrayList<>();

  private final FakeTables tables;
  private final Consumer<ClusterOrders> broadcast;
  private final NavigableSet<NodeId> members = new TreeSet<>();
  private final List<NodeId> owners = new ArrayList<>();
  private final Set<Integer> moving = new TreeSet<>();
  private final List<Rewind> rewinds = new ArrayList<>();
  private Map<Integer, List<Part>> lastSnapshot = Map.of();
  private Optional<StageOrder.Snapshot> snapshot = Optional.empty();
  private @Nullable StageOrder started;
  private long epoch = 1;
  private long failedEpoch;
  private boolean suspended;

  FakeCoordinators(
      int nodes, int partitions, FakeTables tables, Consumer<ClusterOrders> broadcast) {
    this.tables = tables;
    this.broadcast = broadcast;
    IntStream.range(0, nodes).mapToObj(Names::node).forEach(members::add);
    IntStream.range(0, partitions).forEach(partition -> owners.add(Names.node(partition % nodes)));
  }

  boolean isRunning() {
    return started != null;
  }

  Optional<Long> stage() {
    return Optional.ofNullable(started).map(StageOrder::id);
  }

  StagePlan plan() {
    return Objects.requireNonNull(started).plan();
  }

  NodeId leader() {
    return members.first();
  }

  void start(StagePlan plan, long quotaBytes) {
    Map<Long, List<Part>> inputs = new TreeMap<>();
    plan.inputs().forEach(table -> inputs.put(table.id(), tables.parts(table.id())));
    long firstTable = tables.reserve(plan.stores().size());
    started =
        new StageOrder(
            firstTable,
            "analyst",
            plan,
            inputs,
            firstTable,
            List.of(),
            quotaBytes,
            Optional.empty(),
            false,
            false,
            List.of(),
            StageOrder.numbered(
                IntStream.range(0, owners.size())
                    .mapToObj(each -> replicas(each).owner())
                    .toList()));
    rewinds.clear();
    rewinds.add(Rewind.start(epoch));
    commit();
  }

  void orderSnapshot() {
    assertTrue(isRunning(), "the stage has ended");
    int stores = Objects.requireNonNull(started).plan().stores().size();
    snapshot = Optional.of(new StageOrder.Snapshot(tables.reserve(stores), lastSnapshot));
    commit();
  }

  /** Begins an epoch in which the node's partitions are with their backups. */
  void takeOverFrom(NodeId node, boolean staysMember) {
    owners.replaceAll(owner -> owner.equals(node) ? after(node) : owner);
    if (!staysMember) {
      members.remove(node);
    }
    newEpoch();
  }

  void setSuspended(boolean value) {
    suspended = value;
    commit();
  }

  /** Says whether the partition's backup is about to become its owner. */
  void announceHandover(int partition, boolean isComing) {
    var _ = isComing ? moving.add(partition) : moving.remove(partition);
    commit();
  }

  void handOver(int partition) {
    moving.remove(partition);
    owners.set(partition, after(owners.get(partition)));
    newEpoch();
  }

  void newEpoch() {
    epoch++;
    commit();
  }

  @Override
  public void rewind(long stage, Rewind rewind, Map<Integer, Integer> staleCovers) {
    if (isCurrent(stage, rewind.epoch()) && rewinds.getLast().epoch() < epoch) {
      rewinds.add(rewind);
      events.add(new Rewound(rewind));
      commit();
    }
  }

  @Override
  public void sealed(
      long stage, long inEpoch, Map<Integer, WrittenTable> stores, Set<EvaluationError> errors) {
    if (isCurrent(stage, inEpoch)) {
      StageOrder order = Objects.requireNonNull(started);
      stores.forEach((store, table) -> tables.commit(order.firstTable() + store, partsOf(table)));
      events.add(new Sealed(order, stores, errors));
      started = null;
      commit();
    }
  }

  @Override
  public void snapshotTaken(
      long stage, long inEpoch, long firstTable, Map<Integer, WrittenTable> stores) {
    if (isCurrent(stage, inEpoch) && isOrdered(firstTable)) {
      lastSnapshot = Map.of(0, partsOf(Objects.requireNonNull(stores.get(0))));
      tables.commit(firstTable, Objects.requireNonNull(lastSnapshot.get(0)));
      endSnapshot(new SnapshotTaken(firstTable));
    }
  }

  @Override
  public void snapshotRefused(long stage, long inEpoch, long firstTable, String reason) {
    if (isCurrent(stage, inEpoch) && isOrdered(firstTable)) {
      endSnapshot(new SnapshotRefused(reason));
    }
  }

  /** The stage is left in place, so that a test can go on to a new epoch. */
  @Override
  public void failed(long stage, long inEpoch, StageFailure failure) {
    if (isCurrent(stage, inEpoch) && failedEpoch < epoch) {
      failedEpoch = epoch;
      events.add(new Failed(failure));
    }
  }

  @Override
  public void stuck(long stage, long inEpoch) {
    if (isCurrent(stage, inEpoch)) {
      events.add(new Stuck());
      newEpoch();
    }
  }

  private void endSnapshot(Event event) {
    events.add(event);
    snapshot = Optional.empty();
    commit();
  }

  private boolean isOrdered(long firstTable) {
    return snapshot.filter(request -> request.firstTable() == firstTable).isPresent();
  }

  private boolean isCurrent(long stage, long inEpoch) {
    return started != null && started.id() == stage && inEpoch == epoch;
  }

  private static List<Part> partsOf(WrittenTable table) {
    return table.parts().stream().map(DurablePart::part).toList();
  }

  private NodeId after(NodeId node) {
    return Objects.requireNonNullElse(members.higher(node), members.first());
  }

  private Replicas replicas(int partition) {
    NodeId owner = owners.get(partition);
    List<NodeId> backups = members.size() > 1 ? List.of(after(owner)) : List.of();
    return new Replicas(
        owner,
        backups,
        List.of(),
        backups.stream().filter(_ -> moving.contains(partition)).findFirst(),
        false);
  }

  private void commit() {
    List<Replicas> placement = IntStream.range(0, owners.size()).mapToObj(this::replicas).toList();
    List<StageOrder> stages =
        Stream.ofNullable(started)
            .map(stage ->
                new StageOrder(
                    stage.id(),
                    stage.analyst(),
                    stage.plan(),
                    stage.inputs(),
                    stage.firstTable(),
                    List.copyOf(rewinds),
                    stage.quotaBytes(),
                    snapshot,
                    suspended,
                    false,
                    List.of(),
                    stage.firstOwners()))
            .toList();
    broadcast.accept(
        new ClusterOrders(epoch, members.first(), List.copyOf(members), placement, stages));
  }
}
