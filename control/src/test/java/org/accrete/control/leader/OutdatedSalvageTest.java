package org.accrete.control.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.CatalogueEntry;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.DatasetRecord;
import org.accrete.control.state.FirstState;
import org.accrete.control.state.LostDecisions;
import org.accrete.control.state.TablePin;
import org.accrete.core.table.Part;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A record is found that the data set, or another record, has gone on from. */
class OutdatedSalvageTest extends SalvageScenario {
  @Test
  void aLogOfFormat8GoesBackToNoRecordWithOlderRows() {
    DatasetEntry older = sky();
    long stale = cluster.load("spare", 1_000);
    loadRelation("other");
    recoverWithoutHeir();
    List<Long> tables = cluster.segmentsOf("sky");
    cluster.answerFiles.put(RECORD, recordOf(older, stale, 1_000));
    reportRecord();

    assertEquals(tables, cluster.segmentsOf("sky"));
  }

  @Test
  void whatIsDroppedBetweenTwoRecoveriesStaysDropped() {
    loadRelation("other");
    long heir = recoverWithoutHeir();
    drop("other");
    recoverAgain();
    reportRecord();

    assertEquals(List.of(heir), cluster.segmentsOf("sky"));
  }

  @Test
  void aTagThatIsRemovedBetweenTwoRecoveriesStaysRemoved() {
    cluster.ask(
        new LeaderRequest.AddTag(LeaderFixture.ADA, "tag", "sky", "paper"), LeaderReply.Done.class);
    DatasetEntry tag = cluster.state().tagsOf("sky").getFirst();
    long heir = recoverWithoutHeir();
    List<CatalogueEntry> recorded = List.of(moved(sky(), "edge", heir), moved(tag, "edge", heir));
    cluster.answerFiles.put(RECORD, new DatasetRecord.Contents("sky", 1_000, 4, recorded).encode());
    cluster.ask(
        new LeaderRequest.RemoveTag(LeaderFixture.ADA, "untag", "sky", "paper"),
        LeaderReply.Done.class);
    recoverAgain();
    reportRecord();

    assertEquals(List.of(heir), cluster.segmentsOf("sky"));
    assertEquals(List.of(), cluster.state().tagsOf("sky"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRelationThatWasRewrittenBeforeTheRecordWasFoundKeepsItsFiles(boolean recoversAgain) {
    loadRelation("other");
    long heir = recoverWithoutHeir();
    long rewritten = cluster.load("spare", 10);
    RepartitioningTest.takeOverAfter(cluster, List.of(moved(sky(), "other", rewritten)), List.of());
    if (recoversAgain) {
      cluster.lacking.add(rewritten);
      recoverAgain();
    }
    reportRecord();

    assertEquals(List.of(heir, rewritten), cluster.segmentsOf("sky"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noClientIsShownAnOutdatedRecordWhileTheLatestIsOnItsWay(boolean isSlowToRead) {
    long stale = cluster.load("spare", 1_000);
    long heir = recoverWithoutHeir();
    byte[] latest = cluster.answerFiles.remove(RECORD);
    Part outdated = new Part(998, 0, LostDecisions.FIRST_RECORD_ORDINAL, 1, 8, 0);
    cluster.answerFiles.put(outdated, recordOf(sky(), stale, 999));
    if (!isSlowToRead) {
      cluster.kill(3);
    }
    cluster.unknownRecords = isSlowToRead ? List.of(outdated, RECORD) : List.of(outdated);
    cluster.pass(3_000);
    assertEquals(List.of(edges), cluster.segmentsOf("sky"));
    cluster.ask(new LeaderRequest.FindSchemas("sky"), LeaderReply.Working.class);

    cluster.answerFiles.put(RECORD, latest);
    cluster.unknownRecords = List.of(outdated, RECORD);
    cluster.start(LeaderFixture.NODES.get(3));
    cluster.pass(3_000);
    assertEquals(List.of(heir), cluster.segmentsOf("sky"));
  }

  @Test
  void aDataSetThatIsSoughtKeepsItsReplacedTablesAndWritesNoRecord() {
    loadRelation("other");
    long replaced = sky().find("other").orElseThrow().tables().getFirst();
    recoverWithoutHeir();
    long rewritten = cluster.load("spare", 10);
    TablePin pin =
        new TablePin("unrecorded/sky/other", List.of(replaced), Long.MAX_VALUE).unconditional();
    RepartitioningTest.takeOverAfter(
        cluster, List.of(moved(sky(), "other", rewritten), pin), List.of());
    cluster.pass(20_000);
    assertEquals(0, cluster.state().count(DatasetRecord.class));
    assertTrue(cluster.state().hasTable(replaced));

    reportRecord();
    cluster.pass(20_000);
    assertEquals(1, cluster.state().count(DatasetRecord.class));
    assertFalse(cluster.state().hasTable(replaced));
  }

  /** A node that was away kept a record from between the two recoveries. */
  @Test
  void aLaterRecordThatLacksTheLostRowsHidesNoEarlierOne() {
    long heir = recoverWithoutHeir();
    Part between = new Part(2_001, 0, LostDecisions.FIRST_RECORD_ORDINAL, 1, 8, 0);
    cluster.answerFiles.put(between, recordOf(sky(), edges, 2_002));
    recoverAgain();
    cluster.unknownRecords = List.of(between, RECORD);
    cluster.pass(1_000);

    assertEquals(List.of(heir), cluster.segmentsOf("sky"));
  }

  @Test
  void aNodeThatNeverReturnsDelaysARecordOnlyForSeconds() {
    long heir = recoverWithoutHeir();
    cluster.kill(3);
    reportRecord();
    cluster.pass(15_000);

    assertEquals(List.of(heir), cluster.segmentsOf("sky"));
  }

  private void recoverAgain() {
    Catalogue recovered = new Catalogue();
    recovered.apply(
        FirstState.recoveredFrom(cluster.committedState.asLogEntry(), 7, cluster.coordinators)
            .edits());
    RepartitioningTest.takeOverAfter(
        cluster, List.of(recovered.get(LostDecisions.class, 0), recovered.counters()), List.of());
  }

  private DatasetEntry sky() {
    return cluster.state().find(DatasetEntry.class, "sky").orElseThrow();
  }

  private static DatasetEntry moved(DatasetEntry dataset, String relation, long table) {
    return dataset.withRewritten(dataset.find(relation).orElseThrow().in(List.of(table)));
  }

  private static byte[] recordOf(DatasetEntry dataset, long edgeTable, long serial) {
    List<CatalogueEntry> entries = List.of(moved(dataset, "edge", edgeTable));
    return new DatasetRecord.Contents(dataset.name(), serial, 4, entries).encode();
  }
}
