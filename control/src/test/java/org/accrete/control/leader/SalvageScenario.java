package org.accrete.control.leader;

import java.util.List;
import java.util.Optional;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.CatalogueEntry;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.DatasetRecord;
import org.accrete.control.state.IdCounters;
import org.accrete.control.state.LostDecisions;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.table.Part;

/** A log ends before a table was replaced, and the cluster is recovered from it. */
abstract class SalvageScenario extends QueryScenario {
  static final Part RECORD = new Part(999, 0, LostDecisions.FIRST_RECORD_ORDINAL, 1, 8, 0);

  /** Every node that the log knows is up, and none has the record. Returns the table it names. */
  long recoverWithoutHeir() {
    long heir = cluster.load("other", 1_000);
    DatasetEntry sky = cluster.state().find(DatasetEntry.class, "sky").orElseThrow();
    List<CatalogueEntry> later =
        List.of(sky.withRewritten(sky.find("edge").orElseThrow().in(List.of(heir))));
    cluster.answerFiles.put(RECORD, new DatasetRecord.Contents("sky", 1_000, 4, later).encode());
    cluster.unavailable.add(edges);
    IdCounters used = cluster.state().counters();
    RepartitioningTest.takeOverAfter(
        cluster,
        List.of(
            new LostDecisions(999, 2_000, 1_000), new IdCounters(2_000, used.nextQuery(), 1_000)),
        List.of());
    cluster.pass(20_000);
    return heir;
  }

  void reportRecord() {
    cluster.unknownRecords = List.of(RECORD);
    cluster.pass(1_000);
  }

  void loadRelation(String name) {
    cluster.loaded = RelationSchema.ofNumbers(name, "from", "to");
    commit(cluster.beginLoad("sky", false));
    cluster.loaded = LeaderFixture.EDGE;
  }

  void commit(long load) {
    cluster.putBlock(load, 0, 10);
    cluster.ask(
        new LeaderRequest.CommitLoad(LeaderFixture.ADA, load, 1), LeaderReply.Datasets.class);
  }

  void drop(String relation) {
    cluster.ask(
        new LeaderRequest.Drop(LeaderFixture.ADA, "drop", "sky", Optional.of(relation)),
        LeaderReply.Done.class);
  }
}
