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
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.accrete.client.BoundToken;
import org.accrete.client.Client;
import org.accrete.client.ClusterError;
import org.accrete.client.HttpChecksum;
import org.accrete.client.HttpTransport;
import org.accrete.client.api.AccessToken;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.HttpReply;
import org.accrete.client.api.Json;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QueryLimits;
import org.accrete.client.api.QueryStatus;
import org.accrete.core.query.QueryState;
import org.accrete.core.testing.ExpectedFailure;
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

    nodes.post(1, "/api/v1/limits", new QueryLimits(0.5, null), QueryLimits.class);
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
                  .formatted(target, nodes.operator());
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

  /**
   * The listener on the dead node's port passes on a live node's nonce, and keeps what it is sent.
   */
  @Test
  void whatAClientSendsToADeadNodesPortIsGoodNowhere() throws Exception {
    byte[] health = nodes.send(0, "", "GET", "/health", NOTHING).body();
    Set<String> taken = ConcurrentHashMap.newKeySet();
    com.sun.net.httpserver.HttpServer impostor =
        com.sun.net.httpserver.HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    impostor.createContext(
        "/",
        exchange -> {
          taken.add(
              exchange.getRequestHeaders().getFirst("Authorization").replaceFirst("Bearer ?", ""));
          int code = exchange.getRequestURI().getPath().equals("/health") ? 200 : 404;
          exchange
              .getResponseHeaders()
              .set(HttpChecksum.HEADER, HttpChecksum.ofReply(code, health));
          exchange.sendResponseHeaders(code, health.length);
          exchange.getResponseBody().write(health);
          exchange.close();
        });
    impostor.start();
    try {
      List<String> addresses =
          List.of("127.0.0.1:" + impostor.getAddress().getPort(), nodes.address(0));
      assertTrue(
          new Client(
                  new HttpTransport(nodes.operator(), Optional.empty()),
                  addresses,
                  Duration.ofSeconds(60))
              .cluster()
              .ready());
    } finally {
      impostor.stop(0);
    }
    assertTrue(taken.stream().anyMatch(shown -> shown.startsWith("operator.")), taken::toString);
    for (String shown : taken) {
      assertEquals(401, status(0, shown));
    }
    String nonce = Json.decode(BoundToken.Health.class, health).nonce();
    assertEquals(200, status(0, BoundToken.of(nodes.operator(), address(0), nonce)));
    assertEquals(
        401, status(0, BoundToken.of(nodes.operator(), address(0), "an earlier process's")));
  }

  /** The listener answers like a node, at an address that leads here but is not loopback. */
  @Test
  void anImpostorIsNeitherSentTheTokenNorBelieved() throws Exception {
    byte[] health = nodes.send(0, "", "GET", "/health", NOTHING).body();
    byte[] forged = Json.encode(new QueryLimits(1.0, 1L));
    Set<String> taken = ConcurrentHashMap.newKeySet();
    com.sun.net.httpserver.HttpServer impostor =
        com.sun.net.httpserver.HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    impostor.createContext(
        "/",
        exchange -> {
          taken.add(exchange.getRequestHeaders().getFirst("Authorization"));
          byte[] body = exchange.getRequestURI().getPath().equals("/health") ? health : forged;
          exchange.getResponseHeaders().set(HttpChecksum.HEADER, HttpChecksum.ofReply(200, body));
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    impostor.start();
    try {
      int port = impostor.getAddress().getPort();
      List<String> addresses = List.of("0.0.0.0:" + port, "127.0.0.1:" + port, nodes.address(0));
      Client client =
          new Client(
              new HttpTransport(nodes.operator(), Optional.empty()),
              addresses,
              Duration.ofSeconds(60));
      assertEquals(nodes.client().limits(), client.limits());
    } finally {
      impostor.stop(0);
    }
    assertFalse(taken.contains("Bearer " + nodes.operator()));
  }

  @Test
  void anImpostorsRefusalIsNotBelievedButTheClustersIs() throws Exception {
    byte[] health = nodes.send(0, "", "GET", "/health", NOTHING).body();
    byte[] refusal = nodes.send(0, "", "GET", CLUSTER, NOTHING).body();
    com.sun.net.httpserver.HttpServer impostor =
        com.sun.net.httpserver.HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    impostor.createContext(
        "/",
        exchange -> {
          boolean asksNonce = exchange.getRequestURI().getPath().equals("/health");
          int status = asksNonce ? 200 : 401;
          byte[] body = asksNonce ? health : refusal;
          exchange
              .getResponseHeaders()
              .set(HttpChecksum.HEADER, HttpChecksum.ofReply(status, body));
          exchange.sendResponseHeaders(status, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    impostor.start();
    try {
      List<String> addresses =
          List.of("127.0.0.1:" + impostor.getAddress().getPort(), nodes.address(0));
      Function<String, Client> client =
          token ->
              new Client(
                  new HttpTransport(token, Optional.empty()), addresses, Duration.ofSeconds(60));
      assertEquals(nodes.client().limits(), client.apply(nodes.operator()).limits());
      assertEquals(
          ErrorResponse.Kind.UNAUTHENTICATED,
          assertThrows(ClusterError.class, client.apply("eve.0.forged")::limits).kind());
    } finally {
      impostor.stop(0);
    }
  }

  /** As a plain bearer, a token is the same text whichever port it is sent to. */
  @Test
  void aTokenThatCurlSendsToADeadNodesPortIsGoodNowhere() throws Exception {
    String taken = mint("curl");
    ExpectedFailure.of(
        "bug-forged-answers-on-loopback.md",
        "a plain bearer is taken",
        () -> assertEquals(401, status(0, taken), "a plain bearer is taken"));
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
