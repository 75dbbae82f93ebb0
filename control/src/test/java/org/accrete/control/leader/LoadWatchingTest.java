package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.accrete.control.leader.LeaderFixture.BOB;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.accrete.control.api.LoadPhase;
import org.accrete.control.api.LoadRecovery;
import org.accrete.control.api.LoadStatus;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.HeldBlocks;
import org.accrete.control.state.LoadHistory;
import org.accrete.control.state.LoadedBlock;
import org.accrete.control.state.Members;
import org.accrete.control.state.PassEntry;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;
import org.accrete.core.time.Phase;
import org.accrete.runtime.port.PassStatus;
import org.accrete.runtime.port.PassTask;
import org.junit.jupiter.api.Test;

/** What the leader tells others of a load. */
class LoadWatchingTest {
  private final LeaderFixture cluster = new LeaderFixture();

  @Test
  void anotherAnalystSeesEachPhaseAndItsTimesOutliveTheLeader() {
    cluster.clusters = false;
    long load = cluster.beginLoad("sky", false);
    cluster.putBlock(load, 0, 100);
    assertEquals(List.of(LoadPhase.STORING, Optional.empty(), 100L), summary(load));
    noteStored(load, 0.5);
    noteStored(load, 0.25);
    assertEquals(List.of(LoadPhase.STORING, Optional.of(0.5), 100L), summary(load));
    cluster.putBlock(load, 1, 11);
    cluster.pass(3_000);

    var _ = cluster.send(new LeaderRequest.CloseLoad(ADA, load, 2));
    PassStatus.Made part = new PassStatus.Made(task(3), List.of(), Statistics.EMPTY);
    cluster.reportPasses(
        Members.id(0), new PassStatus(List.of(), List.of(part), List.of(), List.of()));
    assertEquals(List.of(LoadPhase.CLUSTERING, Optional.of(0.25), 111L), summary(load));
    Phase storing = status(load).times().phases().getFirst();
    cluster.replaceLeader();
    cluster.pass(5_000);

    cluster.clusters = true;
    cluster.pass(1_000);
    assertEquals(List.of(LoadPhase.COPYING, Optional.empty(), 111L), summary(load));
    cluster.ask(new LeaderRequest.CommitLoad(ADA, load, 2), LeaderReply.Datasets.class);
    List<Phase> phases = status(load).times().phases();
    assertEquals(storing, phases.getFirst());
    assertEquals(
        List.of("storing blocks 3", "clustering 5", "copying 1"),
        phases.stream().map(each -> each.title() + " " + each.millis() / 1000).toList());

    cluster.replaceLeader();
    cluster.pass(60_000);
    assertEquals(List.of(LoadPhase.COMMITTED, Optional.empty(), 111L), summary(load));
    assertEquals(phases, status(load).times().phases());
    assertTrue(status(load).times().ageMillis() > 69_000);
  }

  @Test
  void onlyItsOwnerSaysHowFarALoadIs() {
    long load = cluster.beginLoad("sky", false);
    assertEquals(
        Refusal.Kind.FORBIDDEN, cluster.refusal(new LeaderRequest.NoteStored(BOB, load, 1)).kind());
    for (double bad : List.of(-0.1, 1.1, Double.NaN)) {
      String refusal = cluster.refusal(new LeaderRequest.NoteStored(ADA, load, bad)).message();
      assertEquals("a load's progress must be a number from 0 to 1", refusal);
    }
    assertEquals(Optional.empty(), status(load).done());
  }

  @Test
  void anAbandonedLoadSaysSoAndExpiresThoughItIsWatched() {
    long load = cluster.beginLoad("sky", false);
    assertEquals(Optional.empty(), status(load).reason());
    cluster.pass(14 * 60_000);
    assertEquals(
        Optional.of("its client has been silent for 14 min, and after 15 the load is given up"),
        status(load).reason());
    assertEquals(List.of(load), listed(Optional.empty()));
    cluster.pass(2 * 60_000);
    assertEquals(List.of(), listed(Optional.empty()));
    assertEquals(0, cluster.state().count(LoadHistory.class));
  }

  @Test
  void aLostNodeIsARecoveryOfTheRunningLoadsAlone() {
    cluster.load("earlier", 10);
    long load = cluster.beginLoad("sky", false);
    cluster.pass(2_000);
    cluster.kill(3);
    cluster.pass(2_000);
    List<LoadRecovery> recoveries = status(load).recoveries();
    assertEquals(1, recoveries.size());
    assertTrue(recoveries.getFirst().cause().contains(Members.id(3).address()));
    assertEquals(2, recoveries.getFirst().atMillis() / 1000);
    assertEquals(List.of(), status(listed(Optional.of("earlier")).getFirst()).recoveries());
  }

