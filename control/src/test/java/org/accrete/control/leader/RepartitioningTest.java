package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.accrete.control.leader.LeaderFixture.EDGE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.control.api.Caller;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.CatalogueEdits;
import org.accrete.control.state.CatalogueEntry;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.EntryKey;
import org.accrete.control.state.FixedPartitions;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.LogEntry;
import org.accrete.control.state.Members;
import org.accrete.control.state.PassEntry;
import org.accrete.control.state.ReplicaSet;
import org.accrete.control.state.TableDescription;
import org.accrete.control.state.TableParts;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Table;
import org.accrete.core.query.QueryState;
import org.accrete.core.table.Statistics;
import org.accrete.core.wire.StoredCodec;
import org.junit.jupiter.api.Test;

/** The fixture's four partitions are too few for its four workers. */
class RepartitioningTest extends QueryScenario {
  @Test
  void aFixedNumberBindsALeaderThatWasStartedWithoutIt() {
    cluster.partitions = 0;
    cluster.replaceLeader();
    cluster.pass(20_000);
    assertEquals(4, cluster.state().view().placement().size());
  }

  @Test
  void aClusterThatIsNeverIdleRepartitionsToo() {
    long running = beginWithTooFewPartitions();
    for (int turn = 0; turn < 40 && cluster.state().view().placement().size() == 4; turn++) {
      long next = submit(ADA, request(REACH));
      cluster.pass(1_000);
      assertEquals(QueryState.COMPLETE, finish(running).state());
      running = next;
    }
    assertNotEquals(4, cluster.state().view().placement().size());
  }

  /** Each load takes half a minute to cluster, and the next is closed before it ends. */
  @Test
  void soDoesOneWhoseLoadsAlwaysOverlap() {
    cluster.clusters = false;
    long running = closedLoad(0);
    cluster.partitions = 0;
    takeOverAfter(List.of(), List.of(new FixedPartitions(4).key()));
    for (int turn = 1; turn < 40 && cluster.state().view().placement().size() == 4; turn++) {
      long next = closedLoad(turn);
      cluster.pass(15_000);
      finishLoad(running);
      running = next;
    }
    assertNotEquals(4, cluster.state().view().placement().size());
    finishLoad(running);
  }

  @Test
  void aLoadThatIsOpenHoldsNothingUpAndKeepsItsBlocks() {
    long load = cluster.beginLoad("sea", false);
    cluster.putBlock(load, 0, 10);
    cluster.partitions = 0;
    takeOverAfter(List.of(), List.of(new FixedPartitions(4).key()));
    cluster.putBlock(load, 1, 10);
    cluster.pass(20_000);
    assertNotEquals(4, cluster.state().view().placement().size());

    for (int block = 2; block < 20; block++) {
      cluster.putBlock(load, block, 10);
    }
    cluster.ask(new LeaderRequest.CommitLoad(ADA, load, 20), LeaderReply.Datasets.class);
    assertEquals(200, cluster.state().rows(cluster.segmentsOf("sea")));
  }

  private long closedLoad(int number) {
    LoadRequest request =
        new LoadRequest(
            "l" + number,
            "sea" + number,
            List.of(EDGE),
            false,
            List.of("to"),
            false,
            Optional.empty(),
            Map.of());
    var begun = cluster.send(new LeaderRequest.BeginLoad(ADA, request));
    for (int second = 0; second < 20 && begun.get().isEmpty(); second++) {
      cluster.pass(1_000);
    }
    long load = ((LeaderReply.Begun) begun.get().orElseThrow()).load();
    cluster.putBlock(load, 0, 10);
    var _ = cluster.send(new LeaderRequest.CloseLoad(ADA, load, 1));
    return load;
  }

  private void finishLoad(long load) {
    for (int second = 0; second < 600 && passesOf(load).isEmpty(); second++) {
      var _ = cluster.send(new LeaderRequest.CloseLoad(ADA, load, 1));
      cluster.pass(1_000);
    }
    cluster.make(cluster.state().get(PassEntry.class, passesOf(load).getFirst()));
    cluster.ask(new LeaderRequest.CommitLoad(ADA, load, 1), LeaderReply.Datasets.class);
  }

  private List<Long> passesOf(long load) {
    return cluster.state().get(LoadEntry.class, load).passes();
  }

  @Test
  void noQueryWaitsForALongOneSoThatTheClusterCanRepartition() {
    beginWithTooFewPartitions();
    cluster.pass(600_000);
    assertEquals(QueryState.COMPLETE, finish(submit(ADA, request(REACH))).state());
  }

  private long beginWithTooFewPartitions() {
    long running = submit(ADA, request(REACH));
    outputStage(running);
    cluster.partitions = 0;
    takeOverAfter(List.of(), List.of(new FixedPartitions(4).key()));
    return running;
  }

