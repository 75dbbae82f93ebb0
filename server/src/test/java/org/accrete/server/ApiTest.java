package org.accrete.server;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.accrete.client.Client;
import org.accrete.client.ProgressListener;
import org.accrete.client.api.ClusterStatus;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.LoadApi;
import org.accrete.client.api.OutputInfo;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QueryStatus;
import org.accrete.client.api.QuerySubmission;
import org.accrete.client.api.Schema;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.query.QueryState;
import org.accrete.core.rows.RelationSchema;
import org.accrete.workloads.GeneratorSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loads and queries over TLS, with each request sent to a different node. */
class ApiTest {
  private static final int CHAIN = 300;
  private static final ProgramText CLOSURE =
      new ProgramText(
          "closure.dl",
          """
          .decl edge(x: number, y: number)
          .input edge
          .decl path(x: number, y: number)
          .output path
          .printsize edge
          path(x, y) :- edge(x, y).
          path(x, z) :- path(x, y), edge(y, z).
          """);

  private static final ProgramText PATHS =
      new ProgramText(
          "paths.dl",
          """
          .decl edge(from: number, to: number, weight: number)
          .decl source(vertex: number)
          .input edge, source
          .decl distance(vertex: number, min length: number)
          .output distance
          distance(s, 0) :- source(s).
          distance(y, d + w) :- distance(x, d), edge(x, y, w).
          """);

  @TempDir Path root;

  @Test
  void anAnswerOutlivesTheLeaderAndIsReadInPages() throws Exception {
    try (InProcessCluster nodes = new InProcessCluster(root, 4, ServerSettings.Encryption.ALWAYS)) {
      loadChain(nodes);
      QuerySubmission submission =
          new QuerySubmission("once", CLOSURE, "chain", null, null, null, null, null);
      String id = nodes.post(1, "/api/v1/queries", submission, QueryStatus.class).id();
      assertEquals(id, nodes.post(2, "/api/v1/queries", submission, QueryStatus.class).id());
      QueryStatus status = nodes.get(3, "/api/v1/queries/" + id + "?wait=60", QueryStatus.class);
      assertEquals(QueryState.COMPLETE, status.state(), status.reason());
      assertEquals(Map.of("edge", (long) CHAIN), status.sizes());

      String leader =
          nodes.get(3, "/api/v1/cluster", ClusterStatus.class).nodes().stream()
              .filter(ClusterStatus.Member::leader)
              .findFirst()
              .orElseThrow()
              .id();
      nodes.stop(IntStream.range(0, 3).filter(i -> nodes.address(i).equals(leader)).sum());

      List<List<String>> rows = new ArrayList<>();
      for (int from = 0; from == rows.size(); from += 7000) {
        String page = "/api/v1/queries/" + id + "/outputs/path?limit=7000&from=" + from;
        rows.addAll(nodes.get(3, page, OutputInfo.Page.class).rows());
      }
      Set<List<String>> expected = new HashSet<>();
      for (int to = 1; to <= CHAIN; to++) {
        for (int from = 0; from < to; from++) {
          expected.add(List.of(vertex(from) + "", vertex(to) + ""));
        }
      }
      assertEquals(expected.size(), rows.size());
      assertEquals(expected, new HashSet<>(rows));
    }
  }

  @Test
  void aClusteredLoadReplacesLostBlocksAndIsItsOwnIndex() throws Exception {
    try (InProcessCluster nodes = new InProcessCluster(root, 4, ServerSettings.Encryption.ALWAYS)) {
      Client client = nodes.client();
      GeneratorSpec graph = new GeneratorSpec("graph", 1, 1_500_000, Map.of("hub", "500000"));
      GeneratorSpec more = new GeneratorSpec("graph", 1, 20_000, Map.of());
      AtomicBoolean stopped = new AtomicBoolean();
      ProgressListener stopsANode =
          (_, done) -> {
            if (done > 0.5 && !stopped.getAndSet(true)) {
              nodes.stop(3);
            }
          };
      client.load("clustered", false, stopsANode).clusteredBy(List.of("from")).generate(graph);
      client.load("plain", false, (_, _) -> {}).generate(graph);
      QueryStatus clustered = paths(client, "clustered");
      assertEquals(paths(client, "plain").outputs(), clustered.outputs());
      assertEquals(
          List.of(),
          client.views("clustered").stream().filter(view -> view.rows() > 20_000).toList());

      client.load("clustered", true, (_, _) -> {}).generate(more);
      client.load("plain", true, (_, _) -> {}).generate(more);
      assertEquals(paths(client, "plain").outputs(), paths(client, "clustered").outputs());
      assertEquals(
          List.of(),
          client.views("clustered").stream().filter(view -> view.rows() > 20_000).toList());
    }
  }

  private static QueryStatus paths(Client client, String dataset) {
    QuerySubmission submission =
        new QuerySubmission(
            UUID.randomUUID().toString(), PATHS, dataset, null, null, null, null, null);
    QueryStatus ended = client.await(client.submit(submission).id(), _ -> {});
    assertEquals(QueryState.COMPLETE, ended.state(), ended.reason());
    return ended;
  }

  /** Past 2^53, where a JSON number would be rounded. */
  private static long vertex(long position) {
    return Long.MAX_VALUE - position;
  }

  private static void loadChain(InProcessCluster nodes) throws Exception {
    RelationSchema edge = RelationSchema.ofNumbers("edge", "x", "y");
    LoadApi.Begin begin = new LoadApi.Begin("load", "chain", false, List.of(Schema.of(edge)));
    String load = "/api/v1/loads/" + nodes.post(0, "/api/v1/loads", begin, LoadApi.class).id();
    int rows = CHAIN / 3;
    for (int block = 0; block < 3; block++) {
      long[][] columns = new long[2][rows];
      for (int row = 0; row < rows; row++) {
        columns[0][row] = vertex(block * rows + row);
        columns[1][row] = vertex(block * rows + row + 1L);
      }
      byte[] encoded = new RowBlock(edge.types(), columns, rows, new SymbolDictionary()).encode();
      for (int node : List.of(block, block + 1)) {
        nodes.post(node, load + "/relations/edge/blocks/" + block, encoded, LoadApi.Receipt.class);
      }
    }
    DatasetInfo loaded = nodes.post(2, load + "/commit", new LoadApi.Commit(3), DatasetInfo.class);
    assertEquals(CHAIN, loaded.relations().getFirst().rows(), "a repeated block counts once");
  }
}
