package org.accrete.control.placement;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Member;
import org.accrete.control.state.Members;
import org.accrete.control.state.ReplicaSet;
import org.accrete.core.env.NodeId;
import org.accrete.runtime.port.TakeoverCost;
import org.junit.jupiter.api.Test;

class PlacementTest {
  @Test
  void copiesAreOnDifferentHosts() {
    List<Member> members = Members.of(12, 4, 2);
    for (ReplicaSet replicaSet : fresh(members)) {
      assertEquals(2, replicaSet.holders().size());
      assertEquals(2, view(members).hosts(replicaSet.holders().stream()));
    }
  }

  @Test
  void oneHostStillKeepsASecondCopyInAnotherProcess() {
    fresh(Members.of(3, 3, 1))
        .forEach(replicaSet -> assertEquals(2, Set.copyOf(replicaSet.holders()).size()));
    fresh(Members.of(1, 1, 4)).forEach(replicaSet -> assertEquals(List.of(), replicaSet.backups()));
  }

  @Test
  void inASmallClusterAnyLossLeavesEveryWorkerAnEqualShare() {
    for (int nodes = 2; nodes <= 8; nodes++) {
      for (int workers = 1; workers <= 4; workers++) {
        List<Member> members = Members.of(nodes, 1, workers);
        List<ReplicaSet> placement = fresh(members);
        for (Member lost : members) {
          List<Member> rest = members.stream().filter(member -> !member.equals(lost)).toList();
          List<ReplicaSet> repaired = repaired(placement, rest);
          assertEquals(
              placement.size(), Placement.busiestWorker(repaired, rest) * workers * (nodes - 1));
        }
      }
    }
  }

  @Test
  void aLostHostIsSharedAmongTheWorkersOfOtherHosts() {
    List<Member> eightHosts = Members.of(8, 1, 2);
    assertEquals(new TakeoverCost(16, 1.0 / 7, 0), Takeovers.costOf(fresh(eightHosts), eightHosts));

    List<Member> twoHosts = Members.of(8, 4, 2);
    assertEquals(TakeoverCost.UNSHARED, Takeovers.costOf(fresh(twoHosts), twoHosts));
  }

  @Test
  void inALargeClusterALostHostCostsNoSurvivorMoreThanOnePartition() {
    List<Member> members = Members.of(1000, 25, 1);
    List<Member> rest = members.subList(25, 1000);
    assertEquals(3, Placement.busiestWorker(fresh(members), members));
    assertEquals(4, Placement.busiestWorker(repaired(fresh(members), rest), rest));
  }

  @Test
  void aLossMovesOnlyTheLostReplicasAndTheBackupTakesOver() {
    List<Member> members = Members.of(6, 2, 2);
    List<Member> rest = members.subList(1, 6);
    NodeId lost = members.getFirst().id();
    List<ReplicaSet> before = fresh(members);
    for (ReplicaSet after : repaired(before, rest)) {
      List<NodeId> survivors = before.get(after.partition()).holders();
      survivors.remove(lost);
      assertEquals(survivors, after.holders().subList(0, survivors.size()));
      assertEquals(2, view(rest).hosts(after.holders().stream()));
    }
  }

  @Test
  void aRestartedOwnerChangesPlacesWithItsBackup() {
    List<Member> members = Members.of(3, 1, 1);
    ReplicaSet before = fresh(members).getFirst();
    ReplicaSet after =
        Placement.repaired(fresh(members), members, Set.of(before.owner()), (_, _) -> true)
            .getFirst();
    assertEquals(before.holders().reversed(), after.holders());
  }

  @Test
  void aBackupWithAllThePartsIsPreferredAsOwner() {
    List<Member> members = Members.of(3, 1, 1);
    List<NodeId> ids = members.stream().map(Member::id).toList();
    List<ReplicaSet> repaired =
        Placement.repaired(
            List.of(ReplicaSet.of(0, ids, List.of())),
            members.subList(1, 3),
            Set.of(),
            (node, _) -> node.equals(ids.get(2)));
    assertEquals(ids.get(2), repaired.getFirst().owner());
  }

  @Test
  void anEvenPlacementIsLeftAlone() {
    for (List<Member> members :
        List.of(
            Members.of(1, 1, 2), Members.of(4, 1, 4), Members.of(7, 3, 1), Members.of(200, 1, 2))) {
      assertEquals(fresh(members), Placement.balanced(fresh(members), members, new UsualSpeeds()));
    }
  }

  @Test
  void anAddedNodeTakesItsShareAndNoOtherOwnerChanges() {
    List<Member> members = Members.of(6, 1, 2);
    List<ReplicaSet> before = Placement.fresh(60, members.subList(0, 5));
    List<ReplicaSet> changed =
        Placement.balanced(before, members, new UsualSpeeds()).stream()
            .filter(replicaSet ->
                !replicaSet.owner().equals(before.get(replicaSet.partition()).owner()))
            .toList();
    assertEquals(10, changed.size());
    changed.forEach(replicaSet -> assertEquals(members.getLast().id(), replicaSet.owner()));
  }

