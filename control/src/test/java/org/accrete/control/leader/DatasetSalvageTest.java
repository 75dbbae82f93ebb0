package org.accrete.control.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.Baseline;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.CatalogueEntry;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.DatasetRecord;
import org.accrete.control.state.FirstState;
import org.accrete.control.state.LostDecisions;
import org.accrete.control.state.RecipeEntry;
import org.accrete.core.query.QueryState;
import org.accrete.core.table.Part;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log ends before a table was replaced, and the cluster is recovered from it. */
class DatasetSalvageTest extends SalvageScenario {
  /** It says neither what has been found nor what has been adopted. */
  private static final LostDecisions FORMAT_8 = new LostDecisions(999, 2_000, 1_000);

  @Test
  void nothingGoesOnFromWhatTheLostDecisionsReplaced() {
    finish(
        submit(
            LeaderFixture.ADA,
            new QueryRequest(
                "s", "p.dl", REACH, Optional.of("sky"), Map.of(), Optional.of("sky"), 0, 0)));
    long heir = cluster.load("other", 1_000);
    long query = submit(LeaderFixture.ADA, request(REACH));
    DatasetEntry sky = cluster.state().find(DatasetEntry.class, "sky").orElseThrow();
    List<CatalogueEntry> later =
        List.of(
            sky.withRewritten(sky.find("edge").orElseThrow().in(List.of(heir))),
            new RecipeEntry(
                cluster.state().recipes().getFirst(),
                new Baseline(Map.of("a", List.of()), Map.of())));
    cluster.answerFiles.put(RECORD, new DatasetRecord.Contents("sky", 1_000, 4, later).encode());
    cluster.unknownRecords = List.of(RECORD);
    cluster.unavailable.add(edges);
    RepartitioningTest.takeOverAfter(
        cluster, List.of(new LostDecisions(999, 2_000, 1_000)), List.of());
    cluster.pass(1_000);

    assertTrue(
        cluster.state().find(DatasetEntry.class, "sky").orElseThrow().tables().contains(heir));
    assertEquals(
        List.of(Baseline.NONE, QueryState.FAILED),
        List.of(
            cluster.state().all(RecipeEntry.class).getFirst().baseline(),
            cluster.status(query).state()));
  }

  @Test
  void replacedTablesStayForAsLongAsTheDisksRefuseTheRecord() {
    replaceWhileRecordsFail();
    cluster.pass(600_000);
    cluster.replaceLeader();
    cluster.pass(600_000);
    assertTrue(cluster.state().hasTable(edges));

    cluster.refusesAnswerFiles = false;
    cluster.pass(30_000);
    assertEquals(1, cluster.state().count(DatasetRecord.class));
    assertFalse(cluster.state().hasTable(edges));
  }

  @Test
  void aDropFreesThemAllTheSame() {
    loadRelation("other");
    replaceWhileRecordsFail();
    drop("edge");
    cluster.pass(30_000);
    assertFalse(cluster.state().hasTable(edges));
  }

  @Test
  void aDataSetTakesNoRowsUntilItsRecordsHolderHasReturned() {
    long heir = recoverWithoutHeir();
    LoadRequest append = new LoadRequest("more", "sky", List.of(LeaderFixture.EDGE), true);
    QueryRequest save = saving("save", "sky", ".decl one(x: number) .output one one(1).");
    for (LeaderRequest change :
        List.of(
            new LeaderRequest.BeginLoad(LeaderFixture.ADA, append),
            new LeaderRequest.Submit(LeaderFixture.ADA, save),
            new LeaderRequest.AddTag(LeaderFixture.ADA, "tag", "sky", "paper"))) {
      assertTrue(cluster.refusal(change).message().contains("edge in data set sky"));
    }

    reportRecord();
    assertEquals(List.of(heir), cluster.segmentsOf("sky"));
    assertEquals(0, cluster.state().count(LostDecisions.class));
    cluster.ask(
        new LeaderRequest.AddTag(LeaderFixture.ADA, "later", "sky", "old"), LeaderReply.Done.class);
  }

  @Test
  void whatIsDroppedMeanwhileStaysDroppedAndCostsNothingElse() {
    loadRelation("other");
    long heir = recoverWithoutHeir();
    drop("other");
    reportRecord();
    assertEquals(List.of(heir), cluster.segmentsOf("sky"));
  }

  @Test
  void whatIsLostCanBeReplaced() {
    long heir = recoverWithoutHeir();
    replaceEdges();
    reportRecord();
    assertFalse(cluster.segmentsOf("sky").contains(heir));
    assertEquals(0, cluster.state().count(LostDecisions.class));
  }

  @Test
  void anOutageDoesNotBringForwardADataSetThatWasFoundWhole() {
    long own = cluster.load("sea", 10);
    long heir = recoverWithoutHeir();
    DatasetEntry sea = cluster.state().find(DatasetEntry.class, "sea").orElseThrow();
    List<CatalogueEntry> later =
        List.of(sea.withRewritten(sea.find("edge").orElseThrow().in(List.of(heir))));
    cluster.answerFiles.put(RECORD, new DatasetRecord.Contents("sea", 1_000, 4, later).encode());
    reportRecord();

    cluster.unavailable.add(own);
    cluster.replaceLeader();
    cluster.pass(20_000);
    assertEquals(List.of(own), cluster.segmentsOf("sea"));
  }

