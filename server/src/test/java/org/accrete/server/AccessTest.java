package org.accrete.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.client.BoundToken;
import org.accrete.client.Client;
import org.accrete.client.ClusterError;
import org.accrete.client.HttpTransport;
import org.accrete.client.api.AccessToken;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.HttpReply;
import org.accrete.client.api.Json;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QueryLimits;
import org.accrete.client.api.QueryStatus;
import org.accrete.core.query.QueryState;
import org.accrete.server.security.Credentials;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tokens, ceilings and connections, on three nodes. */
class AccessTest {
  private static final byte[] NOTHING = new byte[0];
  private static final String CLUSTER = "/api/v1/cluster";
  private static final String ENDLESS =
      ".decl n(min x: number)\n.output n\nn(0).\nn(x - 1) :- n(x).";

  @TempDir static Path root;
  private static InProcessCluster nodes;

  @BeforeAll
  static void start() throws Exception {
    nodes = new InProcessCluster(root, 3, ServerSettings.Encryption.OFF_LOOPBACK);
  }

  @AfterAll
  static void stop() {
    nodes.close();
  }

  @Test
  void everyNodeRefusesARevokedTokenAndTakesTheAnalystsOthers() throws Exception {
    String leaked = mint("ada");
    String other = mint("ada");
    assertEquals(
        403,
        nodes
            .send(0, other, "POST", "/api/v1/tokens/revoke", new AccessToken.Revoke(leaked, null))
            .status());
    nodes.post(0, "/api/v1/tokens/revoke", new AccessToken.Revoke(leaked, null), Object.class);
    awaitRefusal(leaked);
    assertEquals(200, status(1, other));

    nodes.post(0, "/api/v1/tokens/revoke", new AccessToken.Revoke(null, "ada"), Object.class);
    awaitRefusal(other);
    assertEquals(200, status(2, mint("ada")));
  }

  @Test
  void aRequestForATokenThatIsRepeatedAfterARevocationLetsNobodyIn() throws Exception {
    String path = "/api/v1/tokens?request_id=once";
    AccessToken.Request wanted = new AccessToken.Request("grace", null);
    String token = nodes.post(0, path, wanted, AccessToken.class).token();
    nodes.post(0, "/api/v1/tokens/revoke", new AccessToken.Revoke(null, "grace"), Object.class);

    assertEquals(token, nodes.post(1, path, wanted, AccessToken.class).token());
    awaitRefusal(token);
  }

  /** Release 0.1.0 took a serial number from its node's clock, and did not log it. */
  @Test
  void anAnalystsRevocationCoversAnOlderReleasesTokenFromAFastClock() throws Exception {
    long nextYear = 1000 * Instant.now().plus(Duration.ofDays(365)).toEpochMilli();
    String old =
        new Credentials(root.resolve("credentials"))
            .tokens()
            .mint("fritz", Optional.empty(), nextYear);
    nodes.post(0, "/api/v1/tokens/revoke", new AccessToken.Revoke(null, "fritz"), Object.class);
    awaitRefusal(old);
    assertEquals(200, status(2, mint("fritz")));
  }

  @Test
  void anAnalystCannotPassTheCeilingsAndALoweredOneEndsARunningQuery() throws Exception {
    String bob = mint("bob");
    assertEquals(403, submit(bob, 1e6, null).status());
    assertEquals(403, submit(bob, null, 1L << 50).status());
    assertEquals(
        403, nodes.send(0, bob, "POST", "/api/v1/limits", new QueryLimits(1e6, null)).status());
    String bobs = InProcessCluster.succeed(submit(bob, 3600.0, null), QueryStatus.class).id();
    String operators =
        InProcessCluster.succeed(submit(nodes.operator(), 1e6, null), QueryStatus.class).id();

    nodes.client().setLimits(new QueryLimits(0.5, null));
    QueryStatus ended = nodes.get(0, "/api/v1/queries/" + bobs + "?wait=60", QueryStatus.class);
    assertTrue(String.valueOf(ended.reason()).contains("time limit of 0.5 s"), ended.reason());
    assertEquals(
        QueryState.CANCELLED,
        nodes
            .post(0, "/api/v1/queries/" + operators + "/cancel", NOTHING, QueryStatus.class)
            .state());
  }

