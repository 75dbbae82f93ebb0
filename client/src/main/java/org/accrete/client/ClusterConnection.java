package org.accrete.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.accrete.client.api.ClusterStatus;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.Json;

/**
 * Makes {@link HedgedCall}s, and remembers between them which nodes answer. Safe for any thread.
 */
final class ClusterConnection {
  /** A cluster that has never answered and is not listening is more likely stopped than busy. */
  private static final Duration TIMEOUT_IF_NOTHING_LISTENS = Duration.ofSeconds(2);

  /** Once work is under way, giving up costs more, and an outage deserves a longer wait. */
  private static final int TIMEOUT_FACTOR_ONCE_CONNECTED = 3;

  private final ClientTransport transport;
  private final KnownNodes knownNodes;
  private final Duration timeout;
  private volatile boolean answered;

  ClusterConnection(ClientTransport transport, List<String> addresses, Duration timeout) {
    this.transport = transport;
    this.knownNodes = new KnownNodes(addresses);
    this.timeout = timeout;
  }

  /** For requests that no other node can answer. */
  ClusterConnection onlyTo(String node) {
    return new ClusterConnection(transport, List.of(node), timeout);
  }

  /** A name as it may appear in a path. */
  static String escape(String name) {
    return URLEncoder.encode(name, UTF_8).replace("+", "%20");
  }

  <T> T call(ApiRequest request, Class<T> type) {
    return call(request, type, 0);
  }

  /** Calls with different turns begin at different nodes. */
  <T> T call(ApiRequest request, Class<T> type, int turn) {
    return decode(request, type, call(request, turn));
  }

  /** The same for a costly request, which a second node may run once it is overdue. */
  <T> T call(ApiRequest request, Class<T> type, int turn, BooleanSupplier isOverdue) {
    return decode(
        request,
        type,
        run(new HedgedCall(transport, knownNodes, request, turn).orElsewhereIf(isOverdue)));
  }

  private static <T> T decode(ApiRequest request, Class<T> type, byte[] body) {
    try {
      return Json.decode(type, body);
    } catch (IllegalArgumentException e) {
      throw new ClusterError(
          ErrorResponse.Kind.UNAVAILABLE,
          "the answer to " + request.target() + " is not Accrete's. Check the cluster's address.");
    }
  }

  byte[] call(ApiRequest request, int turn) {
    return run(new HedgedCall(transport, knownNodes, request, turn));
  }

  /** Asks for the cluster's status, but does not wait for a quorum to return. */
  ClusterStatus statusNow() {
    // Several nodes may be silent, so the next is asked soon.
    ApiRequest request = ApiRequest.get("cluster").heldFor(Duration.ofMillis(50));
    HedgedCall call = new HedgedCall(transport, knownNodes, request, 0).unlessNoQuorum();
    return decode(request, ClusterStatus.class, run(call));
  }

  private byte[] run(HedgedCall call) {
    Duration longer = timeout.multipliedBy(TIMEOUT_FACTOR_ONCE_CONNECTED);
    byte[] body =
        answered
            ? call.run(longer, longer)
            : call.run(timeout, Collections.min(List.of(timeout, TIMEOUT_IF_NOTHING_LISTENS)));
    answered = true;
    return body;
  }

  /** It gives up on no call sooner. */
  Duration timeout() {
    return timeout;
  }

  /** How much longer than usual answers have lately been worth waiting for. */
  Duration slack() {
    return knownNodes.slack();
  }

  /** How many nodes it knows of. */
  int knownNodes() {
    return knownNodes.order(0).size();
  }

  /**
   * Gives those of the known nodes another chance that the cluster calls well. A suspect is sent
   * nothing, so it could never clear itself.
   */
  void pardonNodes() {
    if (knownNodes.hasSuspects()) {
      ClusterStatus status = call(ApiRequest.get("cluster").asCostly(), ClusterStatus.class);
      status.nodes().stream()
          .filter(status::sendsWorkTo)
          .forEach(member -> knownNodes.trust(member.id()));
    }
  }

  /** Asks for the cluster's status, and from then on uses every node that is up and well. */
  ClusterStatus discoverNodes() {
    ClusterStatus status = call(ApiRequest.get("cluster"), ClusterStatus.class);
    status.nodes().forEach(member -> knownNodes.listed(member.id(), status.sendsWorkTo(member)));
    return status;
  }
}
