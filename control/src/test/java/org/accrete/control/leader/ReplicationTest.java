package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterReport;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.IrreplaceableTable;
import org.accrete.control.state.Member;
import org.accrete.control.state.Members;
import org.accrete.control.state.PassEntry;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.RunningStage;
import org.accrete.core.query.QueryState;
import org.accrete.core.storage.DiskUsage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which tables get a third copy, and what the status says until they have it. */
class ReplicationTest extends QueryScenario {
  @Test
  void dataSetsAndAnswersAreIrreplaceableAndNoOtherTables() {
    finish(submit(ADA, request(REACH)));
    long reportVersion = cluster.state().epoch().reportVersion();
    finish(submit(ADA, saving()));

    assertEquals(2, cluster.state().count(DatasetEntry.class));
    assertEquals(storedTables(), irreplaceableTables());
    assertTrue(cluster.state().epoch().reportVersion() > reportVersion, "old reports still count");
  }

  @Test
  void aLargeAnswerIsIrreplaceableFromItsFirstPartUntilItsQueryIsCancelled() {
    long query = submit(ADA, request(REACH));
    RunningStage stage = outputStage(query);

    assertEquals(1, stage.openTables().filter(cluster.state()::isIrreplaceable).count());

    cluster.send(new LeaderRequest.Cancel(ADA, query));
    cluster.pass(1_000);
    assertEquals(storedTables(), irreplaceableTables());
  }

  @Test
  void aLargeSavesTableIsIrreplaceableFromItsFirstPartAndItsUnclusteredRowsNever() {
    long query = submit(ADA, saving());
    RunningStage deriving = outputStage(query);
    assertEquals(0, deriving.openTables().filter(cluster.state()::isIrreplaceable).count());
    seal(deriving);

    assertEquals(1, stage(query).openTables().filter(cluster.state()::isIrreplaceable).count());

    finish(query);
    assertEquals(storedTables(), irreplaceableTables());
  }

  @Test
  void aLoadsTableIsIrreplaceableFromItsFirstPartUntilTheLoadIsAborted() {
    long load = cluster.beginLoad("more", false);
    cluster.putBlock(load, 0, 1);
    cluster.clusters = false;
    cluster.send(new LeaderRequest.CloseLoad(ADA, load, 1));
    cluster.pass(1_000);
    assertTrue(
        cluster.state().isIrreplaceable(cluster.state().all(PassEntry.class).getFirst().table()));
    cluster.ask(new LeaderRequest.AbortLoad(ADA, load), LeaderReply.Done.class);
    cluster.pass(1_000);
    assertEquals(storedTables(), irreplaceableTables());
  }

  @Test
  void loadsSavesAndAnswersWaitForAThirdCopyThatIsUnderWay() {
    cluster.coldReplicasLag = true;
    cluster.coldReplicasFetch = true;
    long load = cluster.beginLoad("more", false);
    cluster.putBlock(load, 0, 1_000);
    var commit = cluster.send(new LeaderRequest.CommitLoad(ADA, load, 1));
    List<Long> queries = List.of(submit(ADA, saving()), submit(ADA, request(REACH)));
    while (cluster.state().count(RunningStage.class) > 0) {
      seal(cluster.state().all(RunningStage.class).getFirst());
      cluster.pass(100);
    }
    cluster.pass(5_000);
    assertEquals(Optional.empty(), commit.get());
    queries.forEach(query -> assertFalse(cluster.status(query).state().ended()));

    cluster.coldReplicasFetch = false;
    cluster.pass(100);
    assertInstanceOf(LeaderReply.Datasets.class, commit.get().orElseThrow());
    queries.forEach(query -> assertEquals(QueryState.COMPLETE, cluster.status(query).state()));
  }

  @Test
  void onlyTheStatusWaitsForAThirdCopyThatCannotBeMadeNow() {
    cluster.coldReplicasLag = true;
    cluster.load("more", 1_000);
    assertEquals(QueryState.COMPLETE, finish(submit(ADA, saving())).state());
    assertEquals(4, status().underReplicated());
    assertTrue(status().degraded());

    cluster.coldReplicasLag = false;
    assertEquals(0, status().underReplicated());
    assertFalse(status().degraded());
  }

  @Test
  void tooFewHostsForEveryCopyLeaveTheClusterDegraded() {
    cluster.kill(2);
    cluster.kill(3);

    assertEquals(new ClusterReport.Copies(3, 2, 0, List.of(), List.of()), status().copies());
    assertTrue(status().degraded());
  }

  @Test
  void theLossOfTheNodeThatAsksForMostCopiesDoesNotLowerThem() {
    List<Member> more = Members.of(6, 1, 1).subList(4, 6);
    cluster.start(more.getFirst().identity());
    cluster.start(more.getLast().identity().withCopies(4));
    cluster.pass(60_000);
    cluster.kill(5);
    cluster.pass(120_000);

    assertEquals(4, status().copies().wanted());
    cluster.state().view().placement().forEach(each -> assertEquals(4, each.allHolders().size()));
  }

