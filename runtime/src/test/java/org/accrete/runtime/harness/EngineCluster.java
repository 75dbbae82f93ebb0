package org.accrete.runtime.harness;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.runtime.port.ClusterOrders;
import org.accrete.runtime.port.RuntimeLimits;
import org.accrete.runtime.port.StageProgress;

/**
 * The nodes, and the clock. In each millisecond every worker takes one step, and whatever is not
 * held arrives.
 */
final class EngineCluster {
  private static final long TICK_NANOS = 1_000_000;

  /** Kept here, since a logger that nobody refers to forgets its level. */
  private static final Logger RUNTIME_LOG = Logger.getLogger("org.accrete.runtime");

  static {
    RUNTIME_LOG.setLevel(Level.WARNING);
  }

  /** Sees each frame as it leaves, and says by which labels it can be held. */
  interface Observer {
    List<String> sent(NodeId from, NodeId to, Traffic traffic, byte[] frame);
  }

  final InTransit inTransit = new InTransit();
  final FakeTables tables = new FakeTables();
  final FakeCoordinators coordinators;

  /** Of each node that is started from now on. */
  long heapBytes = FakeNode.LIMITS.heapBytes();

  /** So much time passes whenever a background task looks at the clock. */
  long nanosPerLookInATask;

  final RuntimeLimits limits;

  private final Map<NodeId, FakeNode> nodes = new TreeMap<>();
  private final int workers;
  private final Observer observer;
  private long nanos;

  EngineCluster(int nodeCount, int workers, int partitions, Observer observer) {
    this(nodeCount, workers, partitions, FakeNode.LIMITS, observer);
  }

  EngineCluster(
      int nodeCount, int workers, int partitions, RuntimeLimits limits, Observer observer) {
    this.limits = limits;
    this.workers = workers;
    this.observer = observer;
    coordinators = new FakeCoordinators(nodeCount, partitions, tables, this::broadcast);
    for (int number = 0; number < nodeCount; number++) {
      boot(Names.node(number), new FakeCheckpointStorage());
    }
  }

  long nanos() {
    return nanos;
  }

  /** Time passes within a step, as while a worker waits for its disk. */
  void delay(long forNanos) {
    nanos += forNanos;
  }

  FakeNode node(NodeId id) {
    return Objects.requireNonNull(nodes.get(id), () -> "there is no node " + id);
  }

  Collection<FakeNode> nodes() {
    return nodes.values();
  }

  /** The running stage, as the leader last saw it. */
  Optional<StageProgress> progress() {
    return coordinators.stage().flatMap(node(coordinators.leader()).engine::progress);
  }

  void tick() {
    for (boolean moving = true; moving; ) {
      moving = inTransit.deliver();
      for (FakeNode node : nodes.values()) {
        moving |= node.stepUrgent();
      }
    }
    nodes.values().forEach(FakeNode::stepOthers);
    nanos += TICK_NANOS;
  }

  /** The node is gone for good, with all that was on its way to it or from it. */
  void crash(NodeId id) {
    nodes.remove(id);
    inTransit.drop(FakeNode.label(id));
    coordinators.takeOverFrom(id, false);
  }

  /** As {@link #crash}, but the node is back at once, with its disk and no partitions. */
  void restart(NodeId id) {
    FakeNode before = node(id);
    inTransit.drop(FakeNode.label(id));
    boot(id, before.disk);
    node(id).memory.isShort = before.memory.isShort;
    coordinators.takeOverFrom(id, true);
  }

  /** Between stages: starts the node afresh, and leaves it its partitions. */
  void reboot(NodeId id) {
    boot(id, node(id).disk);
  }

  /** Once a stage has ended, its workers must give back all that it took. */
  void requireNoMemoryInUse() {
    for (int ticks = 0; ticks < 100; ticks++) {
      tick();
    }
    nodes()
        .forEach(node ->
            assertEquals(0, node.memory.blocksInUse, "blocks that " + node.id + " has not freed"));
  }

  void send(NodeId from, NodeId to, Traffic traffic, byte[] frame) {
    List<String> labels = new ArrayList<>(observer.sent(from, to, traffic, frame));
    labels.add(FakeNode.label(from));
    labels.add(FakeNode.label(to));
    FakeNode receiver = nodes.get(to);
    if (receiver != null) {
      inTransit.add(labels, () -> receiver.engine.receive(from, traffic, frame));
    }
  }

  /** Empty while the node is down. */
  Optional<FakeCheckpointStorage> disk(NodeId id) {
    return Optional.ofNullable(nodes.get(id)).map(node -> node.disk);
  }

  private void boot(NodeId id, FakeCheckpointStorage disk) {
    nodes.put(id, new FakeNode(id, workers, disk, this));
  }

  private void broadcast(ClusterOrders orders) {
    for (FakeNode node : nodes.values()) {
      inTransit.add(
          List.of(FakeNode.label(node.id), "orders " + node.id), () -> node.engine.update(orders));
    }
  }
}
