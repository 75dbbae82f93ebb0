package org.accrete.server;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.accrete.client.HttpChecksum;

/** Listens on loopback without the cluster's secret, and keeps what it is sent. */
final class Impostor implements AutoCloseable {
  private final HttpServer server;
  private final Set<String> bearers = ConcurrentHashMap.newKeySet();
  private final Set<String> targets = ConcurrentHashMap.newKeySet();

  Impostor(byte[] health, int status, byte[] answer) throws IOException {
    this(0, health, status, answer);
  }

  /** Answers {@code /health} as a node did, and everything else with one status and body. */
  Impostor(int port, byte[] health, int status, byte[] answer) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    server.createContext(
        "/",
        exchange -> {
          String target = exchange.getRequestURI().toString();
          targets.add(target);
          bearers.add(
              exchange.getRequestHeaders().getFirst("Authorization").replaceFirst("Bearer ?", ""));
          int code = target.equals("/health") ? 200 : status;
          byte[] body = target.equals("/health") ? health : answer;
          exchange.getResponseHeaders().set(HttpChecksum.HEADER, HttpChecksum.ofReply(code, body));
          exchange.sendResponseHeaders(code, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
  }

  String address() {
    return "127.0.0.1:" + server.getAddress().getPort();
  }

  Set<String> bearers() {
    return bearers;
  }

  Set<String> targets() {
    return targets;
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
