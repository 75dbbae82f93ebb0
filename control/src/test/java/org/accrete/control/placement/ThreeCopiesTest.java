package org.accrete.control.placement;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.accrete.control.state.Member;
import org.accrete.control.state.Members;
import org.accrete.control.state.ReplicaSet;
import org.accrete.core.env.NodeId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where cold replicas go, and how racks and copysets shape a placement. */
class ThreeCopiesTest {
  @ParameterizedTest
  @CsvSource({
    // nodes, nodes per host, hosts per rack, copies; then the hosts and racks of each partition
    "2, 1, 1, 3, 2, 2",
    "3, 1, 1, 3, 3, 3",
    "5, 1, 5, 3, 3, 1",
    "4, 1, 3, 3, 3, 2",
    "7, 1, 3, 3, 3, 3",
    "18, 2, 3, 3, 3, 3",
    "9, 1, 3, 2, 2, 2",
    "9, 1, 3, 5, 5, 3",
    "60, 1, 30, 3, 3, 2",
    "200, 1, 20, 3, 3, 3"
  })
  void copiesAreOnAsManyHostsAndRacksAsPossible(
      int nodes, int nodesPerHost, int hostsPerRack, int copies, int hosts, int racks) {
    List<Member> members =
        Members.inRacks(Members.of(nodes, nodesPerHost, 2), nodesPerHost * hostsPerRack, copies);
    List<ReplicaSet> placement = fresh(members);

    for (ReplicaSet each : placement) {
      assertEquals(hosts, each.allHolders().size());
      assertEquals(hosts, labels(each.allHolders(), members, Member::host).size());
      assertEquals(racks, labels(each.allHolders(), members, Member::failureDomain).size());
      assertEquals(
          Math.min(2, racks), labels(each.holders(), members, Member::failureDomain).size());
    }
    assertEquals(placement, Placement.balanced(placement, members, new UsualSpeeds()));
  }

  @ParameterizedTest
  @CsvSource({"1, 400", "32, 1200"})
  void on200MachinesCopysetsAreFewAndDisksEven(int workers, int mostCopysets) {
    List<Member> members = Members.inRacks(Members.of(200, 1, workers), 20, 3);
    List<ReplicaSet> placement = fresh(members);
    List<Member> rest = members.subList(0, 199);

    assertTrue(copysets(placement) <= mostCopysets, copysets(placement) + " copysets");
    assertTrue(
        copysets(Placement.balanced(repaired(placement, rest), rest, new UsualSpeeds()))
            <= mostCopysets);
    Map<NodeId, Long> held =
        placement.stream()
            .flatMap(each -> each.allHolders().stream())
            .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    assertTrue(Collections.max(held.values()) <= 3 * placement.size() / 197 + 2, held::toString);
  }

  @Test
  void afterTheLossOfARackEverySurvivorKeepsItsCopy() {
    List<Member> members = Members.inRacks(Members.of(9, 1, 1), 3, 3);
    List<Member> rest = members.subList(3, 9);
    List<ReplicaSet> before = fresh(members);

    for (ReplicaSet after : repaired(before, rest)) {
      List<NodeId> survivors = before.get(after.partition()).allHolders();
      survivors.removeAll(Members.ids(0, 1, 2));
      assertTrue(after.allHolders().containsAll(survivors));
      assertEquals(3, after.allHolders().size());
      assertEquals(2, labels(after.holders(), rest, Member::failureDomain).size());
    }
  }

  @Test
  void theColdReplicaTakesOverFromALostOwnerAndBackup() {
    List<Member> members = Members.of(5, 1, 1);
    ReplicaSet before = fresh(members).getFirst();
    List<Member> rest =
        members.stream().filter(member -> !before.holders().contains(member.id())).toList();

    assertEquals(before.cold().getFirst(), repaired(fresh(members), rest).getFirst().owner());
  }

  @Test
  void racksThatAreNamedLaterAreUsed() {
    List<Member> members = Members.inRacks(Members.of(9, 1, 1), 3, 3);
    List<ReplicaSet> repaired = repaired(fresh(Members.of(9, 1, 1)), members);

    for (List<ReplicaSet> placement :
        List.of(repaired, Placement.balanced(repaired, members, new UsualSpeeds()))) {
      for (ReplicaSet each : placement) {
        assertEquals(
            2, labels(each.holders().subList(0, 2), members, Member::failureDomain).size());
        assertEquals(3, labels(each.allHolders(), members, Member::failureDomain).size());
      }
    }
  }

  @Test
  void aDrainingNodeIsNoColdReplicaAndAnAddedOneIs() {
    List<Member> members = new ArrayList<>(Members.of(6, 1, 2));
    List<ReplicaSet> before = fresh(members.subList(0, 5));
    members.set(0, members.getFirst().withDraining(true));
    List<NodeId> cold =
        Placement.balanced(before, members, new UsualSpeeds()).stream()
            .flatMap(each -> each.cold().stream())
            .toList();

    assertEquals(before.size(), cold.size());
    assertFalse(cold.contains(Members.id(0)));
    assertTrue(cold.contains(Members.id(5)));
  }

  private static long copysets(List<ReplicaSet> placement) {
    return placement.stream().map(each -> Set.copyOf(each.allHolders())).distinct().count();
  }

  private static Set<String> labels(
      List<NodeId> nodes, List<Member> members, Function<Member, String> label) {
    return members.stream()
        .filter(member -> nodes.contains(member.id()))
        .map(label)
        .collect(Collectors.toSet());
  }

  private static List<ReplicaSet> fresh(List<Member> members) {
    return Placement.fresh(Placement.partitionsFor(members), members);
  }

  private static List<ReplicaSet> repaired(List<ReplicaSet> placement, List<Member> live) {
    return Placement.repaired(placement, live, Set.of(), (_, _) -> true);
  }
}
