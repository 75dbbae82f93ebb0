package org.accrete.client;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.HttpReply;
import org.accrete.client.api.Json;

/**
 * HTTP or HTTPS over the JDK's blocking client, which starts faster than its asynchronous one.
 * Without TLS it sends only {@link BoundToken}s, and believes only replies that prove their origin.
 */
public final class HttpTransport implements ClientTransport {
  private static final int CONNECT_MILLIS = 5_000;
  private static final int UNAUTHENTICATED = ErrorResponse.Kind.UNAUTHENTICATED.status();

  private record Signed(HttpReply reply, boolean proven) {}

  private final String token;
  private final Map<InetSocketAddress, String> boundByNode = new ConcurrentHashMap<>();
  private final Optional<SSLSocketFactory> tls;
  private volatile boolean tokenIsGenuine;

  public HttpTransport(String token, Optional<SSLContext> tls) {
    this.token = token;
    this.tls = tls.map(SSLContext::getSocketFactory);
  }

  @Override
  public HttpReply exchange(String node, ApiRequest request, RequestAttempt attempt)
      throws IOException {
    if (tls.isPresent() || token.isEmpty()) {
      return send(open(node, request.fullTarget()), token, request, attempt);
    }
    // Resolved once, so that a token goes to the very address to which it is bound.
    URI uri = URI.create("http://" + node);
    InetSocketAddress address =
        new InetSocketAddress(InetAddress.getByName(uri.getHost()), uri.getPort());
    String known = boundByNode.get(address);
    Signed answer = known == null ? null : sendBound(address, known, request, attempt);
    // A node that has restarted refuses what was bound to its earlier process.
    if (answer == null || answer.reply().status() == UNAUTHENTICATED) {
      String bound = bind(address, attempt);
      boundByNode.put(address, bound);
      answer = sendBound(address, bound, request, attempt);
    }
    if (answer.proven()) {
      tokenIsGenuine = true;
      return answer.reply();
    } else if (answer.reply().status() == UNAUTHENTICATED && !tokenIsGenuine) {
      // A node can prove nothing about a token that it does not know.
      attempt.markUnproven();
      return answer.reply();
    }
    throw new IOException("its answer is not from a node of this cluster");
  }

  private String bind(InetSocketAddress node, RequestAttempt attempt) throws IOException {
    HttpReply reply =
        sendChecked(
            open(literal(node), ApiRequest.HEALTH.target()), "", ApiRequest.HEALTH, attempt);
    try {
      return BoundToken.of(token, node, Json.decode(BoundToken.Health.class, reply.body()).nonce());
    } catch (IllegalArgumentException e) {
      throw new IOException("its answer is not Accrete's", e);
    }
  }

  private Signed sendBound(
      InetSocketAddress node, String bound, ApiRequest request, RequestAttempt attempt)
      throws IOException {
    String challenge = UUID.randomUUID().toString();
    HttpURLConnection connection = open(literal(node), request.fullTarget());
    connection.setRequestProperty(BoundToken.CHALLENGE, challenge);
    HttpReply reply = sendChecked(connection, bound, request, attempt);
    String proof = BoundToken.proof(token, node, challenge);
    return new Signed(reply, proof.equals(connection.getHeaderField(BoundToken.PROOF)));
  }

  private static HttpReply sendChecked(
      HttpURLConnection connection, String bearer, ApiRequest request, RequestAttempt attempt)
      throws IOException {
    String target = connection.getURL().getFile();
    connection.setRequestProperty(
        HttpChecksum.HEADER,
        HttpChecksum.ofRequest(request.method(), target, request.body().length));
    HttpReply reply = send(connection, bearer, request, attempt);
    String checksum = connection.getHeaderField(HttpChecksum.HEADER);
    if (!HttpChecksum.ofReply(reply.status(), reply.body()).equals(checksum)) {
      throw new IOException(
          checksum == null
              ? "its answer is not from a node of this cluster"
              : "its answer was damaged on its way");
    }
    return reply;
  }

  private static String literal(InetSocketAddress node) {
    String host = node.getAddress().getHostAddress();
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + node.getPort();
  }

  private static HttpReply send(
      HttpURLConnection connection, String bearer, ApiRequest request, RequestAttempt attempt)
      throws IOException {
    connection.setRequestMethod(request.method());
    connection.setRequestProperty("Authorization", "Bearer " + bearer);
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout(CONNECT_MILLIS);
    connection.setDoOutput(request.method().equals("POST"));
    connection.setRequestProperty("Content-Type", request.contentType());
    connection.connect();
    attempt.onAbandon(connection::disconnect);
    if (connection.getDoOutput()) {
      try (OutputStream out = connection.getOutputStream()) {
        out.write(request.body());
      }
    }
    int status = connection.getResponseCode();
    try (InputStream in =
        status < 400 ? connection.getInputStream() : connection.getErrorStream()) {
      byte[] body = in == null ? new byte[0] : in.readAllBytes();
      if (body.length < connection.getContentLengthLong()) {
        throw new EOFException("the connection closed in the middle of an answer");
      }
      return new HttpReply(
          status, Objects.requireNonNullElse(connection.getContentType(), ""), body);
    }
  }

  private HttpURLConnection open(String node, String target) throws IOException {
    URI uri = URI.create((tls.isPresent() ? "https://" : "http://") + node + target);
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    if (tls.isPresent()) {
      HttpsURLConnection secure = (HttpsURLConnection) connection;
      secure.setSSLSocketFactory(tls.get());
      // The context trusts the cluster's one certificate, which names no host.
      secure.setHostnameVerifier((_, _) -> true);
    }
    return connection;
  }
}
