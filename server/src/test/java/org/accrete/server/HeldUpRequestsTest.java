package org.accrete.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.HttpReply;
import org.accrete.client.api.LoadApi;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QueryLimits;
import org.accrete.client.api.QueryStatus;
import org.accrete.client.api.Schema;
import org.accrete.core.rows.RelationSchema;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests that a node holds, or is slow to be sent, while their clients go on elsewhere. */
@Timeout(180)
class HeldUpRequestsTest {
  private static final byte[] NOTHING = new byte[0];

  @TempDir static Path root;
  private static InProcessCluster nodes;

  @BeforeAll
  static void start() throws Exception {
    nodes = new InProcessCluster(root, 1, ServerSettings.Encryption.OFF_LOOPBACK);
  }

  @AfterAll
  static void stop() {
    nodes.close();
  }

  /** The request's last line is held back, and its connection is left open. */
  @ParameterizedTest
  @CsvSource({"named, &request_id=one-drop, 404", "anonymous, '', 412"})
  void aDropThatWasRefusedElsewhereLeavesALaterLoadAlone(String name, String id, int status)
      throws Exception {
    String target = "/api/v1/datasets/" + name + "?if_match=" + load(name).version() + id;
    nodes.client().drop(name);
    try (Socket slow = connect()) {
      write(slow, "GET /health HTTP/1.1\r\n\r\n");
      readUntil(slow, "}");
      write(
          slow,
          "DELETE %s HTTP/1.1\r\nAuthorization: Bearer %s\r\n"
              .formatted(target, nodes.bearer(0, nodes.operator())));
      Thread.sleep(300);
      assertEquals(404, nodes.send(0, nodes.operator(), "DELETE", target, NOTHING).status());
      load(name);
      write(slow, "\r\n");
      assertTrue(readUntil(slow, "\n").startsWith("HTTP/1.1 " + status));
    }
    assertEquals(name, nodes.client().dataset(name).name());
  }

  /** The proxy connects only now, so the node cannot tell its copy from a new request. */
  @Test
  void aDropWithNoIdThatAProxyHeldLeavesALaterLoadAlone() throws Exception {
    String target = "/api/v1/datasets/proxied";
    assertEquals(404, nodes.send(0, nodes.operator(), "DELETE", target, NOTHING).status());
    load("proxied");
    try (Socket proxy = connect()) {
      write(
          proxy,
          "DELETE %s HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n"
              .formatted(target, nodes.bearer(0, nodes.operator())));
      readUntil(proxy, "\n");
    }
    assertEquals(200, nodes.send(0, nodes.operator(), "GET", target, NOTHING).status());
  }

  @Test
  void nothingIsDestroyedWithoutAVersion() throws Exception {
    DatasetInfo kept = load("kept");
    String drain = "/api/v1/nodes/" + nodes.address(0) + "/drain";
    Map<String, Object> replacement =
        Map.of(
            "save_as",
            "kept",
            "replace",
            true,
            "program",
            new ProgramText("q.dl", ".decl edge(x: number) .output edge edge(1)."));
    List<HttpReply> replies =
        List.of(
            nodes.send(
                0, nodes.operator(), "DELETE", "/api/v1/datasets/kept?request_id=a", NOTHING),
            nodes.send(
                0, nodes.operator(), "DELETE", "/api/v1/datasets/kept/relations/edge", NOTHING),
            nodes.send(0, nodes.operator(), "DELETE", "/api/v1/datasets/kept/views/all", NOTHING),
            nodes.send(0, nodes.operator(), "POST", "/api/v1/queries", replacement),
            nodes.send(0, nodes.operator(), "POST", "/api/v1/limits", new QueryLimits(1.0, null)),
            nodes.send(0, nodes.operator(), "POST", drain, NOTHING),
            nodes.send(0, nodes.operator(), "DELETE", drain, NOTHING));

    for (HttpReply reply : replies) {
      assertEquals(428, reply.status(), InProcessCluster.text(reply));
      assertTrue(InProcessCluster.text(reply).contains("If-Match"));
    }
    assertEquals(kept.version(), nodes.client().dataset("kept").version());
  }

  @Test
  void anETagServesAsIfMatchOnce() throws Exception {
    load("tagged");
    String head = exchange("GET /api/v1/datasets/tagged", "");
    String tag =
        head.lines().filter(line -> line.startsWith("etag: ")).findAny().orElseThrow().substring(6);
    String drop = "DELETE /api/v1/datasets/tagged";

    assertTrue(exchange(drop, "If-Match: *\r\n").startsWith("HTTP/1.1 400"));
    assertTrue(exchange(drop, "If-Match: " + tag + "\r\n").startsWith("HTTP/1.1 200"));
    load("tagged");
    assertTrue(exchange(drop, "If-Match: " + tag + "\r\n").startsWith("HTTP/1.1 412"));
  }

