package org.accrete.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.logging.Level;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.accrete.client.BoundToken;
import org.accrete.client.Client;
import org.accrete.client.HttpTransport;
import org.accrete.client.api.ClusterStatus;
import org.accrete.client.api.HttpReply;
import org.accrete.client.api.Json;
import org.accrete.core.env.NodeId;
import org.accrete.server.identity.AddressBook;
import org.accrete.server.identity.ClusterCreation;
import org.accrete.server.identity.Survivor;
import org.accrete.server.process.Logs;
import org.accrete.server.security.Credentials;
import org.accrete.server.security.Tls;

/** Whole nodes in this process, on real sockets, spoken to over HTTP as a client would. */
final class InProcessCluster implements AutoCloseable {
  private final List<ServerSettings> settings = new ArrayList<>();
  private final Map<Integer, NodeProcess> running = new HashMap<>();
  private final HttpClient http;
  private final String scheme;
  private String operator;
  private final Optional<SSLContext> trust;

  InProcessCluster(Path root, int count, ServerSettings.Encryption encryption) throws Exception {
    boolean tls = encryption == ServerSettings.Encryption.ALWAYS;
    Path keys = root.resolve("credentials");
    Credentials credentials = new Credentials(keys);
    List<String> addresses = freeAddresses(count);
    List<String> coordinators = addresses.subList(0, Math.min(count, 3));
    init(root, coordinators);
    if (tls) {
      Credentials.createWithTls(keys);
    }
    operator = credentials.operatorToken();
    scheme = tls ? "https://" : "http://";
    trust = tls ? Optional.of(Tls.forClient(credentials.certificate())) : Optional.empty();
    HttpClient.Builder client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    http = trust.map(client::sslContext).orElse(client).build();
    Files.createDirectories(root.resolve("allowed"));
    for (String address : addresses) {
      settings.add(settings(root, address, coordinators, count, encryption));
      running.put(running.size(), NodeProcess.start(settings.getLast()));
      Logs.configure(Level.SEVERE);
    }
    awaitReady();
  }

  static void init(Path root, List<String> coordinators) throws IOException {
    ClusterCreation.init(
        folder(root, coordinators.getFirst()),
        new Credentials(root.resolve("credentials")),
        coordinators.stream().map(NodeId::new).toList(),
        false);
  }

  /** Recovers from the folder of a node, with every node stopped. */
  void recover(int node) throws IOException {
    Credentials credentials = new Credentials(settings.get(node).credentials());
    Survivor survivor = Survivor.read(folder(node), credentials.lineage()).orElseThrow();
    ClusterCreation.recover(survivor, folder(node), credentials, survivor.log().coordinators());
    operator = credentials.operatorToken();
  }

  private static Path folder(Path root, String address) {
    return root.resolve(address.replace(':', '-'));
  }

  void awaitReady() throws Exception {
    Instant deadline = Instant.now().plusSeconds(120);
    while (!get(0, "/api/v1/cluster", ClusterStatus.class).ready()) {
      assertTrue(Instant.now().isBefore(deadline), "the cluster did not form");
      Thread.sleep(20);
    }
  }

  static ServerSettings settings(
      Path root,
      String address,
      List<String> coordinators,
      int count,
      ServerSettings.Encryption encryption) {
    return new ServerSettings(
        folder(root, address),
        address,
        address,
        coordinators,
        address,
        "",
        1,
        1L << 30,
        0,
        count,
        6,
        ServerSettings.DEFAULT_COPIES,
        root.resolve("credentials"),
        AddressBook.UNMOVED,
        encryption,
        Stream.of(root.resolve("allowed")).filter(Files::exists).toList(),
        Optional.empty(),
        Optional.empty());
  }

  static List<String> freeAddresses(int count) throws IOException {
    List<String> addresses = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      addresses.add("127.0.0.1:" + TestPorts.next());
    }
    return addresses;
  }

  Client client() {
    return new Client(
        new HttpTransport(operator, trust), List.of(address(0)), Client.DEFAULT_TIMEOUT);
  }

  String operator() {
    return operator;
  }

  String address(int node) {
    return settings.get(node).advertise();
  }

  void stop(int node) {
    Objects.requireNonNull(running.remove(node)).close();
  }

  void start(int node) throws StartFailure {
    running.put(node, NodeProcess.start(settings.get(node)));
    Logs.configure(Level.SEVERE);
  }

  Path folder(int node) {
    return settings.get(node).data();
  }

  <T> T get(int node, String target, Class<T> shape) throws Exception {
    return succeed(send(node, operator, "GET", target, new byte[0]), shape);
  }

  <T> T post(int node, String target, Object body, Class<T> shape) throws Exception {
    return succeed(send(node, operator, "POST", target, body), shape);
  }

  /** Repeats while the answer is 503, as every client must. */
  HttpReply send(int node, String token, String method, String target, Object body)
      throws Exception {
    Instant deadline = Instant.now().plusSeconds(120);
    while (true) {
      HttpReply reply = sendOnce(node, token, method, target, body);
      if (reply.status() != 503 || Instant.now().isAfter(deadline)) {
        return reply;
      }
      Thread.sleep(20);
    }
  }

  HttpReply sendOnce(int node, String token, String method, String target, Object body)
      throws Exception {
    return sendAsIs(node, bearer(node, token), method, target, body);
  }

  /** What a client shows to this node for the token. */
  String bearer(int node, String token) throws Exception {
    if (trust.isPresent() || token.isEmpty()) {
      return token;
    }
    HttpReply health = sendAsIs(node, "", "GET", "/health", new byte[0]);
    URI uri = URI.create(scheme + address(node));
    return BoundToken.of(
        token,
        new InetSocketAddress(uri.getHost(), uri.getPort()),
        succeed(health, BoundToken.Health.class).nonce());
  }

  HttpReply sendAsIs(int node, String bearer, String method, String target, Object body)
      throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(scheme + address(node) + target))
            .header("Authorization", "Bearer " + bearer)
            .method(
                method,
                BodyPublishers.ofByteArray(body instanceof byte[] raw ? raw : Json.encode(body)))
            .build();
    HttpResponse<byte[]> response = http.send(request, BodyHandlers.ofByteArray());
    return new HttpReply(response.statusCode(), "", response.body());
  }

  static <T> T succeed(HttpReply reply, Class<T> shape) {
    assertEquals(200, reply.status(), () -> text(reply));
    return Json.decode(shape, reply.body());
  }

  static String text(HttpReply reply) {
    return new String(reply.body(), UTF_8);
  }

  @Override
  public void close() {
    running.values().parallelStream().forEach(NodeProcess::close);
    http.close();
  }
}
