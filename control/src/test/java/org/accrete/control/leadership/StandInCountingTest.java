package org.accrete.control.leadership;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.accrete.control.message.FileReport;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Epoch;
import org.accrete.control.state.Member;
import org.accrete.control.state.Members;
import org.accrete.control.state.ReplicaSet;
import org.accrete.control.state.TableParts;
import org.accrete.core.storage.DiskUsage;
import org.accrete.core.table.Part;
import org.accrete.storage.manifest.StandInReport;
import org.junit.jupiter.api.Test;

/** Nodes 0 to 7 are two to a rack. Node 0 is the owner, 2 the backup and 4 the cold replica. */
class StandInCountingTest {
  private static final long TABLE = 5;
  private static final Part PART = new Part(TABLE, 0, 0, 1, 100, 0);

  private final Catalogue state = new Catalogue();
  private final ReplicaTracker tracker = new ReplicaTracker(state);
  private final List<Member> members = Members.inRacks(Members.of(8, 1, 1), 2, 3);

  StandInCountingTest() {
    members.forEach(state::put);
    state.put(new Epoch(1, Members.id(0), 1, true));
    state.put(ReplicaSet.of(0, Members.ids(0, 2), List.of()).withCold(Members.ids(4)));
    state.put(new TableParts(TABLE, List.of(PART)));
    for (int node = 0; node < members.size(); node++) {
      report(node, Set.of(), Set.of(), StandInReport.NONE);
    }
  }

  @Test
  void oneStandInCountsForOneReplica() {
    lacks(2);
    fetchesCold(Map.of());
    standsIn(6);
    assertFalse(isAcknowledged());

    standsIn(5);
    assertTrue(isAcknowledged());
  }

  @Test
  void aStandInInAnotherCopysRackDoesNotCount() {
    lacks(2);
    standsIn(1);
    assertFalse(tracker.isSafe(TABLE));

    standsIn(5);
    assertFalse(isAcknowledged());

    standsIn(3);
    assertTrue(isAcknowledged());
  }

  @Test
  void nobodyStandsInForTheOwner() {
    lacks(0);
    standsIn(1);

    assertFalse(isAcknowledged());
  }

  @Test
  void aStandInThatIsBeingDrainedDoesNotCount() {
    fetchesCold(Map.of());
    standsIn(6);
    assertTrue(isAcknowledged());

    state.put(members.get(6).withDraining(true));
    assertFalse(isAcknowledged());
  }

  @Test
  void aStandInsReportOfAnEarlierVersionDoesNotCount() {
    standsIn(6);
    state.put(state.epoch().nextReportVersion());
    report(0, Set.of(), Set.of(), StandInReport.NONE);
    report(2, Set.of(), Set.of(), StandInReport.NONE);
    fetchesCold(Map.of());

    assertFalse(isAcknowledged());
  }

  @Test
  void everyPartThatAReplicaLacksNeedsAStandIn() {
    Part second = new Part(TABLE, 0, 1, 1, 100, 0);
    state.put(new TableParts(TABLE, List.of(PART, second)));
    standsIn(6);
    fetchesCold(Map.of(TABLE, List.of(PART, second)));
    assertFalse(isAcknowledged());

    fetchesCold(Map.of(TABLE, List.of(PART)));
    assertTrue(isAcknowledged());
  }

  private boolean isAcknowledged() {
    return tracker.isSafe(TABLE) && !tracker.isFetchedCold(TABLE, state.epoch().reportVersion());
  }

  private void lacks(int node) {
    report(node, Set.of(TABLE), Set.of(), StandInReport.NONE);
  }

  private void fetchesCold(Map<Long, List<Part>> lacked) {
    report(4, Set.of(), Set.of(TABLE), new StandInReport(List.of(), lacked));
  }

  private void standsIn(int node) {
    report(node, Set.of(), Set.of(), new StandInReport(List.of(PART), Map.of()));
  }

  private void report(int node, Set<Long> lacking, Set<Long> cold, StandInReport standIns) {
    Set<Integer> partial = lacking.isEmpty() && cold.isEmpty() ? Set.of() : Set.of(0);
    tracker.record(
        new FileReport(
            Members.id(node),
            state.epoch().reportVersion(),
            0,
            partial,
            partial,
            lacking,
            cold,
            standIns,
            List.of(),
            List.of(),
            Map.of(),
            DiskUsage.UNLIMITED,
            Map.of()));
  }
}
