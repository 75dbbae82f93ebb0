package org.accrete.runtime.harness;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.Table;
import org.accrete.runtime.harness.FakeCoordinators.Rewound;
import org.accrete.runtime.harness.FakeCoordinators.Sealed;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Both partitions of a long search are A's. The second moves to their backup B. */
final class StandbyTest {
  private static final int VERTICES = 1 << 16;
  private static final int OTHER = 0;
  private static final int MOVING = 1;
  private static final NodeId B = Names.node(1);

  /** A handover takes a few waves, if nothing is left to restore. */
  private static final int QUICK_TICKS = 10;

  private final EngineCluster cluster = new EngineCluster(2, 1, 2, (_, _, _, _) -> List.of());
  private final FakeCoordinators coordinators = cluster.coordinators;
  private final FakeNode successor = cluster.node(B);
  private int rewindPoint;

  @BeforeEach
  void runForAWhile() {
    Names names = new Names(2);
    List<long[]> edges =
        LongStream.rangeClosed(2, VERTICES).mapToObj(to -> new long[] {to / 2, to, 1}).toList();
    Table root = cluster.tables.index(1, List.of(new long[] {1}), names);
    coordinators.takeOverFrom(B, true);
    coordinators.start(
        SamplePlans.distance(root, cluster.tables.index(3, edges, names)), Long.MAX_VALUE);
    ticksUntil(() -> cluster.nanos() > 2_000_000_000L);
  }

  @Test
  void withoutAStandbyTheStageWaitsForARestore() {
    assertTrue(handOver() > QUICK_TICKS);
    finish();
  }

  @Test
  void aHandoverWaitsForTheStandbyAndThenStallsNobody() {
    announce();
    assertFalse(isReady());
    ticksUntil(this::isReady);
    assertTrue(handOver() <= QUICK_TICKS);
    finish();
  }

  @Test
  void aStandbyThatIsTakenOverEarlyRestoresTheRest() {
    announce();
    cluster.tick();
    assertFalse(isReady());
    handOver();
    finish();

    StandbyTest withoutStandby = new StandbyTest();
    withoutStandby.runForAWhile();
    withoutStandby.handOver();
    assertTrue(rewindPoint >= withoutStandby.rewindPoint);
  }

  @Test
  void aStandbyOfHalfACheckpointGivesWayToTheStreamBeforeIt() {
    announce();
    ticksUntil(this::isReady);
    Random random = new Random(1);
    successor.disk.loseTheEnds(random);
    ticksUntil(() -> successor.disk.countStreams(MOVING) == 2);
    successor.disk.loseTheEnds(random);
    long followedNanos = cluster.nanos() + 2 * FakeNode.LIMITS.generationNanos();
    ticksUntil(() -> cluster.nanos() > followedNanos);
    assertEquals(2, successor.disk.countStreams(MOVING));
    handOver();
    finish();
  }

  @Test
  void aStandbyFollowsTheStreamThatReplacesItsOwn() {
    announce();
    ticksUntil(this::isReady);
    successor.disk.isFull = true;
    cluster.tick();
    successor.disk.isFull = false;
    ticksUntil(this::isReady);
    assertTrue(handOver() <= QUICK_TICKS);
    finish();
  }

  @Test
  void aStandbyThatFindsNoMemoryFailsNothingAndHoldsNothingUp() {
    announce();
    successor.memory.isExhausted = true;
    ticksUntil(this::isReady);
    successor.memory.isExhausted = false;
    assertEquals(List.of(), coordinators.events);
    handOver();
    finish();
  }

  @Test
  void standbysTakeTurnsWhenMemoryIsShort() {
    successor.memory.isShort = true;
    coordinators.announceHandover(OTHER, true);
    announce();
    ticksUntil(() -> successor.engine.oldestUncheckpointed(OTHER).isEmpty());
    assertFalse(isReady());
    ticksUntil(this::isReady);
    assertTrue(successor.memory.blocksPagedOut > 0);
    handOver();
    finish();
  }

  @Test
  void standbysThatHaveHadTheirTurnsDoNotPageEachOtherOut() {
    successor.memory.isShort = true;
    coordinators.announceHandover(OTHER, true);
    announce();
    ticksUntil(() -> isReady() && successor.engine.oldestUncheckpointed(OTHER).isEmpty());
    int pagedOut = successor.memory.blocksPagedOut;
    long laterNanos = cluster.nanos() + 10 * FakeNode.LIMITS.generationNanos();
    ticksUntil(() -> cluster.nanos() > laterNanos);
    assertEquals(List.of(), coordinators.events);
    assertEquals(pagedOut, successor.memory.blocksPagedOut);
    handOver();
    finish();
  }

  @Test
  void aStandbyIsFreedWhenItsHandoverIsCalledOff() {
    announce();
    ticksUntil(this::isReady);
    assertTrue(successor.memory.blocksInUse > 0);
    coordinators.announceHandover(MOVING, false);
    cluster.tick();
    assertEquals(0, successor.memory.blocksInUse);
    finish();
  }

  private void announce() {
    coordinators.announceHandover(MOVING, true);
    cluster.tick();
  }

  private boolean isReady() {
    return successor.engine.oldestUncheckpointed(MOVING).isEmpty();
  }

  /** Says for how many ticks the stage stood still. */
  private int handOver() {
    coordinators.handOver(MOVING);
    int ticks = ticksUntil(() -> !coordinators.events.isEmpty());
    Rewound rewound = assertInstanceOf(Rewound.class, coordinators.events.removeFirst());
    rewindPoint = rewound.rewind().point();
    assertTrue(rewindPoint > 0);
    return ticks;
  }

  private void finish() {
    ticksUntil(() -> !coordinators.events.isEmpty());
    Sealed sealed = assertInstanceOf(Sealed.class, coordinators.events.getFirst());
    List<RowBlock> parts = cluster.tables.rows(sealed.stage().firstTable());
    assertEquals(VERTICES, parts.stream().mapToInt(RowBlock::rows).sum());
    cluster.requireNoMemoryInUse();
  }

  private int ticksUntil(BooleanSupplier condition) {
    int ticks = 0;
    for (; !condition.getAsBoolean(); ticks++) {
      assertTrue(ticks < 50_000, "it never happened");
      cluster.tick();
    }
    return ticks;
  }
}