  @Test
  void anAddedNodeTakesAboutItsShareOfBackupsToo() {
    List<Member> members = Members.of(8, 2, 1);
    List<NodeId> last = List.of(members.getLast().id());
    List<ReplicaSet> after =
        Placement.balanced(Placement.fresh(56, members.subList(0, 7)), members, new UsualSpeeds());
    long backed = after.stream().filter(replicaSet -> replicaSet.backups().equals(last)).count();
    assertTrue(Math.abs(backed - 7) <= 2, "it backs " + backed);
  }

  @Test
  void aReturningNodeIsPlacedWhereItStillHasFiles() {
    List<Member> members = Members.of(16, 1, 2);
    NodeId back = members.getFirst().id();
    List<ReplicaSet> before = fresh(members);
    List<ReplicaSet> after =
        Placement.balanced(repaired(before, members.subList(1, 16)), members, new UsualSpeeds());
    assertEquals(6, after.stream().filter(replicaSet -> replicaSet.owner().equals(back)).count());
    for (ReplicaSet replicaSet : after) {
      assertEquals(
          before.get(replicaSet.partition()).holders().contains(back),
          replicaSet.holders().contains(back));
    }
  }

  @Test
  void aDrainingNodeIsLeftWithNothing() {
    List<Member> members = new ArrayList<>(Members.of(4, 1, 2));
    List<ReplicaSet> before = fresh(members);
    members.set(0, members.getFirst().withDraining(true));
    for (ReplicaSet replicaSet : Placement.balanced(before, members, new UsualSpeeds())) {
      assertFalse(replicaSet.holders().contains(members.getFirst().id()));
      assertEquals(2, view(members).hosts(replicaSet.holders().stream()));
    }
  }

  @Test
  void sharesFollowTheNumberOfWorkers() {
    List<Member> members = List.of(Members.of(2, 1, 6).getFirst(), Members.of(2, 1, 2).getLast());
    assertEquals(3, Placement.busiestWorker(Placement.fresh(24, members), members));
  }

  @Test
  void amongManyNodesACoordinatorWithOneWorkerHoldsNothing() {
    for (int nodes : List.of(20, 24, 200, 1000)) {
      List<Member> members = Members.of(nodes, 1, 1);
      List<ReplicaSet> fresh = fresh(members);
      List<ReplicaSet> returned =
          Placement.balanced(
              repaired(fresh, members.subList(1, nodes)), members, new UsualSpeeds());
      for (List<ReplicaSet> placement : List.of(fresh, returned)) {
        for (NodeId node : Members.ids(0, 1, 2)) {
          assertTrue(
              placement.stream().noneMatch(replicaSet -> replicaSet.allHolders().contains(node)));
        }
        assertEquals(fresh.size() / (nodes - 3.0), Placement.busiestWorker(placement, members));
      }
    }
  }

  @Test
  void amongAHundredNodesSoDoesOneWithTwoAndNoOtherNodeGetsMore() {
    for (int nodes : List.of(99, 100, 200)) {
      List<Member> members = Members.of(nodes, 1, 2);
      List<ReplicaSet> placement = fresh(members);
      NodeId coordinator = Members.id(0);
      assertEquals(
          nodes < 100 ? 6 : 0,
          placement.stream().filter(each -> each.owner().equals(coordinator)).count());
      assertEquals(3, Placement.busiestWorker(placement, members));
      assertEquals(6 * (nodes < 100 ? nodes : nodes - 3), placement.size());
    }
  }

  @Test
  void aClusterThatGrowsTakesItsCoordinatorsPartitionsAway() {
    List<Member> members = Members.of(100, 1, 2);
    List<ReplicaSet> grown =
        Placement.balanced(fresh(members.subList(0, 90)), members, new UsualSpeeds());
    for (NodeId node : Members.ids(0, 1, 2)) {
      assertTrue(grown.stream().noneMatch(each -> each.allHolders().contains(node)));
    }
  }

  @Test
  void oneReturningNodeIsWorthAnEpochOnlyAmongFew() {
    assertTrue(isWorthAnEpoch(8, 1));
    assertFalse(isWorthAnEpoch(24, 1));
    assertTrue(isWorthAnEpoch(24, 8));
  }

  private static boolean isWorthAnEpoch(int nodes, int returning) {
    List<Member> members = Members.of(nodes, 1, 1);
    List<ReplicaSet> now = repaired(fresh(members), members.subList(0, nodes - returning));
    return Placement.isWorthAnEpoch(
        now, Placement.balanced(now, members, new UsualSpeeds()), members);
  }

  private static List<ReplicaSet> fresh(List<Member> members) {
    return Placement.fresh(Placement.partitionsFor(members), members);
  }

  private static List<ReplicaSet> repaired(List<ReplicaSet> placement, List<Member> live) {
    return Placement.repaired(placement, live, Set.of(), (_, _) -> true);
  }

  private static ClusterView view(List<Member> members) {
    return Members.view(members);
  }
}