  @Test
  void aLostAnswerHoldsUpNoDrain() {
    long query = finish(submit(ADA, request(REACH))).id();
    cluster.unavailable.addAll(cluster.state().get(QueryOutcome.class, query).tables());
    cluster.ask(
        new LeaderRequest.Drain(Caller.OPERATOR, Members.id(3), true), LeaderReply.Done.class);
    cluster.pass(600_000);
    assertEquals(0, status().underReplicated(), "the drain waits for these partitions");
    assertEquals(0, status().nodes().getLast().held());
    assertTrue(status().degraded());
    assertEquals(4, status().copies().incomplete());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatIsDownIsNotDrainedWhileItMayHaveTheLastCopy(boolean drainsFirst) {
    LeaderRequest drain = new LeaderRequest.Drain(Caller.OPERATOR, Members.id(3), true);
    if (drainsFirst) {
      cluster.ask(drain, LeaderReply.Done.class);
      cluster.lacking.add(edges);
      cluster.pass(1_000);
      cluster.lacking.clear();
    }
    cluster.unavailable.add(edges);
    cluster.kill(3);
    cluster.pass(60_000);
    cluster.ask(drain, LeaderReply.Done.class);
    cluster.pass(60_000);
    assertEquals(Members.id(3), status().nodes().getLast().id());
    assertTrue(status().nodes().getLast().held() > 0);
    assertEquals(List.of(0, 0), List.of(status().moving(), status().underReplicated()));

    cluster.unavailable.clear();
    cluster.pass(1_000);
    assertEquals(3, status().nodes().size());
  }

  @Test
  void aDrainedNodeKeepsItsCopiesUntilTheNewColdReplicasHaveTheirs() {
    cluster.coldReplicasLag = true;
    cluster.ask(
        new LeaderRequest.Drain(Caller.OPERATOR, Members.id(3), true), LeaderReply.Done.class);
    cluster.pass(30_000);
    assertEquals(List.of(), status().nodes().getLast().owned());
    assertTrue(status().nodes().getLast().held() > 0);

    cluster.coldReplicasLag = false;
    cluster.pass(1_000);
    assertEquals(0, status().nodes().getLast().held());
    assertEquals(0, status().moving());
  }

  @Test
  void aDiskThatIsTooFullForTheThirdCopyIsNamed() {
    cluster.coldReplicasLag = true;
    cluster.disk = new DiskUsage(95 << 20, 5 << 20, Optional.empty());

    assertTrue(status().warnings().getFirst().contains("nearly full"));
  }

  @Test
  void aRackThatIsDownLeavesTheClusterDegradedUntilItIsDrained() {
    putTheLastNodesInASecondRack(1);
    assertFalse(status().degraded());

    cluster.kill(3);
    cluster.pass(10_000);
    assertEquals(0, status().underReplicated());
    assertTrue(status().degraded());
    assertTrue(status().warnings().getFirst().contains("every copy in rack first"));

    cluster.ask(
        new LeaderRequest.Drain(Caller.OPERATOR, Members.id(3), true), LeaderReply.Done.class);
    cluster.pass(10_000);
    assertFalse(status().degraded(), status()::toString);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aSmallDiskGivesUpItsCopiesOnlyIfTwoRacksAreLeft(int nodesInItsRack) {
    putTheLastNodesInASecondRack(nodesInItsRack);
    cluster.unusualDisks.put(Members.id(3), new DiskUsage(1 << 20, 0, Optional.of("it is full")));
    cluster.pass(30_000);

    assertEquals(nodesInItsRack == 1, status().nodes().getLast().held() > 0);
    ClusterView view = cluster.state().view();
    view.placement().forEach(each -> assertEquals(2, view.domains(each.holders())));
  }

  @Test
  void anAnswerThatHasLostBothCopiesIsNamed() {
    long query = submit(ADA, request(REACH));
    finish(query);
    cluster.unavailable.addAll(cluster.state().get(QueryOutcome.class, query).answers().values());

    assertTrue(status().warnings().getFirst().contains("these queries: " + query + "."));
  }

  private void putTheLastNodesInASecondRack(int count) {
    cluster.restartOnly(
        IntStream.range(0, 4)
            .mapToObj(
                n -> Members.identity(n, "host" + n, 1, n < 4 - count ? "first" : "second", 3))
            .toList());
    cluster.pass(30_000);
  }

  private static QueryRequest saving() {
    return new QueryRequest(
        "s", "p.dl", REACH, Optional.of("sky"), Map.of(), Optional.of("trees"), 0, 0);
  }

  private ClusterReport status() {
    cluster.pass(50);
    return cluster.ask(new LeaderRequest.DescribeCluster(), LeaderReply.Cluster.class).status();
  }

  private List<Long> storedTables() {
    return Stream.concat(
            cluster.state().answerTables().stream(),
            cluster.state().all(DatasetEntry.class).stream()
                .flatMap(dataset -> dataset.tables().stream()))
        .distinct()
        .sorted()
        .toList();
  }

  private List<Long> irreplaceableTables() {
    return cluster.state().all(IrreplaceableTable.class).stream()
        .map(IrreplaceableTable::table)
        .toList();
  }
}
