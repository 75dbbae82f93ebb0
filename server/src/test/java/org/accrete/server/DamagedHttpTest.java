package org.accrete.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.accrete.client.BoundToken;
import org.accrete.client.Client;
import org.accrete.client.HttpChecksum;
import org.accrete.client.HttpTransport;
import org.accrete.client.api.Json;
import org.accrete.client.api.QueryLimits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Without TLS, a bit that flips between a client and a node changes nothing. */
class DamagedHttpTest {
  private static final String TOKEN = "vera.0-1.signature";

  @Test
  void aNodeDoesNotActOnADamagedTarget(@TempDir Path root) throws Exception {
    try (InProcessCluster nodes =
        new InProcessCluster(root, 1, ServerSettings.Encryption.OFF_LOOPBACK)) {
      String meant = "/api/v1/datasets/run2?request_id=1";
      assertTrue(delete(nodes, meant, meant).startsWith("HTTP/1.1 "));
      assertEquals("", delete(nodes, meant, meant.replace("run2", "run3")));
    }
  }

  private static String delete(InProcessCluster nodes, String meant, String arrived)
      throws Exception {
    String checksum = HttpChecksum.ofRequest("DELETE", meant, 0);
    String request =
        String.join(
            "\r\n",
            "DELETE " + arrived + " HTTP/1.1",
            "Connection: close",
            "Authorization: Bearer " + nodes.bearer(0, nodes.operator()),
            HttpChecksum.HEADER + ": " + checksum,
            "\r\n");
    int port = URI.create("http://" + nodes.address(0)).getPort();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  @Test
  void aClientAsksAgainAfterADamagedReply() throws IOException {
    QueryLimits limits = new QueryLimits(1.0, 2L);
    AtomicBoolean struck = new AtomicBoolean();
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          String challenge = exchange.getRequestHeaders().getFirst(BoundToken.CHALLENGE);
          byte[] body = Json.encode(challenge != null ? new BoundToken.Health("", "n") : limits);
          exchange.getResponseHeaders().set(HttpChecksum.HEADER, HttpChecksum.ofReply(200, body));
          if (challenge != null) {
            String proof = BoundToken.proof(TOKEN, node.getAddress(), challenge);
            exchange.getResponseHeaders().set(BoundToken.PROOF, proof);
          } else {
            body = struck.getAndSet(true) ? body : Json.encode(new QueryLimits(1.0, 3L));
          }
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    node.start();
    try {
      Client client =
          new Client(
              new HttpTransport(TOKEN, Optional.empty()),
              List.of("127.0.0.1:" + node.getAddress().getPort()),
              Duration.ofSeconds(60));
      assertEquals(limits, client.limits());
    } finally {
      node.stop(0);
    }
  }
}
