package org.accrete.control.placement;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Epoch;
import org.accrete.control.state.Member;
import org.accrete.control.state.Members;
import org.accrete.control.state.ReplicaSet;
import org.accrete.runtime.port.StageProgress.NodeLoad;
import org.junit.jupiter.api.Test;

class NodeSpeedsTest {
  private static final long SECOND = 1_000_000_000;

  /** Not a coordinator, whose share would be small anyway. */
  private static final int ODD = 3;

  private final NodeSpeeds speeds = new NodeSpeeds();
  private final List<Member> members = Members.of(20, 1, 1);
  private final List<ReplicaSet> even = Placement.fresh(Placement.partitionsFor(members), members);

  @Test
  void aNodeThatIsAThirdAsFastEndsWithAThirdOfThePartitions() {
    learn(10, 1000, 3 * SECOND);
    List<Member> rated = verdict(members, even).orElseThrow();
    List<ReplicaSet> weighed = Placement.balanced(even, rated);
    assertEquals(6, ownedByOdd(even));
    assertEquals(2, ownedByOdd(weighed));
    learn(10, 1000, 3 * SECOND);
    assertEquals(Optional.empty(), verdict(rated, weighed));
  }

  @Test
  void eachMoveWaitsForMoreEvidenceThanTheLast() {
    learn(10, 1000, 3 * SECOND);
    assertTrue(verdict(members, even).isPresent());
    learn(1, 1000, 3 * SECOND);
    assertFalse(verdict(members, even).isPresent());
    learn(1, 1000, 3 * SECOND);
    assertTrue(verdict(members, even).isPresent());
  }

  @Test
  void theSlowestNodeKeepsAPartition() {
    learn(10, 1000, 100 * SECOND);
    List<Member> rated = verdict(members, even).orElseThrow();
    assertEquals(1, ownedByOdd(Placement.balanced(even, rated)));
  }

  @Test
  void aNodeIsNotBlamedForHavingMoreWork() {
    learn(10, 5000, 5 * SECOND);
    assertEquals(Optional.empty(), verdict(members, even));
  }

  @Test
  void oneBadStageMovesNothing() {
    learn(1, 1000, 2 * SECOND);
    assertEquals(Optional.empty(), verdict(members, even));
  }

  @Test
  void aShortStageTeachesNothing() {
    assertFalse(speeds.learn(List.of(new NodeLoad(Members.id(0), 10, 0, 1000, 0)), members));
  }

  /** The odd node works as given, and each of the others takes a second for 1,000 rows. */
  private void learn(int stages, long rows, long nanos) {
    List<NodeLoad> loads =
        IntStream.range(0, members.size())
            .mapToObj(n ->
                new NodeLoad(
                    Members.id(n), n == ODD ? rows : 1000, 0, n == ODD ? nanos : SECOND, 0))
            .toList();
    IntStream.range(0, stages).forEach(_ -> assertTrue(speeds.learn(loads, members)));
  }

  private Optional<List<Member>> verdict(List<Member> live, List<ReplicaSet> placement) {
    return speeds.worthActingOn(
        new ClusterView(new Epoch(1, Members.id(0), 1, true), live, placement));
  }

  private static long ownedByOdd(List<ReplicaSet> placement) {
    return placement.stream()
        .filter(replicaSet -> replicaSet.owner().equals(Members.id(ODD)))
        .count();
  }
}
