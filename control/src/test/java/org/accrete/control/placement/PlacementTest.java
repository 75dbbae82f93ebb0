package org.accrete.control.placement;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.accrete.base.world.NodeId;
import org.accrete.control.state.Member;
import org.accrete.control.state.Members;
import org.accrete.control.state.Roster;
import org.accrete.control.state.Seats;
import org.junit.jupiter.api.Test;

class PlacementTest {
  @Test
  void copiesAreOnDifferentHosts() {
    List<Member> members = Members.of(12, 4, 2);
    for (Seats seats : fresh(members)) {
      assertEquals(2, seats.holders().size());
      assertEquals(2, roster(members).hosts(seats.holders().stream()));
    }
  }

  @Test
  void oneHostStillKeepsASecondCopyInAnotherProcess() {
    fresh(Members.of(3, 3, 1))
        .forEach(seats -> assertEquals(2, Set.copyOf(seats.holders()).size()));
    fresh(Members.of(1, 1, 4)).forEach(seats -> assertEquals(List.of(), seats.followers()));
  }

  @Test
  void inASmallClusterAnyLossLeavesEveryWorkerAnEqualShare() {
    for (int nodes = 2; nodes <= 8; nodes++) {
      for (int workers = 1; workers <= 4; workers++) {
        List<Member> members = Members.of(nodes, 1, workers);
        List<Seats> placement = fresh(members);
        for (Member lost : members) {
          List<Member> rest = members.stream().filter(member -> !member.equals(lost)).toList();
          List<Seats> repaired = repaired(placement, rest);
          assertEquals(
              placement.size(), Placement.busiestWorker(repaired, rest) * workers * (nodes - 1));
        }
      }
    }
  }

  @Test
  void inALargeClusterALostHostCostsNoSurvivorMoreThanOnePartition() {
    List<Member> members = Members.of(1000, 25, 1);
    List<Member> rest = members.subList(25, 1000);
    assertEquals(3, Placement.busiestWorker(fresh(members), members));
    assertEquals(4, Placement.busiestWorker(repaired(fresh(members), rest), rest));
  }

  @Test
  void aLossMovesOnlyTheLostSeatsAndTheBackupTakesOver() {
    List<Member> members = Members.of(6, 2, 2);
    List<Member> rest = members.subList(1, 6);
    NodeId lost = members.getFirst().id();
    List<Seats> before = fresh(members);
    for (Seats after : repaired(before, rest)) {
      List<NodeId> survivors = before.get(after.partition()).holders();
      survivors.remove(lost);
      assertEquals(survivors, after.holders().subList(0, survivors.size()));
      assertEquals(2, roster(rest).hosts(after.holders().stream()));
    }
  }

  @Test
  void aRestartedOwnerChangesPlacesWithItsBackup() {
    List<Member> members = Members.of(3, 1, 1);
    Seats before = fresh(members).getFirst();
    Seats after =
        Placement.repaired(fresh(members), members, Set.of(before.owner()), (_, _) -> true)
            .getFirst();
    assertEquals(before.holders().reversed(), after.holders());
  }

  @Test
  void aFollowerWithAllThePartsIsPreferredAsOwner() {
    List<Member> members = Members.of(3, 1, 1);
    List<NodeId> ids = members.stream().map(Member::id).toList();
    List<Seats> repaired =
        Placement.repaired(
            List.of(Seats.of(0, ids, List.of())),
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
      assertEquals(fresh(members), Placement.balanced(fresh(members), members));
    }
  }

  @Test
  void anAddedNodeTakesItsShareAndNoOtherOwnerChanges() {
    List<Member> members = Members.of(6, 1, 2);
    List<Seats> before = Placement.fresh(60, members.subList(0, 5));
    List<Seats> changed =
        Placement.balanced(before, members).stream()
            .filter(seats -> !seats.owner().equals(before.get(seats.partition()).owner()))
            .toList();
    assertEquals(10, changed.size());
    changed.forEach(seats -> assertEquals(members.getLast().id(), seats.owner()));
  }

  @Test
  void anAddedNodeTakesAboutItsShareOfBackupsToo() {
    List<Member> members = Members.of(8, 2, 1);
    List<NodeId> last = List.of(members.getLast().id());
    List<Seats> after = Placement.balanced(Placement.fresh(56, members.subList(0, 7)), members);
    long backed = after.stream().filter(seats -> seats.followers().equals(last)).count();
    assertTrue(Math.abs(backed - 7) <= 2, "it backs " + backed);
  }

  @Test
  void aReturningNodeIsSeatedWhereItStillHasFiles() {
    List<Member> members = Members.of(16, 1, 2);
    NodeId back = members.getFirst().id();
    List<Seats> before = fresh(members);
    List<Seats> after = Placement.balanced(repaired(before, members.subList(1, 16)), members);
    assertEquals(6, after.stream().filter(seats -> seats.owner().equals(back)).count());
    for (Seats seats : after) {
      assertEquals(
          before.get(seats.partition()).holders().contains(back), seats.holders().contains(back));
    }
  }

  @Test
  void aDrainingNodeIsLeftWithNothing() {
    List<Member> members = new ArrayList<>(Members.of(4, 1, 2));
    List<Seats> before = fresh(members);
    members.set(0, new Member(members.getFirst().identity(), true, true));
    for (Seats seats : Placement.balanced(before, members)) {
      assertFalse(seats.holders().contains(members.getFirst().id()));
      assertEquals(2, roster(members).hosts(seats.holders().stream()));
    }
  }

  @Test
  void sharesFollowTheNumberOfWorkers() {
    List<Member> members = List.of(Members.of(2, 1, 6).getFirst(), Members.of(2, 1, 2).getLast());
    assertEquals(3, Placement.busiestWorker(Placement.fresh(24, members), members));
  }

  @Test
  void amongManyNodesACoordinatorWithOneWorkerHasOnlyATokenShare() {
    for (int nodes : List.of(20, 24, 200, 1000)) {
      List<Member> members = Members.of(nodes, 1, 1);
      List<Seats> fresh = fresh(members);
      List<Seats> returned =
          Placement.balanced(repaired(fresh, members.subList(1, nodes)), members);
      for (List<Seats> placement : List.of(fresh, returned)) {
        for (NodeId node : Members.ids(0, 1, 2)) {
          assertEquals(1, placement.stream().filter(seats -> seats.owner().equals(node)).count());
          assertTrue(placement.stream().noneMatch(seats -> seats.followers().contains(node)));
        }
        assertEquals(
            (fresh.size() - 3.0) / (nodes - 3), Placement.busiestWorker(placement, members));
      }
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
    List<Seats> now = repaired(fresh(members), members.subList(0, nodes - returning));
    return Placement.isWorthAnEpoch(now, Placement.balanced(now, members), members);
  }

  private static List<Seats> fresh(List<Member> members) {
    return Placement.fresh(Placement.partitionsFor(members), members);
  }

  private static List<Seats> repaired(List<Seats> placement, List<Member> live) {
    return Placement.repaired(placement, live, Set.of(), (_, _) -> true);
  }

  private static Roster roster(List<Member> members) {
    return Members.roster(members);
  }
}