  @Test
  void connectionsWithoutATokenDoNotKeepOthersOut() throws Exception {
    List<Socket> idle = new ArrayList<>();
    try {
      for (int i = 0; i < 1100; i++) {
        idle.add(new Socket(InetAddress.getLoopbackAddress(), address(1).getPort()));
        idle.getLast().getOutputStream().write("GET /hea".getBytes(UTF_8));
      }
      for (String target : List.of("/health", CLUSTER)) {
        try (Socket fresh = new Socket(InetAddress.getLoopbackAddress(), address(1).getPort())) {
          String request =
              "GET %s HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n"
                  .formatted(target, nodes.bearer(1, nodes.operator()));
          fresh.getOutputStream().write(request.getBytes(UTF_8));
          assertEquals("HTTP/1.1 200", new String(fresh.getInputStream().readNBytes(12), UTF_8));
        }
      }
    } finally {
      for (Socket socket : idle) {
        socket.close();
      }
    }
  }

  /** The listener on the dead node's port passes on a live node's nonce. */
  @Test
  void whatAClientSendsToADeadNodesPortIsGoodNowhere() throws Exception {
    try (Impostor impostor = new Impostor(health(), 404, health())) {
      assertTrue(client(nodes.operator(), impostor.address(), nodes.address(0)).cluster().ready());
      assertFalse(impostor.bearers().isEmpty());
      for (String shown : impostor.bearers()) {
        assertEquals(401, statusAsIs(shown));
      }
    }
    assertEquals(200, statusAsIs(nodes.bearer(0, nodes.operator())));
    for (String nonce : List.of("an earlier process's", BoundToken.NO_NONCE)) {
      assertEquals(401, statusAsIs(BoundToken.of(nodes.operator(), address(0), nonce)));
    }
  }

  /** The client has used the node, and does not know that it has gone. */
  @Test
  void whoeverTakesOverANodesPortIsSentNoRequest(@TempDir Path own) throws Exception {
    try (var one = new InProcessCluster(own, 1, ServerSettings.Encryption.OFF_LOOPBACK)) {
      HttpTransport transport = new HttpTransport(one.operator(), Optional.empty());
      List<String> address = List.of(one.address(0));
      new Client(transport, address, Duration.ofSeconds(60)).limits();
      byte[] health = one.send(0, "", "GET", "/health", NOTHING).body();
      one.stop(0);
      int port = URI.create("http://" + one.address(0)).getPort();
      try (Impostor impostor = new Impostor(port, health, 404, health)) {
        Client client = new Client(transport, address, Duration.ofSeconds(3));
        assertThrows(ClusterError.class, () -> client.dataset("unpublished"));
        assertEquals(Set.of("/health", "/api/v1/limits"), impostor.targets());
      }
    }
  }

  /** The listener answers like a node, at an address that leads here but is not loopback. */
  @Test
  void anImpostorIsNeitherSentTheTokenNorBelieved() throws Exception {
    try (Impostor impostor = new Impostor(health(), 200, Json.encode(new QueryLimits(1.0, 1L)))) {
      String anyLocal = impostor.address().replace("127.0.0.1", "0.0.0.0");
      Client client = client(nodes.operator(), anyLocal, impostor.address(), nodes.address(0));
      assertEquals(nodes.client().limits(), client.limits());
      assertFalse(impostor.bearers().contains(nodes.operator()));
    }
  }

  @Test
  void anImpostorsRefusalIsNotBelievedButTheClustersIs() throws Exception {
    byte[] refusal = nodes.send(0, "", "GET", CLUSTER, NOTHING).body();
    try (Impostor impostor = new Impostor(health(), 401, refusal)) {
      String[] addresses = {impostor.address(), nodes.address(0)};
      assertEquals(nodes.client().limits(), client(nodes.operator(), addresses).limits());
      for (String wrong : List.of("eve.0.forged", "")) {
        assertEquals(
            ErrorResponse.Kind.UNAUTHENTICATED,
            assertThrows(ClusterError.class, client(wrong, addresses)::limits).kind());
      }
    }
  }

