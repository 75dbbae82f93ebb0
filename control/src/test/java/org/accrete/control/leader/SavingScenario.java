package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Optional;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.DatasetEntry;
import org.accrete.core.query.QueryState;

/** The means to save relations, and to change what they were made from. */
abstract class SavingScenario extends QueryScenario {
  int changes;

  /** A program that copies {@code DATASET.RELATION}. */
  static String copy(String source, String output) {
    String[] names = source.split("\\.", 2);
    return """
    .decl source(x: number) .input source(dataset="%s", relation="%s")
    .decl %3$s(x: number) .output %3$s
    %3$s(x + 1) :- source(x).
    """
        .formatted(names[0], names[1], output);
  }

  void save(String dataset, String program) {
    QueryReport ended = finish(submit(ADA, saving("save" + changes++, dataset, program)));
    assertEquals(QueryState.COMPLETE, ended.state(), ended.reason());
  }

  void append(int rows) {
    long load = cluster.beginLoad("sky", true);
    if (rows > 0) {
      cluster.putBlock(load, 0, rows);
    }
    cluster.ask(
        new LeaderRequest.CommitLoad(ADA, load, rows > 0 ? 1 : 0), LeaderReply.Datasets.class);
  }

  void drop(String dataset, Optional<String> relation) {
    cluster.ask(
        new LeaderRequest.Drop(ADA, "drop" + changes++, dataset, relation), LeaderReply.Done.class);
  }

  DatasetEntry.StoredRelation edge() {
    return cluster.state().find(DatasetEntry.class, "sky").orElseThrow().find("edge").orElseThrow();
  }

  List<String> notesOnReading(String source) {
    return finish(submit(ADA, request(copy(source, "out")))).notes();
  }

  String refusalOfReading(String source) {
    QueryRequest reading = request(copy(source, "out"));
    return cluster.refusal(new LeaderRequest.Submit(ADA, reading)).message();
  }

  List<String> stale() {
    return cluster
        .ask(new LeaderRequest.ListDatasets("", 1 << 20), LeaderReply.Datasets.class)
        .statuses()
        .stream()
        .flatMap(dataset ->
            dataset.relations().stream()
                .flatMap(relation ->
                    relation.provenance().staleness().stream()
                        .map(why ->
                            dataset.name() + "." + relation.schema().relation() + ": " + why)))
        .toList();
  }
}
