package org.accrete.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.accrete.client.api.AccessToken;
import org.accrete.client.api.ClusterStatus;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.HttpReply;
import org.accrete.client.api.Json;
import org.accrete.client.api.LoadApi;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QueryStatus;
import org.accrete.client.api.QuerySubmission;
import org.accrete.server.security.TokenSigner;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What strangers, analysts and garbage can and cannot do to a node. */
class SafetyTest {
  private static final byte[] NOTHING = new byte[0];

  @TempDir static Path root;
  private static InProcessCluster nodes;

  @BeforeAll
  static void start() throws Exception {
    nodes = new InProcessCluster(root, 1, ServerSettings.Encryption.OFF_LOOPBACK);
    Files.writeString(root.resolve("secret.facts"), "1\n");
    Files.writeString(root.resolve("allowed/open.facts"), "1\n2\n");
    Files.createSymbolicLink(root.resolve("allowed/link.facts"), root.resolve("secret.facts"));
    Files.createSymbolicLink(root.resolve("allowed/up"), root);
  }

  @AfterAll
  static void stop() {
    nodes.close();
  }

  @ParameterizedTest
  @CsvSource({
    "/health, 200",
    "/openapi.yaml, 200",
    "/api/v1/cluster, 401",
    "//api/v1/cluster, 401",
    "/metrics, 401",
    "/%61pi/v1/cluster, 404",
    "/../junit-platform.properties, 404"
  })
  void aStrangerSeesOnlyOpenPages(String target, int status) throws Exception {
    assertEquals(
        status, nodes.send(0, TokenSigner.random().operator(), "GET", target, NOTHING).status());
  }

  @Test
  void analystsCannotTouchEachOthersWork() throws Exception {
    String ada = mint("ada");
    String bob = mint("bob");
    String endless = ".decl n(x: number)\n.output n\nn(0).\nn(x + 1) :- n(x).";
    QuerySubmission submission =
        new QuerySubmission(
            null, new ProgramText("n.dl", endless), null, null, null, null, null, null);
    HttpReply submitted = nodes.send(0, ada, "POST", "/api/v1/queries", submission);
    String query = "/api/v1/queries/" + InProcessCluster.succeed(submitted, QueryStatus.class).id();

    assertEquals(500, nodes.send(0, ada, "GET", query + "/outputs/n", NOTHING).status());
    assertEquals(403, nodes.send(0, bob, "POST", query + "/cancel", NOTHING).status());
    assertEquals(200, nodes.send(0, ada, "POST", query + "/cancel", NOTHING).status());
    assertEquals(403, nodes.send(0, bob, "DELETE", query, NOTHING).status());
    AccessToken.Request another = new AccessToken.Request("eve", null);
    assertEquals(403, nodes.send(0, bob, "POST", "/api/v1/tokens", another).status());
  }

  @Test
  void aBatchOfTasksCountsEachOnceAndAnOverlongOneIsRefused() throws Exception {
    LoadApi.Source source =
        InProcessCluster.succeed(cut("allowed", "open.facts"), LoadApi.Source.class);
    LoadApi.Begin begin = new LoadApi.Begin("batch", "batch", false, source.relations());
    String load = "/api/v1/loads/" + nodes.post(0, "/api/v1/loads", begin, LoadApi.class).id();
    LoadApi.Task task = source.tasks().getFirst();
    var overlong = new LoadApi.TaskBatch(Collections.nCopies(65, task));
    assertEquals(
        400, nodes.send(0, nodes.operator(), "POST", load + "/task-batches", overlong).status());
    var twice = new LoadApi.TaskBatch(List.of(task, task));
    List<LoadApi.Receipt> receipts =
        nodes.post(0, load + "/task-batches", twice, LoadApi.BatchReceipt.class).receipts();
    assertEquals(List.of(2L, 2L), receipts.stream().map(LoadApi.Receipt::rows).toList());
    DatasetInfo loaded = nodes.post(0, load + "/commit", new LoadApi.Commit(1), DatasetInfo.class);
    assertEquals(2, loaded.relations().getFirst().rows());
  }

  @Test
  void anAllowedFileIsLoadedByTheNode() throws Exception {
    LoadApi.Source source =
        InProcessCluster.succeed(cut("allowed", "open.facts"), LoadApi.Source.class);
    LoadApi.Begin begin = new LoadApi.Begin("files", "files", false, source.relations());
    String load = "/api/v1/loads/" + nodes.post(0, "/api/v1/loads", begin, LoadApi.class).id();
    long blocks = 0;
    for (LoadApi.Task task : source.tasks()) {
      blocks += nodes.post(0, load + "/tasks", task, LoadApi.Receipt.class).blocks();
    }
    DatasetInfo loaded =
        nodes.post(0, load + "/commit", new LoadApi.Commit(blocks), DatasetInfo.class);
    assertEquals(2, loaded.relations().getFirst().rows());
  }

