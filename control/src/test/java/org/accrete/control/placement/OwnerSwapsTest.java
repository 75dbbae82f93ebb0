package org.accrete.control.placement;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.accrete.control.state.Member;
import org.accrete.control.state.Members;
import org.accrete.control.state.ReplicaSet;
import org.accrete.core.env.NodeId;
import org.accrete.runtime.port.WorkerLoad;
import org.junit.jupiter.api.Test;

/** Two hundred nodes of two workers, each of which has three partitions. */
class OwnerSwapsTest {
  private static final long SECOND = 1_000_000_000L;
  private static final NodeId SLOW = Members.id(7);

  // The three coordinators would have only a token share.
  private final List<Member> members = Members.of(203, 1, 2).subList(3, 203);
  private final List<ReplicaSet> placement = Placement.fresh(1200, members);
  private final NodeSpeeds speeds = new NodeSpeeds(new UsualSpeeds());
  private List<WorkerLoad> loads = new ArrayList<>();

  /** The nodes whose steps have other than a hundred rows. */
  private Map<NodeId, Integer> rows = Map.of();

  OwnerSwapsTest() {
    for (Member member : members) {
      List<Integer> owned = ownedBy(member.id());
      loads.add(new WorkerLoad(1, owned.subList(0, 3), 0, 0, 0, 0, 0));
      loads.add(new WorkerLoad(1, owned.subList(3, 6), 0, 0, 0, 0, 0));
    }
    speeds.look(loads, placement);
  }

  @Test
  void eachWorkerOfANodeAtAThirdOfTheSpeedKeepsOnePartition() {
    pass(3, Map.of(SLOW, 3.0), 1);
    OwnerSwaps.Plan plan = plan();
    List<Integer> owned = ownedBy(SLOW);
    assertEquals(4, plan.partitions().size());
    assertEquals(2, owned.subList(0, 3).stream().filter(plan.partitions()::contains).count());
    assertEquals(2, owned.subList(3, 6).stream().filter(plan.partitions()::contains).count());
    assertTrue(plan.gain() > 0.3 && plan.gain() < 1 - 4.0 / 9, "" + plan.gain());
  }

  @Test
  void aBackupThatIsSlowTooIsGivenNothingAndIsRelievedInTheSameBatch() {
    int partition = ownedBy(SLOW).getFirst();
    NodeId backup = placement.get(partition).backups().getFirst();
    pass(3, Map.of(SLOW, 3.0, backup, 3.0), 1);
    Set<Integer> moved = plan().partitions();
    assertTrue(!moved.contains(partition) && ownedBy(backup).stream().anyMatch(moved::contains));
  }

  @Test
  void nothingMovesOnTooLittleEvidenceOrWithoutABacklog() {
    pass(1, Map.of(SLOW, 3.0), 1);
    assertEquals(Set.of(), plan().partitions());
    pass(10, Map.of(SLOW, 3.0), 0.5);
    assertEquals(Set.of(), plan().partitions());
  }

  @Test
  void aPauseIsNoReasonToMove() {
    pass(10, Map.of(), 1);
    pass(3, Map.of(SLOW, 20.0), 1);
    assertTrue(speeds.isAnyStalled());
    pass(1, Map.of(), 1);
    assertEquals(Set.of(), plan().partitions());
  }

  @Test
  void aNodeThatStaysVerySlowIsHelpedAfterAll() {
    pass(13, Map.of(SLOW, 8.0), 1);
    assertFalse(speeds.isAnyStalled());
    assertEquals(5, plan().partitions().size());
  }

  @Test
  void theSlowestNodeKeepsAPartition() {
    pass(3, Map.of(SLOW, 6.5), 1);
    assertEquals(5, plan().partitions().size());
  }

  @Test
  void aNodeIsNotBlamedForHavingMoreWork() {
    rows = Map.of(SLOW, 500);
    pass(10, Map.of(SLOW, 5.0), 1);
    assertEquals(1, speeds.slowness(SLOW).orElseThrow(), 0.01);
    assertEquals(Set.of(), plan().partitions());
  }

  @Test
  void aFewStepsTeachNothing() {
    for (int steps = 1; steps <= 5; steps++) {
      loads = afterASecond(Map.of(SLOW, 3.0), 1);
      assertEquals(steps == 5, speeds.hasEnoughNews(loads));
    }
  }

  private void pass(int seconds, Map<NodeId, Double> slowness, double busyShare) {
    for (int second = 0; second < seconds; second++) {
      loads = afterASecond(slowness, busyShare);
      speeds.look(loads, placement);
    }
  }

  /** Each worker takes one step. The slowest node is busy for that share of the time. */
  private List<WorkerLoad> afterASecond(Map<NodeId, Double> slowness, double busyShare) {
    double slowest = slowness.values().stream().reduce(1.0, Math::max);
    return loads.stream()
        .map(last -> {
          NodeId node = placement.get(last.partitions().getFirst()).owner();
          long busy = (long) (SECOND * busyShare * slowness.getOrDefault(node, 1.0) / slowest);
          long stepRows = rows.getOrDefault(node, 100);
          return new WorkerLoad(
              1,
              last.partitions(),
              last.atNanos() + SECOND,
              last.busyNanos() + busy,
              last.rowNanos() + stepRows * busy,
              last.squaredRows() + stepRows * stepRows,
              last.steps() + 1);
        })
        .toList();
  }

  private OwnerSwaps.Plan plan() {
    return OwnerSwaps.choose(placement, placement, members, loads, speeds);
  }

  private List<Integer> ownedBy(NodeId node) {
    return IntStream.range(0, placement.size())
        .filter(partition -> placement.get(partition).owner().equals(node))
        .boxed()
        .toList();
  }
}