  @Test
  void aClusterThatStartsSlowlyIsNotTakenForOneThatHasShrunk() {
    LeaderFixture large = new LeaderFixture(List.of(), each -> each.partitions = 256);
    large.unavailable.add(large.load("sky", 10));
    large.partial = IntStream.range(0, 256).boxed().collect(Collectors.toSet());
    large.kill(3);
    large.partitions = 0;
    takeOverAfter(large, List.of(), List.of(new FixedPartitions(256).key()));
    large.pass(30_000);
    assertEquals(256, large.state().view().placement().size());

    large.ask(
        new LeaderRequest.Drain(Caller.OPERATOR, Members.id(3), true), LeaderReply.Done.class);
    large.pass(30_000);
    assertNotEquals(256, large.state().view().placement().size());
  }

  @Test
  void aDrainedNodeThatKeepsRunningDelaysNothingAndIsGivenNothing() {
    cluster.ask(
        new LeaderRequest.Drain(Caller.OPERATOR, Members.id(3), true), LeaderReply.Done.class);
    cluster.partitions = 0;
    takeOverAfter(List.of(), List.of(new FixedPartitions(4).key()));
    cluster.pass(20_000);
    List<ReplicaSet> placement = cluster.state().view().placement();
    assertNotEquals(4, placement.size());
    assertTrue(cluster.state().view().isLive(Members.id(3)));
    assertTrue(placement.stream().noneMatch(each -> each.holders().contains(Members.id(3))));
  }

  @Test
  void aClusteredRelationWithNoRowsIsNoCachedIndex() {
    LoadRequest request =
        new LoadRequest(
            "r", "sea", List.of(EDGE), false, List.of("from"), false, Optional.empty(), Map.of());
    long load =
        cluster.ask(new LeaderRequest.BeginLoad(ADA, request), LeaderReply.Begun.class).load();
    var commit = cluster.send(new LeaderRequest.CommitLoad(ADA, load, 0));
    cluster.pass(1_000);
    assertTrue(commit.get().orElseThrow() instanceof LeaderReply.Datasets);
    assertEquals(List.of(), cluster.state().all(CachedIndex.class));
  }

  @Test
  void aTableThatIsAlsoListedAsAnIndexOutlivesRepartitioning() {
    cluster.partitions = 0;
    cluster.clusters = false;
    takeOverAfter(
        List.of(new CachedIndex("kept:", edges, List.of(), true)),
        List.of(new FixedPartitions(4).key()));
    cluster.pass(20_000);
    assertNotEquals(4, cluster.state().view().placement().size());
    assertEquals(1, cluster.state().parts(edges).size());
  }

  @Test
  void rewritingManyLargeDescriptionsTakesNoEntryThatTheLogWouldRefuse() {
    List<CatalogueEntry> keyed = new ArrayList<>();
    Statistics large = new Statistics(1, 0, List.of(new byte[1 << 20]), List.of(), List.of());
    List<Integer> key = List.of(0);
    for (int dataset = 0; dataset < 20; dataset++) {
      long id = cluster.load("set" + dataset, 1);
      keyed.add(
          new TableDescription(new Table(id, EDGE.types(), new Route.Hashed(key), key, large)));
    }
    cluster.partitions = 0;
    takeOverAfter(keyed, List.of(new FixedPartitions(4).key()));
    cluster.pass(20_000);
    assertNotEquals(4, cluster.state().view().placement().size());
    assertTrue(cluster.longestEntryBytes < (16 << 20), cluster.longestEntryBytes + " bytes");
  }

  @Test
  void aClusterThatHasLostSuchATableStartsAgain() {
    takeOverAfter(
        List.of(),
        List.of(
            cluster.state().get(TableParts.class, edges).key(),
            cluster.state().get(TableDescription.class, edges).key()));
    assertEquals(List.of(edges), cluster.state().all(DatasetEntry.class).getFirst().tables());
    assertEquals(List.of(), cluster.state().parts(edges));
    cluster.load("sea", 10);
    assertTrue(finish(submit(ADA, request(REACH))).reason().isEmpty());
  }

  private void takeOverAfter(List<CatalogueEntry> puts, List<EntryKey> removals) {
    takeOverAfter(cluster, puts, removals);
  }

  /** The next leader finds these edits in the log, as if an earlier release had made them. */
  static void takeOverAfter(
      LeaderFixture cluster, List<CatalogueEntry> puts, List<EntryKey> removals) {
    LogEntry last = cluster.committedState.asLogEntry();
    LogEntry next =
        new LogEntry(
            last.version() + 1, last.author(), last.time(), new CatalogueEdits(puts, removals));
    cluster.committedState.apply(StoredCodec.encode(LogEntry.class, next));
    cluster.replaceLeader();
  }
}
