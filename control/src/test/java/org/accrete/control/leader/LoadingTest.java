package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.accrete.control.leader.LeaderFixture.BOB;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusteringStatus;
import org.accrete.control.api.DatasetStatus;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.LoadedBlock;
import org.accrete.control.state.Members;
import org.accrete.control.state.NodeIdentity;
import org.accrete.control.state.PassEntry;
import org.accrete.core.columns.Type;
import org.accrete.core.env.NodeId;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.storage.DiskUsage;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;
import org.accrete.runtime.port.PassStatus;
import org.accrete.runtime.port.PassTask;
import org.junit.jupiter.api.Test;

class LoadingTest {
  private final LeaderFixture cluster = new LeaderFixture();

  @Test
  void aBlockSentAgainToANewLeaderCountsOnce() {
    long load = cluster.beginLoad("sky", false);
    cluster.putBlock(load, 7, 100);
    cluster.replaceLeader();
    cluster.putBlock(load, 7, 100);
    cluster.putBlock(load, 900, 11);
    assertEquals(List.of(), datasets());
    assertEquals(111, commit(load, 2).relations().getFirst().rows());
    assertEquals(111, commit(load, 2).relations().getFirst().rows());
  }

  @Test
  void aLoadThatHasLostABlockAndItsClientRunsNoTaskUntilTheClientReturns() {
    cluster.clusters = false;
    long load = cluster.beginStagedLoad("sky");
    cluster.putBlock(load, 0, 10);
    LeaderRequest close = new LeaderRequest.CloseLoad(ADA, load, 1);
    var _ = cluster.send(close);
    cluster.pass(120_000);
    assertEquals(1, tasks());
    Part block = cluster.state().parts(load).getFirst();
    cluster.reportPasses(
        Members.id(0), new PassStatus(List.of(), List.of(), List.of(), List.of(block)));
    for (int poll = 0; poll < 4; poll++) {
      var _ = cluster.deliver(close, Optional.empty());
      cluster.pass(30_000);
    }
    assertEquals(1, tasks());
    cluster.pass(60_000);
    assertEquals(0, tasks());

    cluster.replaceLeader();
    assertAsksAgainFor(0, close);
    cluster.putBlock(load, 0, 10);
    assertEquals(1, tasks());
    cluster.clusters = true;
    cluster.pass(2_000);
    assertEquals(10, commit(load, 1).relations().getFirst().rows());
    assertFalse(cluster.segmentsOf("sky").contains(load));
  }

  @Test
  void norDoesOneWhoseBlocksCannotBeMadeAgain() {
    cluster.clusters = false;
    long load = cluster.beginLoad("sky", false);
    cluster.putBlock(load, 0, 10);
    var _ = cluster.send(new LeaderRequest.CloseLoad(ADA, load, 1));
    cluster.pass(2_000);
    cluster.unavailable.add(load);
    cluster.pass(120_000);
    assertEquals(0, tasks());
  }

  @Test
  void aLoadThatWaitsForEverHoldsUpNoDrain() {
    cluster.clusters = false;
    long load = cluster.beginLoad("sky", false);
    cluster.putBlock(load, 0, 10);
    var _ = cluster.send(new LeaderRequest.CloseLoad(ADA, load, 1));
    cluster.pass(2_000);
    assertTrue(cluster.state().view().holdsAnyPartition(Members.id(3)));
    cluster.ask(
        new LeaderRequest.Drain(Caller.OPERATOR, Members.id(3), true), LeaderReply.Done.class);
    cluster.pass(60_000);
    assertFalse(cluster.state().view().holdsAnyPartition(Members.id(3)));
    assertEquals(1, cluster.state().get(LoadEntry.class, load).passes().size());
  }

  /** How many tasks an idle node is given of those that it owns. */
  private long tasks() {
    PassStatus idle = new PassStatus(List.of(), List.of(), List.of(), List.of());
    return cluster.reportPasses(Members.id(0), idle).start().stream()
        .filter(task ->
            cluster
                .state()
                .view()
                .placement()
                .get(task.task().partition())
                .owner()
                .equals(Members.id(0)))
        .count();
  }

  private void assertAsksAgainFor(int block, LeaderRequest close) {
    var status = cluster.send(close);
    cluster.pass(2_000);
    assertEquals(
        Optional.of(
            new LeaderReply.Clustering(
                new ClusteringStatus(
                    false, Map.of("edge", List.of(block)), Map.of("edge", List.of()), 0))),
        status.get());
  }

