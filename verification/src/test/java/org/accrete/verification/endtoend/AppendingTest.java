package org.accrete.verification.endtoend;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.accrete.cli.local.LocalClusterConfig;
import org.accrete.cli.local.TemporaryCluster;
import org.accrete.client.Client;
import org.accrete.client.ProgressListener;
import org.accrete.client.api.OutputInfo;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QueryStatus;
import org.accrete.client.api.QuerySubmission;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.query.QueryState;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.workloads.GeneratorSpec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An index that was built before an append goes on serving, beside one of the new rows. */
class AppendingTest {
  private static final long ROWS = 2_000_000;

  private record Splits(RowSource whole, int from, int to) implements RowSource {
    static List<RowSource> percent(RowSource whole, int from, int to) {
      return List.of(new Splits(whole, whole.splits() * from / 100, whole.splits() * to / 100));
    }

    @Override
    public RelationSchema schema() {
      return whole.schema();
    }

    @Override
    public int splits() {
      return to - from;
    }

    @Override
    public void read(int split, Consumer<RowBlock> blocks) {
      whole.read(from + split, blocks);
    }
  }

  /** Between them the programs probe, test, seek in, miss in and scan an index. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "graph | .decl d(v: number, min n: number) d(s, 0) :- source(s). d(y, n + w) :- d(x, n),"
            + " edge(x, y, w).",
        "deep-forest | .decl d(v: number, min n: number) d(x, 0) :- edge(x, _, 2). d(y, n + w) :-"
            + " d(x, n), edge(x, y, w).",
        "deep-forest | .decl d(v: number) d(y) :- edge(_, y, _), !edge(y, _, _).",
        "universe | .decl d(h: number, a: number) d(h, a) :- member(p, s, h), !member(p, s - 1, _),"
            + " member(p, s - 2, a)."
      })
  void onlyTheNewRowsAreIndexedAndTheAnswerIsThatOfOneLoad(String kind, String rules)
      throws Exception {
    List<RowSource> sources = new GeneratorSpec(kind, 1, ROWS, Map.of()).sources();
    RowSource large = sources.getFirst();
    try (TemporaryCluster cluster = new TemporaryCluster()) {
      Client client = cluster.startHere(LocalClusterConfig.Settings.defaultsFor(8));
      client.load("once", false, ProgressListener.NONE).upload(sources);
      client.load("grown", false, ProgressListener.NONE).upload(sources.subList(1, 2));
      // By a column that no rule joins on, so that the rules need an index.
      client
          .load("grown", false, ProgressListener.NONE)
          .clusteredBy(List.of(large.schema().columns().getLast()))
          .upload(Splits.percent(large, 0, 90));
      long indexedAtFirst = rowsIndexed(run(client, "grown", rules));
      client.load("grown", true, ProgressListener.NONE).upload(Splits.percent(large, 90, 95));
      run(client, "grown", rules);
      // This append repeats some rows of both the earlier loads.
      client.load("grown", true, ProgressListener.NONE).upload(Splits.percent(large, 88, 100));
      QueryStatus grown = run(client, "grown", rules);
      assertEquals(digests(run(client, "once", rules)), digests(grown));
      assertTrue(
          indexedAtFirst > ROWS / 2 && rowsIndexed(grown) < ROWS / 4, grown.stages().toString());
    }
  }

  private static List<String> digests(QueryStatus status) {
    return status.outputs().values().stream().map(OutputInfo::digest).toList();
  }

  private static long rowsIndexed(QueryStatus status) {
    return status.stages().stream()
        .filter(stage -> stage.title().matches(".*index of (edge|member).*"))
        .mapToLong(QueryStatus.Stage::work)
        .sum();
  }

  private static QueryStatus run(Client client, String dataset, String rules) {
    ProgramText program = new ProgramText("test.dl", rules + " .output d");
    QuerySubmission submission =
        new QuerySubmission(
            UUID.randomUUID().toString(), program, dataset, null, null, null, null, null);
    QueryStatus status = client.await(client.submit(submission).id(), _ -> {});
    assertEquals(QueryState.COMPLETE, status.state(), status.reason());
    return status;
  }
}