  /** As a plain bearer, a token is the same text whichever port it is sent to. */
  @Test
  void aTokenThatCurlSendsToADeadNodesPortIsGoodNowhere() throws Exception {
    assertEquals(401, statusAsIs(mint("curl")), "a plain bearer is taken");
    assertEquals(401, statusAsIs(nodes.operator()), "a plain bearer is taken");
  }

  @Test
  void aMonitoringTokenReadsOnlyMetricsUntilItIsRevoked() throws Exception {
    String token = nodes.client().token(new AccessToken.Request("scraper", null, true)).token();
    assertEquals(200, nodes.send(1, token, "GET", "/metrics", NOTHING).status());
    for (String target : List.of(CLUSTER, "/api/v1/queries/1", "/metrics/../api/v1/datasets")) {
      assertEquals(403, nodes.send(1, token, "GET", target, NOTHING).status(), target);
    }
    assertEquals(403, submit(token, null, null).status());
    assertEquals(403, nodes.send(1, token, "POST", "/api/v1/invitations", NOTHING).status());
    assertEquals(401, status(1, token.replace("-metrics.", ".")));

    nodes.client().revoke(new AccessToken.Revoke(token, null));
    assertEquals(401, nodes.send(1, token, "GET", "/metrics", NOTHING).status());
  }

  @Test
  void theOperatorsTokenCanBeChanged(@TempDir Path own) throws Exception {
    try (InProcessCluster one =
        new InProcessCluster(own, 1, ServerSettings.Encryption.OFF_LOOPBACK)) {
      AccessToken.Revoke old = new AccessToken.Revoke(one.operator(), null);
      assertThrows(ClusterError.class, () -> one.client().revoke(old));
      String next = one.client().token(new AccessToken.Request("operator", null, false)).token();
      client(next, one.address(0)).revoke(old);

      assertEquals(401, one.send(0, one.operator(), "GET", CLUSTER, NOTHING).status());
      Client operator = client(next, one.address(0));
      assertThrows(
          ClusterError.class, () -> operator.revoke(new AccessToken.Revoke(null, "operator")));
      assertEquals("vera", operator.token(new AccessToken.Request("vera", 1, false)).analyst());
    }
  }

  private static Client client(String token, String... addresses) {
    return new Client(
        new HttpTransport(token, Optional.empty()), List.of(addresses), Duration.ofSeconds(60));
  }

  private static byte[] health() throws Exception {
    return nodes.send(0, "", "GET", "/health", NOTHING).body();
  }

  private static int statusAsIs(String bearer) throws Exception {
    return nodes.sendAsIs(0, bearer, "GET", CLUSTER, NOTHING).status();
  }

  private static InetSocketAddress address(int node) {
    return new InetSocketAddress(
        InetAddress.getLoopbackAddress(), URI.create("http://" + nodes.address(node)).getPort());
  }

  private static void awaitRefusal(String token) throws Exception {
    Instant deadline = Instant.now().plusSeconds(60);
    for (int node = 0; node < 3; node++) {
      while (status(node, token) != 401) {
        assertTrue(Instant.now().isBefore(deadline), "node " + node + " still takes the token");
      }
    }
  }

  private static int status(int node, String token) throws Exception {
    return nodes.send(node, token, "GET", CLUSTER, NOTHING).status();
  }

  private static HttpReply submit(String token, @Nullable Double seconds, @Nullable Long bytes)
      throws Exception {
    Map<String, Object> body = new HashMap<>(Map.of("program", new ProgramText("n.dl", ENDLESS)));
    body.put("time_limit_seconds", seconds);
    body.put("memory_limit_bytes", bytes);
    return nodes.send(0, token, "POST", "/api/v1/queries", body);
  }

  private static String mint(String analyst) throws Exception {
    return nodes
        .post(0, "/api/v1/tokens", new AccessToken.Request(analyst, null), AccessToken.class)
        .token();
  }
}
