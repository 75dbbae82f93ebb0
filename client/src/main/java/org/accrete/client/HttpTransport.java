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
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.HttpReply;
import org.accrete.client.api.Json;

/** HTTP or HTTPS over the JDK's blocking client, which starts faster than its asynchronous one. */
public final class HttpTransport implements ClientTransport {
  private static final int CONNECT_MILLIS = 5_000;

  private final String token;
  private final Map<String, String> boundByNode = new ConcurrentHashMap<>();
  private final Optional<SSLSocketFactory> tls;

  public HttpTransport(String token, Optional<SSLContext> tls) {
    this.token = token;
    this.tls = tls.map(SSLContext::getSocketFactory);
  }

  @Override
  public HttpReply exchange(String node, ApiRequest request, RequestAttempt attempt)
      throws IOException {
    if (tls.isPresent() || token.isEmpty()) {
      return send(node, token, request, attempt);
    }
    String known = boundByNode.get(node);
    HttpReply reply = known == null ? null : send(node, known, request, attempt);
    // A node that has restarted refuses what was bound to its earlier process.
    if (reply == null || reply.status() == ErrorResponse.Kind.UNAUTHENTICATED.status()) {
      String bound = bind(node, attempt);
      boundByNode.put(node, bound);
      reply = send(node, bound, request, attempt);
    }
    return reply;
  }

  private String bind(String node, RequestAttempt attempt) throws IOException {
    URI uri = URI.create("http://" + node);
    InetAddress host = InetAddress.getByName(uri.getHost());
    if (!host.isLoopbackAddress()) {
      return token;
    }
    HttpReply reply = send(node, "", ApiRequest.HEALTH, attempt);
    try {
      String nonce = Json.decode(BoundToken.Health.class, reply.body()).nonce();
      return BoundToken.of(token, new InetSocketAddress(host, uri.getPort()), nonce);
    } catch (IllegalArgumentException e) {
      throw new IOException("its answer is not Accrete's", e);
    }
  }

  private HttpReply send(String node, String bearer, ApiRequest request, RequestAttempt attempt)
      throws IOException {
    HttpURLConnection connection = open(node, request.targetWithId());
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
