package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.RequestReceipt;
import org.accrete.core.query.QueryState;
import org.accrete.core.simulation.SimulationLoad;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.simulation.SnapshotHeader;
import org.accrete.core.simulation.SnapshotList;
import org.accrete.core.storage.DiskUsage;
import org.accrete.core.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class LogRoomTest extends QueryScenario {
  private static final String LARGE = REACH + "// " + "x".repeat(900_000);

  @Test
  void aLargeProgramIsRefusedUnlessTheLogHasRoomForItAndASnapshot() {
    cluster.disk = new DiskUsage(0, 6 << 20, Optional.empty());
    cluster.pass(1000);
    int accepted = 0;
    while (accepted < 10
        && cluster.ask(new LeaderRequest.Submit(ADA, request(LARGE + accepted)), LeaderReply.class)
            instanceof LeaderReply.Queries) {
      accepted++;
    }
    assertTrue(accepted >= 1 && accepted <= 3, accepted + " were accepted");
    assertEquals(
        QueryState.COMPLETE,
        finish(submit(ADA, request(".decl a(x: number) .output a a(1)."))).state());
  }

  @Test
  void snapshotsCanBeDroppedFromFullDisks() {
    List<SnapshotHeader> two =
        List.of(SnapshotHeader.withoutFiles(0, 0.5), SnapshotHeader.withoutFiles(1, 1));
    SimulationRecord run =
        new SimulationRecord("GADGET-4", 1, List.of(), true, Map.of(), two, List.of());
    LoadRequest request =
        new LoadRequest(
            "run",
            "box",
            List.of(LeaderFixture.EDGE),
            false,
            List.of(),
            false,
            Optional.of(new SimulationLoad(run, List.of())),
            Map.of());
    long load =
        cluster.ask(new LeaderRequest.BeginLoad(ADA, request), LeaderReply.Begun.class).load();
    cluster.putBlock(load, 0, 10);
    cluster.ask(new LeaderRequest.CommitLoad(ADA, load, 1), LeaderReply.Datasets.class);
    LeaderRequest drop =
        new LeaderRequest.BeginSnapshotDrop(ADA, "d", "box", SnapshotList.of(List.of(0)));
    cluster.disk = new DiskUsage(48 << 20, 0, Optional.empty(), true);
    cluster.pass(1000);

    LeaderReply reply = cluster.ask(drop, LeaderReply.class);
    ExpectedFailure.of(
        "bugs/snapshots-stay-on-full-disks.md",
        "the disks are full",
        () -> assertTrue(reply instanceof LeaderReply.Begun, reply.toString()));

    cluster.disk = DiskUsage.UNLIMITED;
    cluster.pass(1000);
    cluster.ask(drop, LeaderReply.Begun.class);
  }

  @Test
  void aLogThatHasOnlyItsMarginLeftTakesNothingButDrops() {
    cluster.disk = new DiskUsage(48 << 20, 0, Optional.empty(), true);
    cluster.pass(1000);
    long receipts = cluster.state().count(RequestReceipt.class);
    LoadRequest load = new LoadRequest("more", "sea", List.of(LeaderFixture.EDGE), false);
    for (LeaderRequest work :
        List.of(
            new LeaderRequest.Submit(ADA, request(REACH)),
            new LeaderRequest.BeginLoad(ADA, load))) {
      assertTrue(cluster.refusal(work).message().contains("the disks are full"));
    }
    String status =
        cluster.ask(new LeaderRequest.DescribeCluster(), LeaderReply.Cluster.class).toString();
    assertTrue(status.contains("more than its --disk allows"), "the status has no warning");
    assertEquals(receipts, cluster.state().count(RequestReceipt.class));
    cluster.ask(new LeaderRequest.Drop(ADA, "d", "sky", Optional.empty()), LeaderReply.Done.class);
  }
}