  /** Every attempt at one partition fails, until the leader gives the pass up. */
  private void failPass(long load) {
    PassTask task =
        new PassTask(cluster.state().get(LoadEntry.class, load).passes().getFirst(), 0, 0);
    var attempt = new PassStatus.Attempt(task, PassStatus.Step.PULLING, 0, Set.of());
    var failed = new PassStatus.Failed(task, "the disk is full");
    for (int node = 0; node < 3; node++) {
      cluster.reportPasses(
          Members.id(node), new PassStatus(List.of(attempt), List.of(), List.of(), List.of()));
      cluster.reportPasses(
          Members.id(node), new PassStatus(List.of(), List.of(), List.of(failed), List.of()));
    }
  }

  @Test
  void aMissingBlockIsAskedForThoughAnotherWasStoredTwice() {
    cluster.clusters = false;
    long load = cluster.beginStagedLoad("sky");
    var placement =
        cluster.ask(
            new LeaderRequest.PlaceBlock(ADA, load, "edge", 0, cluster.loaded.types(), 10),
            LeaderReply.BlockPlacement.class);
    Part twice = new Part(load, placement.partition(), 0, 10, 100, 0);
    List<NodeId> holders = List.of(Members.id(0), Members.id(1));
    cluster.record(load, new LoadedBlock(twice, Statistics.counted(10), holders), placement);
    cluster.putBlock(load, 1, 10);
    LeaderRequest close = new LeaderRequest.CloseLoad(ADA, load, 2);
    var _ = cluster.send(close);
    List<Part> missing = List.of(cluster.state().parts(load).getLast());
    for (NodeId node : cluster.state().view().liveIds()) {
      cluster.reportPasses(node, new PassStatus(List.of(), List.of(), List.of(), missing));
    }

    assertAsksAgainFor(1, close);
  }

  @Test
  void aBlockIsCheckedIfAHolderRestartedWhileItWasStored() {
    long load = cluster.beginLoad("sky", false);
    List<Type> types = List.of(Type.NUMBER, Type.NUMBER);
    LeaderReply.BlockPlacement placement =
        cluster.ask(
            new LeaderRequest.PlaceBlock(ADA, load, "edge", 0, types, 1),
            LeaderReply.BlockPlacement.class);
    Part part = new Part(placement.table(), placement.partition(), 0, 1, 100, 0);
    List<NodeId> holders =
        cluster.state().view().placement().get(cluster.state().view().partitionOf(part)).holders();
    NodeIdentity was = cluster.state().view().findLive(holders.getLast()).orElseThrow().identity();
    cluster.start(
        new NodeIdentity(was.id(), was.host(), 1, was.memoryBytes(), 99, 99, "data", "", 3, ""));
    cluster.pass(30_000);
    assertTrue(cluster.state().view().isWherePlaced(part, holders));
    cluster.record(load, new LoadedBlock(part, Statistics.counted(1), holders), placement);
    assertEquals(List.of(part), cluster.state().parts(load));
  }

  @Test
  void aTinyUploadStaysInItsOneFile() {
    LoadRequest request = new LoadRequest("tiny", "sky", List.of(LeaderFixture.EDGE), false);
    long load =
        cluster.ask(new LeaderRequest.BeginLoad(ADA, request), LeaderReply.Begun.class).load();
    cluster.putBlock(load, 0, 1024);
    commit(load, 1);
    cluster.pass(10_000);
    assertEquals(List.of(load), cluster.segmentsOf("sky"));
    assertTrue(cluster.state().isIrreplaceable(load));
  }

  /** Nothing clusters such blocks, so the relation would depend on files that have one copy. */
  @Test
  void stagedBlocksWithoutRowsAreNotStored() {
    long load = cluster.beginStagedLoad("sky");
    cluster.putBlock(load, 0, 0);
    commit(load, 1);
    cluster.putBlock(load, 0, 0);
    assertEquals(List.of(), cluster.state().parts(cluster.segmentsOf("sky").getFirst()));
  }

  @Test
  void aLoadWithABlockMissingIsNotCommitted() {
    long load = cluster.beginLoad("sky", false);
    cluster.putBlock(load, 0, 100);
    assertEquals(
        Refusal.Kind.BAD_REQUEST,
        cluster.refusal(new LeaderRequest.CommitLoad(ADA, load, 2)).kind());
    assertEquals(List.of(), datasets());
  }

  @Test
  void blocksSpreadThoughOneNodeTakesThemAll() {
    long load = cluster.beginLoad("sky", false);
    IntStream.range(0, 80).forEach(block -> cluster.putBlock(load, 4 * block, 1));
    int[] blocks = new int[4];
    for (LoadedBlock block : cluster.state().all(LoadedBlock.class)) {
      blocks[cluster.state().view().partitionOf(block.part())]++;
    }
    Arrays.sort(blocks);
    assertEquals("[16, 17, 17, 30]", Arrays.toString(blocks));
  }