  /** As from a script that failed to get one. All its drops would pass for copies of the first. */
  @Test
  void anEmptyIdIsRefused() throws Exception {
    load("unset");
    String drop = "/api/v1/datasets/unset?request_id=";
    assertEquals(400, nodes.send(0, nodes.operator(), "DELETE", drop, NOTHING).status());
    Map<String, Object> submission =
        Map.of(
            "request_id",
            "",
            "dataset",
            "unset",
            "program",
            new ProgramText("q.dl", "?- edge(x)."));
    assertEquals(
        400, nodes.send(0, nodes.operator(), "POST", "/api/v1/queries", submission).status());
  }

  @Test
  void aSubmissionThatTookEffectIsNotRefusedOnceItsDataSetHasGone() throws Exception {
    load("sky");
    Map<String, Object> submission =
        Map.of(
            "request_id",
            "once",
            "dataset",
            "sky",
            "program",
            new ProgramText("q.dl", "?- edge(x)."));
    String first = nodes.post(0, "/api/v1/queries", submission, QueryStatus.class).id();
    nodes.client().drop("sky");
    assertEquals(first, nodes.post(0, "/api/v1/queries", submission, QueryStatus.class).id());
  }

  @Test
  void aRefusedSubmissionStaysRefusedButMayBeCorrected() throws Exception {
    Map<String, Object> submission =
        new HashMap<>(
            Map.of(
                "request_id",
                "early",
                "dataset",
                "web",
                "program",
                new ProgramText("q.dl", "?- edge(x).")));
    int refused = nodes.send(0, nodes.operator(), "POST", "/api/v1/queries", submission).status();
    assertEquals(4, refused / 100);
    load("web");
    assertEquals(
        refused, nodes.send(0, nodes.operator(), "POST", "/api/v1/queries", submission).status());
    submission.put("program", new ProgramText("q.dl", "?- edge(y)."));
    nodes.post(0, "/api/v1/queries", submission, QueryStatus.class);
  }

  @Test
  void aRequestOfThousandsOfHeadersClosesItsConnection() throws Exception {
    try (Socket stranger = connect()) {
      write(stranger, "GET /health HTTP/1.1\r\n" + "a:b\r\n".repeat(1500) + "\r\n");
      assertEquals("", readUntil(stranger, "\n"));
    }
  }

  /** The route would be that of the listing, and the checks those of a query's status. */
  @Test
  void anAddressWithAFragmentIsRefused() throws Exception {
    try (Socket client = connect()) {
      write(
          client,
          "GET /api/v1/queries/# HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n"
              .formatted(nodes.bearer(0, nodes.operator())));
      assertTrue(readUntil(client, "\n").startsWith("HTTP/1.1 400"));
    }
  }

  @Test
  void aSaveThatHasActedIsNotSaidToHaveFailedOnceItsProgramCannotCompile() throws Exception {
    load("source");
    Map<String, Object> save =
        Map.of(
            "request_id", "one-save",
            "dataset", "source",
            "save_as", "copied",
            "program", new ProgramText("p.dl", ".decl s(x: number) .output s s(x) :- edge(x)."));
    String id = nodes.post(0, "/api/v1/queries", save, QueryStatus.class).id();
    nodes.client().await(id, _ -> {});
    nodes.send(0, nodes.operator(), "DELETE", "/api/v1/queries/" + id, NOTHING);
    nodes.client().drop("source");

    assertEquals(410, nodes.send(0, nodes.operator(), "POST", "/api/v1/queries", save).status());
  }

  private static DatasetInfo load(String dataset) throws Exception {
    Schema edge = Schema.of(RelationSchema.ofNumbers("edge", "x"));
    LoadApi.Begin begin =
        new LoadApi.Begin(UUID.randomUUID().toString(), dataset, false, List.of(edge));
    String load = nodes.post(0, "/api/v1/loads", begin, LoadApi.class).id();
    return nodes.post(
        0, "/api/v1/loads/" + load + "/commit", new LoadApi.Commit(0), DatasetInfo.class);
  }

  /** Returns the head of the reply. */
  private static String exchange(String request, String headers) throws Exception {
    try (Socket client = connect()) {
      write(
          client,
          "%s HTTP/1.1\r\nAuthorization: Bearer %s\r\n%s\r\n"
              .formatted(request, nodes.bearer(0, nodes.operator()), headers));
      return readUntil(client, "\r\n\r\n");
    }
  }

  private static Socket connect() throws IOException {
    URI address = URI.create("http://" + nodes.address(0));
    return new Socket(address.getHost(), address.getPort());
  }

  private static void write(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  /** Or until the connection ends. */
  private static String readUntil(Socket socket, String end) throws IOException {
    StringBuilder text = new StringBuilder();
    try {
      for (int next;
          !text.toString().endsWith(end) && (next = socket.getInputStream().read()) >= 0; ) {
        text.append((char) next);
      }
    } catch (SocketException _) {
      // A reset ends it too.
    }
    return text.toString();
  }
}