  @ParameterizedTest
  @CsvSource({
    "., secret.facts",
    "allowed, ../secret.facts",
    "allowed, link.facts",
    "allowed, *.facts",
    "allowed, up/secret.facts",
    "allowed/up, secret.facts",
    "allowed, /etc/passwd"
  })
  void noOtherFileIsRead(String folder, String filename) throws Exception {
    assertEquals(403, cut(folder, filename).status());
  }

  @Test
  void aBadProgramIsRefusedWithItsPlace() throws Exception {
    ProgramText program = new ProgramText("bad.dl", ".decl a(x: number)\na(y) :- a(x).");
    HttpReply reply = nodes.send(0, nodes.operator(), "POST", "/api/v1/check", program);
    ErrorResponse problem = Json.decode(ErrorResponse.class, reply.body());
    assertEquals(ErrorResponse.Kind.INVALID, problem.kind());
    assertEquals(2, problem.diagnostics().getFirst().line());
  }

  /**
   * Also holds the description to the routes: a path that only it has would give a 404 of its own.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {"", "null", "{}", "[1]", "{\"program\": {}}", "{\"facts\": [null]}", "\0\0\0"})
  void everyDescribedRouteSurvivesANonsenseBody(String body) throws Exception {
    String description = InProcessCluster.text(nodes.send(0, "", "GET", "/openapi.yaml", NOTHING));
    String path = "";
    for (String line : description.lines().toList()) {
      if (line.startsWith("  /")) {
        path = line.replaceAll("[ :]", "").replaceAll("\\{\\w+}", "999");
      } else if (line.matches("    (get|post|delete):")) {
        String method = line.replaceAll("\\W", "").toUpperCase(Locale.ROOT);
        HttpReply reply = nodes.send(0, nodes.operator(), method, path, body.getBytes(UTF_8));
        assertTrue(reply.status() < 500, path + ": " + InProcessCluster.text(reply));
        assertFalse(InProcessCluster.text(reply).contains("the API has no"), method + " " + path);
      }
    }
  }

  @Test
  void garbageClosesItsOwnConnectionOnly() throws Exception {
    Random random = new Random(7);
    List<String> openings =
        List.of(
            "",
            "GET / HTTP/1.1\r\n",
            "POST /api/v1/check HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n",
            "POST /api/v1/check HTTP/1.1\r\nContent-Length: -1\r\n\r\n",
            "POST /api/v1/check HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n");
    for (int round = 0; round < 200; round++) {
      byte[] noise = new byte[20_000];
      random.nextBytes(noise);
      URI address = URI.create("http://" + nodes.address(0));
      try (Socket socket = new Socket(address.getHost(), address.getPort())) {
        socket.setSoTimeout(50_000);
        socket.getOutputStream().write(openings.get(round % openings.size()).getBytes(UTF_8));
        socket.getOutputStream().write(noise);
        socket.getInputStream().readAllBytes();
      } catch (SocketException _) {
        // A reset is also a closed connection. A timeout is not, and fails the test.
      }
    }
    assertTrue(nodes.get(0, "/api/v1/cluster", ClusterStatus.class).ready());
  }

  @Test
  void metricsCountTheNodes() throws Exception {
    String metrics =
        InProcessCluster.text(nodes.send(0, nodes.operator(), "GET", "/metrics", NOTHING));
    assertTrue(metrics.contains("\naccrete_nodes{state=\"up\"} 1.0\n"), metrics);
    assertTrue(metrics.contains("\nprocess_cpu_seconds_total "), metrics);
    assertTrue(metrics.contains("\naccrete_node_processor_seconds_total{activity=\"stolen\"} "));
    assertTrue(metrics.contains("\naccrete_node_frames_total "), metrics);
  }

  private static String mint(String analyst) throws Exception {
    return nodes
        .post(0, "/api/v1/tokens", new AccessToken.Request(analyst, 1), AccessToken.class)
        .token();
  }

  private static HttpReply cut(String folder, String filename) throws Exception {
    String schema = ".decl r(x: number)\n.input r(filename=\"" + filename + "\")";
    LoadApi.ServerFiles files =
        new LoadApi.ServerFiles(new ProgramText("r.dl", schema), root.resolve(folder).toString());
    return nodes.send(0, nodes.operator(), "POST", "/api/v1/sources/files", files);
  }
}