  /** The holders of both data sets start late. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecondRecoveryTakesOlderRecordsOnlyForWhatTheFirstHadNotFound(boolean isOfFormat8) {
    long first = cluster.load("sea", 10);
    long heir = recoverWithoutHeir();
    Part unused = new Part(1_001, 0, LostDecisions.FIRST_RECORD_ORDINAL, 1, 8, 0);
    DatasetEntry sea = cluster.state().find(DatasetEntry.class, "sea").orElseThrow();
    List<CatalogueEntry> abandoned =
        List.of(sea.withRewritten(sea.find("edge").orElseThrow().in(List.of(heir))));
    cluster.answerFiles.put(
        unused, new DatasetRecord.Contents("sea", 1_002, 4, abandoned).encode());
    cluster.ask(
        new LeaderRequest.AddTag(LeaderFixture.ADA, "tag", "sea", "paper"), LeaderReply.Done.class);

    if (isOfFormat8) {
      cluster.lacking.add(first);
      RepartitioningTest.takeOverAfter(
          cluster, List.of(new LostDecisions(999, 2_000, 1_000)), List.of());
    }

    Catalogue recovered = new Catalogue();
    recovered.apply(
        FirstState.recoveredFrom(cluster.committedState.asLogEntry(), 7, cluster.coordinators)
            .edits());
    cluster.unavailable.add(first);
    cluster.unknownRecords = List.of(RECORD, unused);
    RepartitioningTest.takeOverAfter(
        cluster, List.of(recovered.get(LostDecisions.class, 0), recovered.counters()), List.of());
    cluster.pass(20_000);

    assertEquals(List.of(first), cluster.segmentsOf("sea"));
    assertEquals(1, cluster.state().tagsOf("sea").size());
    assertEquals(List.of(heir), cluster.segmentsOf("sky"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecordIsAdoptedOnlyOnceAlthoughAnotherRelationStaysLost(boolean isOfFormat8) {
    loadRelation("scratch");
    DatasetEntry sky = cluster.state().find(DatasetEntry.class, "sky").orElseThrow();
    cluster.unavailable.addAll(sky.find("scratch").orElseThrow().tables());
    long rewritten = cluster.load("spare", 1_000);
    recoverWithoutHeir();
    reportRecord();

    DatasetEntry adopted = cluster.state().find(DatasetEntry.class, "sky").orElseThrow();
    DatasetEntry later =
        adopted.withRewritten(adopted.find("edge").orElseThrow().in(List.of(rewritten)));
    RepartitioningTest.takeOverAfter(
        cluster, isOfFormat8 ? List.of(later, FORMAT_8) : List.of(later), List.of());
    cluster.pass(20_000);
    assertEquals(later.tables(), cluster.segmentsOf("sky"));
  }

  @Test
  void noEarlierRecordIsAdoptedAfterALaterOne() {
    long stale = cluster.load("spare", 1_000);
    long heir = recoverWithoutHeir();
    cluster.unavailable.add(heir);
    reportRecord();

    Part earlier = new Part(998, 0, LostDecisions.FIRST_RECORD_ORDINAL, 1, 8, 0);
    DatasetEntry sky = cluster.state().find(DatasetEntry.class, "sky").orElseThrow();
    List<CatalogueEntry> then =
        List.of(sky.withRewritten(sky.find("edge").orElseThrow().in(List.of(stale))));
    cluster.answerFiles.put(earlier, new DatasetRecord.Contents("sky", 999, 4, then).encode());
    cluster.unknownRecords = List.of(earlier);
    cluster.replaceLeader();
    cluster.pass(20_000);
    assertEquals(List.of(heir), cluster.segmentsOf("sky"));
  }

  @Test
  void aNewLeaderNeedNotFindADataSetAgain() {
    cluster.load("sea", 10);
    recoverWithoutHeir();
    long load = cluster.beginLoad("sea", true);
    cluster.lacking.addAll(cluster.segmentsOf("sea"));
    cluster.replaceLeader();
    commit(load);
  }

  @Test
  void aLoadThatTheLogLeftOpenWaitsUntilItsDataSetIsFound() {
    cluster.load("sea", 10);
    long load = cluster.beginLoad("sea", true);
    cluster.putBlock(load, 0, 10);
    cluster.lacking.addAll(cluster.segmentsOf("sea"));
    recoverWithoutHeir();
    LeaderRequest commit = new LeaderRequest.CommitLoad(LeaderFixture.ADA, load, 1);
    assertEquals(Refusal.Kind.UNAVAILABLE, cluster.refusal(commit).kind());

    cluster.lacking.clear();
    cluster.ask(commit, LeaderReply.Datasets.class);
  }

  /** A node reports its files only when they change. */
  @Test
  void aRecordThatCouldNotBeReadIsReadAgain() {
    long heir = recoverWithoutHeir();
    byte[] contents = cluster.answerFiles.remove(RECORD);
    reportRecord();
    cluster.unknownRecords = List.of();
    cluster.pass(60_000);
    cluster.answerFiles.put(RECORD, contents);
    cluster.pass(10_000);
    assertEquals(List.of(heir), cluster.segmentsOf("sky"));
  }

  private void replaceWhileRecordsFail() {
    cluster.refusesAnswerFiles = true;
    replaceEdges();
  }

  private void replaceEdges() {
    LoadRequest request = new LoadRequest("anew", "sky", List.of(LeaderFixture.EDGE), false);
    commit(
        cluster
            .ask(
                new LeaderRequest.BeginReplacement(LeaderFixture.ADA, request),
                LeaderReply.Begun.class)
            .load());
  }
}
