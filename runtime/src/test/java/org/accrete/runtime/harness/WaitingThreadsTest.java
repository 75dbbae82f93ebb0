package org.accrete.runtime.harness;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.plan.Table;
import org.accrete.runtime.harness.FakeCoordinators.Event;
import org.accrete.runtime.harness.FakeCoordinators.Failed;
import org.accrete.runtime.harness.FakeCoordinators.Sealed;
import org.accrete.runtime.port.RuntimeLimits;
import org.junit.jupiter.api.Test;

/** What else waits when one thread does. */
final class WaitingThreadsTest {
  private static final long MILLI_NANOS = 1_000_000;
  private static final int PARTITIONS = 2;
  private static final int VERTICES = 20;

  /** With room on the heap for an early frame, but not for a batch. */
  private static final RuntimeLimits OVERFLOWING =
      new RuntimeLimits(4, 32, 4096, 4, 1024, 2048, 100_000_000, 20_000_000, 1200);

  private final AtomicBoolean usedMemoryUnderLock = new AtomicBoolean();

  @Test
  void aStuckWorkerFailsItsQueryWithoutWaitingForTheNextWave() {
    EngineCluster cluster = new EngineCluster(1, 1, PARTITIONS, (_, _, _, _) -> List.of());
    FakeNode node = cluster.node(Names.node(0));
    startAPath(cluster);
    cluster.tick();
    List<Event> whileStuck = new ArrayList<>();
    node.memory.whileAllocatingOrFreeing =
        () -> {
          node.memory.whileAllocatingOrFreeing = () -> {};
          carryWaves(cluster, node, 60_000);
          node.tellAgentsTheyAreStuck();
          carryWaves(cluster, node, 1);
          whileStuck.addAll(cluster.coordinators.events);
        };
    runUntilSealed(cluster);
    assertEquals(1, whileStuck.size(), whileStuck::toString);
    Failed failed = assertInstanceOf(Failed.class, whileStuck.getFirst());
    assertTrue(failed.failure().reason().contains("is stuck in it"));
  }

  @Test
  void earlyFramesDoNotSpillUnderTheEnginesLock() {
    EngineCluster cluster = clusterWhoseInboxesOverflow();
    String orders = "orders " + Names.node(1);
    cluster.inTransit.hold(orders);
    startAPath(cluster);
    for (int ticks = 0; ticks < 100; ticks++) {
      cluster.tick();
    }
    cluster.inTransit.release(orders);
    requireTheWholePath(cluster);
    assertEquals(1, cluster.coordinators.events.size());
    assertFalse(usedMemoryUnderLock.get());
  }

  @Test
  void earlyFramesAreKeptHoweverLateTheOrdersCome() {
    EngineCluster cluster = new EngineCluster(2, 1, PARTITIONS, (_, _, _, _) -> List.of());
    String orders = "orders " + Names.node(1);
    cluster.inTransit.hold(orders);
    startAPath(cluster);
    for (int ticks = 0; ticks < 400; ticks++) {
      cluster.tick();
      cluster.delay(100 * MILLI_NANOS);
    }
    cluster.inTransit.release(orders);
    requireTheWholePath(cluster);
    assertEquals(1, cluster.coordinators.events.size(), cluster.coordinators.events::toString);
  }

  @Test
  void anOldEpochsSpilledRowsAreNotFreedUnderTheEnginesLock() {
    for (int lastTick = 0; lastTick < VERTICES / 2; lastTick++) {
      EngineCluster cluster = clusterWhoseInboxesOverflow();
      startAPath(cluster);
      for (int ticks = 0; ticks < lastTick; ticks++) {
        cluster.tick();
      }
      cluster.coordinators.newEpoch();
      requireTheWholePath(cluster);
    }
    assertFalse(usedMemoryUnderLock.get());
  }

  private EngineCluster clusterWhoseInboxesOverflow() {
    EngineCluster cluster =
        new EngineCluster(2, 1, PARTITIONS, OVERFLOWING, (_, _, _, _) -> List.of());
    for (FakeNode node : cluster.nodes()) {
      node.memory.whileAllocatingOrFreeing =
          () -> usedMemoryUnderLock.compareAndSet(false, Thread.holdsLock(node.engine));
    }
    return cluster;
  }

  /** The path begins on the first node, and changes partition at every step. */
  private static void startAPath(EngineCluster cluster) {
    Names names = new Names(PARTITIONS);
    long[] path =
        LongStream.range(0, VERTICES)
            .map(at -> names.parse((at % 2 == 0 ? "a" : "b") + at))
            .toArray();
    List<long[]> edges = new ArrayList<>();
    for (int at = 1; at < path.length; at++) {
      edges.add(new long[] {path[at - 1], path[at], 1});
    }
    Table edge = cluster.tables.index(3, edges, names);
    Table source = cluster.tables.index(1, List.of(new long[] {path[0]}), names);
    cluster.coordinators.start(SamplePlans.reach(source, edge, false), Long.MAX_VALUE);
  }

  private static void carryWaves(EngineCluster cluster, FakeNode node, int millis) {
    for (int passed = 0; passed < millis; passed++) {
      cluster.delay(MILLI_NANOS);
      while (node.stepUrgent()) {}
    }
  }

  private static void runUntilSealed(EngineCluster cluster) {
    for (int ticks = 0; ticks < 10_000 && cluster.coordinators.isRunning(); ticks++) {
      cluster.tick();
    }
  }

  private static void requireTheWholePath(EngineCluster cluster) {
    runUntilSealed(cluster);
    Sealed sealed = assertInstanceOf(Sealed.class, cluster.coordinators.events.getLast());
    List<RowBlock> rows = cluster.tables.rows(sealed.stage().firstTable());
    assertEquals(VERTICES, rows.stream().mapToInt(RowBlock::rows).sum());
    cluster.requireNoMemoryInUse();
  }
}