  @Test
  void aNodeThatLagsIsNamedOnceAndItsBlocksAreCountedWhenTheyAreMadeAgain() {
    cluster.clusters = false;
    long load = cluster.beginStagedLoad("sky");
    cluster.putBlock(load, 0, 10);
    var _ = cluster.send(new LeaderRequest.CloseLoad(ADA, load, 1));
    NodeId holder = cluster.state().all(HeldBlocks.class).getFirst().node();
    complain(Set.of(holder), 4);
    assertEquals(0, status(load).remadeBlocks());
    cluster.putBlock(load, 0, 10);
    cluster.clusters = true;
    cluster.pass(1_000);
    cluster.ask(new LeaderRequest.CommitLoad(ADA, load, 1), LeaderReply.Datasets.class);
    assertEquals(
        List.of("node " + holder + " lagged, so its blocks were asked for again"),
        status(load).recoveries().stream().map(LoadRecovery::cause).toList());
    assertEquals(1, status(load).remadeBlocks());
  }

  @Test
  void aLargePassIsPatientWithALaggingNodeOnlyAtFirstAndItsVerdictStands() {
    cluster.clusters = false;
    long load = cluster.beginStagedLoad("sky");
    int workers =
        cluster.state().view().live().stream().mapToInt(each -> each.identity().workers()).sum();
    // All take 16 s to make, so the patience is 2 s and the verdict stands for 8.
    long rows = 3_000L * workers * 250;
    for (int block = 0; block < 64; block++) {
      var placement = assertInstanceOf(LeaderReply.BlockPlacement.class, place(load, block, rows));
      Part part = new Part(load, placement.partition(), block, rows, 100, 0);
      List<NodeId> holder = List.of(Members.id(block == 7 ? 0 : 1));
      cluster.record(load, new LoadedBlock(part, Statistics.counted(rows), holder), placement);
    }
    var _ = cluster.send(new LeaderRequest.CloseLoad(ADA, load, 64));

    complain(Set.of(Members.id(0)), 8);
    assertInstanceOf(LeaderReply.Done.class, place(load, 7, rows));
    complain(Set.of(Members.id(0)), 8);
    complain(Set.of(), 20);
    assertInstanceOf(LeaderReply.BlockPlacement.class, place(load, 7, rows));
    assertInstanceOf(LeaderReply.Done.class, place(load, 8, rows));
    complain(Set.of(), 40);
    assertInstanceOf(LeaderReply.Done.class, place(load, 7, rows));
    complain(Set.of(Members.id(0)), 4);
    assertInstanceOf(LeaderReply.BlockPlacement.class, place(load, 7, rows));
  }

  /** A load on the nodes spreads its blocks' numbers over all the ints. */
  @Test
  void askingAgainForABlockWithAHighNumberTakesLittleMemory() {
    int block = 1 << 29;
    cluster.clusters = false;
    long load = cluster.beginStagedLoad("sky");
    cluster.putBlock(load, block, 10);
    var _ = cluster.send(new LeaderRequest.CloseLoad(ADA, load, 1));
    NodeId holder = cluster.state().all(HeldBlocks.class).getFirst().node();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long before = threads.getCurrentThreadAllocatedBytes();
    complain(Set.of(holder), 4);
    long bytes = threads.getCurrentThreadAllocatedBytes() - before;
    assertInstanceOf(LeaderReply.BlockPlacement.class, place(load, block, 10));
    assertTrue(bytes < block / Byte.SIZE, bytes + " bytes were allocated");
  }

  private LeaderReply place(long load, int block, long rows) {
    return cluster.ask(
        new LeaderRequest.PlaceBlock(
            ADA, load, cluster.loaded.relation(), block, cluster.loaded.types(), rows),
        LeaderReply.class);
  }

  /** Three makers report so many times each, which takes 150 ms a time. */
  private void complain(Set<NodeId> late, int times) {
    for (int report = 0; report < 3 * times; report++) {
      int node = 1 + report % 3;
      var pulling = new PassStatus.Attempt(task(node), PassStatus.Step.PULLING, 0, late);
      cluster.reportPasses(
          Members.id(node), new PassStatus(List.of(pulling), List.of(), List.of(), List.of()));
    }
  }

  @Test
  void theListHasEveryRunningLoadAndTheFiftyThatWereCommittedLast() {
    long running = cluster.beginLoad("open", false);
    long slow = cluster.beginLoad("slow", false);
    IntStream.range(0, 52).forEach(number -> cluster.load("d" + number, 1));
    cluster.ask(new LeaderRequest.CommitLoad(ADA, slow, 0), LeaderReply.Datasets.class);
    List<Long> all = listed(Optional.empty());
    assertEquals(51, all.size());
    assertEquals(List.of(running, slow, listed(Optional.of("d3")).getFirst()), all.subList(0, 3));
  }

  private PassTask task(int partition) {
    return new PassTask(cluster.state().all(PassEntry.class).getFirst().table(), partition, 0);
  }

  private void noteStored(long load, double done) {
    cluster.ask(new LeaderRequest.NoteStored(ADA, load, done), LeaderReply.Done.class);
  }

  private List<?> summary(long load) {
    LoadStatus status = status(load);
    return List.of(status.phase(), status.done(), status.rows());
  }

  private LoadStatus status(long load) {
    return cluster.ask(new LeaderRequest.FindLoad(BOB, load), LeaderReply.Load.class).status();
  }

  private List<Long> listed(Optional<String> dataset) {
    var request = new LeaderRequest.ListLoads(dataset, -1, 1 << 20);
    return cluster.ask(request, LeaderReply.Loads.class).statuses().stream()
        .map(LoadStatus::id)
        .toList();
  }
}