  @Test
  void aLoadWhoseClusteringFailsKeepsItsBlocksAndIsClusteredLater() {
    long load = cluster.beginLoad("sky", false);
    cluster.putBlock(load, 0, 100);
    cluster.clusters = false;
    var reply = cluster.send(new LeaderRequest.CommitLoad(ADA, load, 1));
    failPass(load);

    assertInstanceOf(LeaderReply.Datasets.class, reply.get().orElseThrow());
    assertEquals(List.of(load), cluster.segmentsOf("sky"));
    assertTrue(cluster.state().isIrreplaceable(load));
    cluster.clusters = true;
    cluster.pass(1_000);
    assertEquals(List.of("to"), datasets().getFirst().relations().getFirst().layout().key());
  }

  @Test
  void aLoadThatCanBeNeitherClusteredNorCopiedFailsWithoutWaitingAgain() {
    var reply = commitAfterClusteringFails();
    cluster.pass(4_500);

    assertEquals(Refusal.Kind.FAILED, ((LeaderReply.Refused) reply.get().orElseThrow()).kind());
    assertEquals(0, cluster.state().count(LoadEntry.class));
  }

  @Test
  void aLoadKeepsItsBlocksIfItsFailedClusteringLeavesRoomForThem() {
    var reply = commitAfterClusteringFails();
    cluster.pass(3_000);
    cluster.disk = new DiskUsage(1 << 29, 1 << 29, cluster.disk.refusal());
    cluster.pass(3_000);
    cluster.lacking.clear();
    cluster.pass(50);

    assertInstanceOf(LeaderReply.Datasets.class, reply.get().orElseThrow());
  }

  private Supplier<Optional<LeaderReply>> commitAfterClusteringFails() {
    long load = cluster.beginLoad("sky", false);
    cluster.putBlock(load, 0, 100);
    cluster.clusters = false;
    cluster.lacking.add(load);
    cluster.disk = new DiskUsage(1 << 30, 0, Optional.of("the disk is full"));

    var reply = cluster.send(new LeaderRequest.CommitLoad(ADA, load, 1));
    failPass(load);
    return reply;
  }

  @Test
  void aLoadIsAcknowledgedOnlyOnceTwoHostsVouchForIt() {
    long load = cluster.beginLoad("sky", false);
    cluster.putBlock(load, 0, 100);
    cluster.clusters = false;
    var reply = cluster.send(new LeaderRequest.CommitLoad(ADA, load, 1));
    cluster.lacking.add(cluster.state().all(PassEntry.class).getFirst().table());
    cluster.clusters = true;
    cluster.pass(5_000);
    assertEquals(Optional.empty(), reply.get());
    assertEquals(List.of(), datasets());
    cluster.lacking.clear();
    cluster.pass(50);
    assertInstanceOf(LeaderReply.Datasets.class, reply.get().orElseThrow());
  }

  @Test
  void aClusterReducedToOneHostAcknowledgesNothing() {
    long load = cluster.beginLoad("sky", false);
    cluster.putBlock(load, 0, 100);
    List.of(1, 2, 3).forEach(cluster::kill);
    var reply = cluster.send(new LeaderRequest.CommitLoad(ADA, load, 1));
    cluster.pass(30_000);
    assertEquals(
        Refusal.Kind.UNAVAILABLE, ((LeaderReply.Refused) reply.get().orElseThrow()).kind());
  }

  @Test
  void aLoadThatLostABlockFailsAndLeavesNothing() {
    long load = cluster.beginLoad("sky", false);
    cluster.putBlock(load, 0, 100);
    cluster.clusters = false;
    cluster.unavailable.add(load);
    var reply = cluster.send(new LeaderRequest.CommitLoad(ADA, load, 1));
    cluster.pass(30_000);
    assertEquals(Refusal.Kind.FAILED, ((LeaderReply.Refused) reply.get().orElseThrow()).kind());
    assertFalse(cluster.state().hasTable(load));
  }

  @Test
  void anOpenLoadsBlocksAreCopiedAgainAfterALoss() {
    long load = cluster.beginLoad("sky", false);
    cluster.putBlock(load, 0, 100);
    cluster.kill(3);
    cluster.pass(1_000);
    assertEquals(1, cluster.state().parts(load).size());
  }

  @Test
  void anAbandonedLoadIsForgotten() {
    cluster.putBlock(cluster.beginLoad("sky", false), 0, 100);
    cluster.pass(Duration.ofMinutes(20).toMillis());
    assertEquals(
        0, cluster.state().count(LoadEntry.class) + cluster.state().count(LoadedBlock.class));
  }

