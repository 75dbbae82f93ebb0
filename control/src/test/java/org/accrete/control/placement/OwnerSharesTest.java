package org.accrete.control.placement;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.accrete.control.state.Member;
import org.accrete.control.state.Members;
import org.accrete.control.state.ReplicaSet;
import org.junit.jupiter.api.Test;

class OwnerSharesTest {
  private final UsualSpeeds speeds = new UsualSpeeds();

  // The three coordinators would have no share.
  private List<Member> live = new ArrayList<>(Members.of(203, 1, 2).subList(3, 203));
  private List<ReplicaSet> placement = Placement.fresh(1200, live);

  @Test
  void asLossesAddUpSlowNodesGetNoMoreAndTheSlowestGetFewer() {
    List<Member> slow = List.copyOf(live.subList(0, 30));
    List<Member> slowest = List.copyOf(live.subList(30, 35));
    see(slow, 1.15, 20);
    see(slowest, 1.5, 20);
    for (int loss = 0; loss < 12; loss++) {
      live.remove(40 + 11 * loss);
      placement = balanced(repaired());
      slow.forEach(node -> assertEquals(6, owned(node)));
      slowest.forEach(node -> assertEquals(4, owned(node)));
      assertEquals(7, live.stream().mapToLong(this::owned).max().orElseThrow());
      assertEquals(owners(placement), owners(balanced(placement)));
    }
  }

  @Test
  void aSlowNodesPartitionsGoToTheirBackups() {
    Member slow = live.get(100);
    see(List.of(slow), 1.5, 20);
    live.removeFirst();
    List<ReplicaSet> before = repaired();
    List<ReplicaSet> moved =
        balanced(before).stream()
            .filter(each -> !each.owner().equals(before.get(each.partition()).owner()))
            .toList();
    assertEquals(2, moved.size());
    moved.forEach(each ->
        assertEquals(List.of(slow.id(), each.owner()), before.get(each.partition()).holders()));
  }

  @Test
  void speedsMoveNothingWhileThePartitionsDivideEvenly() {
    see(live.subList(0, 5), 3, 20);
    assertEquals(owners(placement), owners(balanced(placement)));
  }

  @Test
  void briefSlownessAndWhatIsLongPastCountForNothing() {
    see(live.subList(0, 5), 3, 9);
    see(live.subList(5, 10), 1.5, 120);
    see(live.subList(5, 10), 1, 200);
    live.removeLast();
    assertEquals(Placement.balanced(repaired(), live, new UsualSpeeds()), balanced(repaired()));
  }

  @Test
  void noSpeedsGiveAnyWorkerMoreThanEqualMachinesWould() {
    Random random = new Random(1);
    for (int round = 0; round < 40; round++) {
      live = new ArrayList<>();
      int nodes = random.nextInt(24, 50);
      for (int node = 3; node < nodes; node++) {
        live.add(Members.of(nodes, 1, random.nextInt(1, 2 + round % 4)).get(node));
        see(List.of(live.getLast()), Math.exp(random.nextGaussian()), 120);
      }
      placement = Placement.fresh(random.nextInt(10, 400), live);
      live.removeLast();
      placement = repaired();
      double most =
          Placement.busiestWorker(Placement.balanced(placement, live, new UsualSpeeds()), live);
      assertTrue(Placement.busiestWorker(balanced(placement), live) <= most, "round " + round);
    }
  }

  private void see(List<Member> nodes, double slowness, int looks) {
    for (int look = 0; look < looks; look++) {
      nodes.forEach(node -> speeds.add(node.id(), slowness));
    }
  }

  private List<ReplicaSet> repaired() {
    return Placement.repaired(placement, live, Set.of(), (_, _) -> true);
  }

  private List<ReplicaSet> balanced(List<ReplicaSet> from) {
    return Placement.balanced(from, live, speeds);
  }

  private long owned(Member node) {
    return owners(placement).stream().filter(node.id()::equals).count();
  }

  private static List<?> owners(List<ReplicaSet> replicas) {
    return replicas.stream().map(ReplicaSet::owner).toList();
  }
}
