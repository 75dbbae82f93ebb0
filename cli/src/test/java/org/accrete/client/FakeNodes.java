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
import org.accrete.cluster.api.ClusterStatus;
import org.accrete.cluster.api.Dataset;
import org.accrete.cluster.api.Problem;
import org.accrete.cluster.api.Reply;

/** Nodes that behave as a test says, with a record of what they were asked. */
final class FakeNodes implements Transport {
  static final Behaviour DEAD =
      _ -> {
        throw new ConnectException("Connection refused");
      };
  static final Behaviour SILENT = _ -> after(new CountDownLatch(1), Reply.json(""));
  static final Behaviour CUT_OFF = _ -> refusal(Problem.Kind.UNAVAILABLE, "no leader");

  interface Behaviour {
    Reply answer(Request request) throws IOException;
  }

  record Asked(String node, Request request) {}

  private final Map<String, Behaviour> nodes = new LinkedHashMap<>();
  private final Queue<Asked> asked = new ConcurrentLinkedQueue<>();

  FakeNodes with(String node, Behaviour behaviour) {
    nodes.put(node, behaviour);
    return this;
  }

  Client client(Duration patience) {
    return new Client(this, List.copyOf(nodes.keySet()), patience);
  }

  List<Asked> asked(String pathPart) {
    return asked.stream().filter(each -> each.request().target().contains(pathPart)).toList();
  }

  /**
   * A working node: it answers status requests and probes, and leaves the rest to the behaviour.
   */
  static Behaviour healthy(Behaviour rest) {
    Reply status = Reply.json(new ClusterStatus("", 0, true, 0, 0, 0, true, List.of()));
    Reply datasets = Reply.json(new Dataset.Listing(List.of()));
    return request ->
        switch (request.target()) {
          case "/api/v1/cluster" -> status;
          case "/api/v1/datasets" -> datasets;
          default -> rest.answer(request);
        };
  }

  static Reply refusal(Problem.Kind kind, String message) {
    return Reply.of(new Problem(kind, message, List.of()));
  }

  static Reply after(CountDownLatch latch, Reply reply) throws IOException {
    try {
      latch.await();
      return reply;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  @Override
  public Reply exchange(String node, Request request, Attempt attempt) throws IOException {
    asked.add(new Asked(node, request));
    return Objects.requireNonNull(nodes.get(node)).answer(request);
  }
}
