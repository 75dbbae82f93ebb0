package org.accrete.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import org.accrete.client.api.ClusterStatus;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.HttpReply;

/** Nodes that behave as a test says, with a record of what they were asked. */
final class FakeNodes implements ClientTransport {
  static final Behaviour DEAD =
      _ -> {
        throw new ConnectException("Connection refused");
      };
  static final Behaviour SILENT = _ -> after(new CountDownLatch(1), HttpReply.json(""));
  static final Behaviour CUT_OFF = _ -> refusal(ErrorResponse.Kind.UNAVAILABLE, "no leader");

  interface Behaviour {
    HttpReply answer(ApiRequest request) throws IOException;
  }

  record Asked(String node, ApiRequest request) {}

  private final Map<String, Behaviour> nodes = new LinkedHashMap<>();
  private final Queue<Asked> asked = new ConcurrentLinkedQueue<>();

  FakeNodes with(String node, Behaviour behaviour) {
    nodes.put(node, behaviour);
    return this;
  }

  Client client(Duration timeout) {
    return new Client(this, List.copyOf(nodes.keySet()), timeout);
  }

  List<Asked> asked(String pathPart) {
    return asked.stream().filter(each -> each.request().target().contains(pathPart)).toList();
  }

  /**
   * A working node: it answers status requests and probes, and leaves the rest to the behaviour.
   */
  static Behaviour healthy(Behaviour rest) {
    return healthy(List.of(), rest);
  }

  static ClusterStatus.Member member(String id, ClusterStatus.State state) {
    return new ClusterStatus.Member(
        id, id, "", null, 0, "", state, true, true, false, 1, 1, List.of(), 1, null, null);
  }

  /** The same, in a cluster that has these members. */
  static Behaviour healthy(List<ClusterStatus.Member> members, Behaviour rest) {
    HttpReply status =
        HttpReply.json(
            new ClusterStatus(
                "", 0, true, 0, 0, 0, true, 1, 1, members, "", false, 1, 1, List.of(), List.of(),
                null));
    HttpReply datasets = HttpReply.json(new DatasetInfo.Listing(List.of()));
    return request ->
        switch (request.target()) {
          case "/api/v1/cluster" -> status;
          case "/api/v1/datasets", "/api/v1/readiness" -> datasets;
          default -> rest.answer(request);
        };
  }

  static HttpReply refusal(ErrorResponse.Kind kind, String message) {
    return HttpReply.of(new ErrorResponse(kind, message, List.of()));
  }

  static HttpReply after(CountDownLatch latch, HttpReply reply) throws IOException {
    try {
      latch.await();
      return reply;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  @Override
  public HttpReply exchange(String node, ApiRequest request, RequestAttempt attempt)
      throws IOException {
    asked.add(new Asked(node, request));
    return Objects.requireNonNull(nodes.get(node)).answer(request);
  }
}