  @Test
  void onlyAnAppendAddsToARelationAndItsTypesMustAgree() {
    cluster.load("sky", 100);
    LoadRequest again = new LoadRequest("again", "sky", List.of(LeaderFixture.EDGE), false);
    assertTrue(
        cluster.refusal(new LeaderRequest.BeginLoad(ADA, again)).message().contains("--append"));
    LoadRequest narrow =
        new LoadRequest("narrow", "sky", List.of(RelationSchema.ofNumbers("edge", "x")), true);
    assertTrue(
        cluster
            .refusal(new LeaderRequest.BeginLoad(ADA, narrow))
            .message()
            .contains("edge(from: number, to: number)"));
    long append = cluster.beginLoad("sky", true);
    cluster.putBlock(append, 0, 5);
    assertEquals(105, commit(append, 1).relations().getFirst().rows());
  }

  @Test
  void aRepeatedDropSparesTheNextDataSetOfThatName() {
    long table = cluster.load("sky", 100);
    assertEquals(
        Refusal.Kind.FORBIDDEN,
        cluster.refusal(new LeaderRequest.Drop(BOB, "d", "sky", Optional.empty())).kind());
    cluster.ask(new LeaderRequest.Drop(ADA, "d", "sky", Optional.empty()), LeaderReply.Done.class);
    cluster.load("sky", 5);
    cluster.ask(new LeaderRequest.Drop(ADA, "d", "sky", Optional.empty()), LeaderReply.Done.class);
    cluster.pass(1_000);
    assertEquals(1, datasets().size());
    assertFalse(cluster.state().hasTable(table));
  }

  @Test
  void anAppendKeepsASampleInProportionToItsRows() {
    List<Statistics.Sampled> sample =
        LongStream.range(0, 4096)
            .mapToObj(i -> new Statistics.Sampled(i, new long[] {i, i}))
            .toList();
    Statistics statistics = new Statistics(1 << 20, 0, List.of(), sample);
    List<Integer> kept = new ArrayList<>();
    // No compaction begins while copies are missing.
    cluster.coldReplicasLag = true;

    for (int append = 0; append < 40; append++) {
      long load = cluster.beginLoad("sky", append > 0);
      cluster.putBlock(load, 0, statistics);
      commit(load, 1);
      kept.add(
          cluster.state().table(cluster.segmentsOf("sky").getLast()).statistics().sample().size());
    }

    assertEquals(4096, kept.getFirst());
    assertTrue(kept.getLast() >= 4096 / 40 && kept.getLast() < 4096 / 4, kept.toString());
  }

  @Test
  void aLoadThatIsShortOfRoomOnlyForOthersOpenLoadsIsToldToWait() {
    long load = cluster.beginLoad("sky", false);
    Statistics wide = new Statistics(1, 0, Collections.nCopies(150_000, new byte[1]), List.of());
    cluster.putBlock(load, 0, wide);
    LeaderRequest his =
        new LeaderRequest.BeginLoad(
            BOB, new LoadRequest("his", "other", List.of(LeaderFixture.EDGE), false));

    assertEquals(Refusal.Kind.UNAVAILABLE, cluster.refusal(his).kind());
    cluster.ask(new LeaderRequest.AbortLoad(ADA, load), LeaderReply.Done.class);
    cluster.ask(his, LeaderReply.Begun.class);
  }

  @Test
  void blocksBeyondAnAnalystsShareOfTheCatalogueAreRefusedUntilSomeAreDropped() {
    long load = cluster.beginLoad("sky", false);
    // As much as 100,000 ordinary blocks take.
    Statistics wide = new Statistics(1, 0, Collections.nCopies(100_000, new byte[1]), List.of());
    cluster.putBlock(load, 0, wide);
    LeaderRequest next =
        new LeaderRequest.PlaceBlock(ADA, load, "edge", 1, LeaderFixture.EDGE.types(), 1);

    assertTrue(cluster.refusal(next).message().contains("your share"));
    LoadRequest another = new LoadRequest("his", "other", List.of(LeaderFixture.EDGE), false);
    cluster.ask(new LeaderRequest.BeginLoad(BOB, another), LeaderReply.Begun.class);
    cluster.ask(new LeaderRequest.AbortLoad(ADA, load), LeaderReply.Done.class);
    cluster.load("sky", 1);
  }

  private DatasetStatus commit(long load, long blocks) {
    return cluster
        .ask(new LeaderRequest.CommitLoad(ADA, load, blocks), LeaderReply.Datasets.class)
        .statuses()
        .getFirst();
  }

  private List<DatasetStatus> datasets() {
    return cluster.ask(new LeaderRequest.ListDatasets(), LeaderReply.Datasets.class).statuses();
  }
}
