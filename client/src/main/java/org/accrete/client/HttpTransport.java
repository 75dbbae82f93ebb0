package org.accrete.client;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.HttpReply;
import org.accrete.client.api.Json;

/**
 * Sends a request only on a connection whose other end has proved that it is a node: by TLS, or
 * else by signing a challenge. Without TLS it shows only {@link BoundToken}s.
 */
public final class HttpTransport implements ClientTransport {
  private static final String AUTHORIZATION = "Authorization";
  private static final int UNAUTHENTICATED = ErrorResponse.Kind.UNAUTHENTICATED.status();

  /** One for the process, so that the connections of a discarded transport are closed too. */
  private static final ConnectionPool POOL = new ConnectionPool();

  private final String token;
  private final Optional<SSLSocketFactory> tls;
  private final PositionMemory memory;
  private volatile boolean tokenIsGenuine;

  public HttpTransport(String token, Optional<SSLContext> tls) {
    this(token, tls, PositionMemory.temporary());
  }

  public HttpTransport(String token, Optional<SSLContext> tls, PositionMemory memory) {
    this.memory = memory;
    this.token = token;
    this.tls = tls.map(SSLContext::getSocketFactory);
  }

  @Override
  public HttpReply exchange(String node, ApiRequest request, RequestAttempt attempt)
      throws IOException {
    Optional<ConnectionPool.Session> idle = POOL.take(this, node);
    if (idle.isPresent()) {
      try {
        return send(idle.get(), request, attempt);
      } catch (IOException e) {
        // The node may have closed the connection while it was idle, or have restarted.
        if (attempt.abandoned()) {
          throw e;
        }
      }
    }
    ClientConnection connection = new ClientConnection(node, tls, attempt);
    Optional<String> bearer = tls.isPresent() ? Optional.of(token) : handshake(connection);
    return bearer.isPresent()
        ? send(new ConnectionPool.Session(this, node, connection, bearer.get()), request, attempt)
        : unprovenRefusal(connection, attempt);
  }

  private HttpReply send(ConnectionPool.Session session, ApiRequest request, RequestAttempt attempt)
      throws IOException {
    attempt.onAbandon(session.connection()::close);
    Map<String, String> headers =
        new HashMap<>(Map.of(AUTHORIZATION, "Bearer " + session.bearer()));
    memory.furthest().ifPresent(seen -> headers.put(SeenPosition.HEADER, seen.text()));
    ClientConnection.Response response = session.connection().exchange(request, headers);
    SeenPosition.parse(response.header(SeenPosition.HEADER)).ifPresent(memory::note);
    attempt.onAbandon(() -> {});
    if (attempt.abandoned()) {
      session.connection().close();
    } else {
      POOL.put(session);
    }
    return response.reply();
  }

  /** Returns the token that is bound to the node, if the node proves that it knows the token. */
  private Optional<String> handshake(ClientConnection connection) throws IOException {
    if (token.isEmpty()) {
      return Optional.empty();
    }
    InetSocketAddress node = connection.peer();
    String challenge = UUID.randomUUID().toString();
    ClientConnection.Response health =
        connection.exchange(
            ApiRequest.HEALTH,
            Map.of(AUTHORIZATION, "Bearer " + greeting(node), BoundToken.CHALLENGE, challenge));
    if (!health.header(BoundToken.PROOF).equals(BoundToken.proof(token, node, challenge))) {
      return Optional.empty();
    }
    tokenIsGenuine = true;
    String nonce = Json.decode(BoundToken.Health.class, health.reply().body()).nonce();
    return Optional.of(BoundToken.of(token, node, nonce));
  }

  /** A node can prove nothing about a token that it does not know, but can say what is wrong. */
  private HttpReply unprovenRefusal(ClientConnection connection, RequestAttempt attempt)
      throws IOException {
    Map<String, String> headers = Map.of(AUTHORIZATION, "Bearer " + greeting(connection.peer()));
    HttpReply reply = connection.exchange(ApiRequest.get("limits"), headers).reply();
    connection.close();
    if (tokenIsGenuine || reply.status() != UNAUTHENTICATED) {
      throw new IOException(ClientConnection.NOT_A_NODE);
    }
    attempt.markUnproven();
    return reply;
  }

  private String greeting(InetSocketAddress node) {
    return token.isEmpty() ? "" : BoundToken.of(token, node, BoundToken.NO_NONCE);
  }
}
